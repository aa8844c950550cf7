vplc_test(sim vplc_sim FIRST Families/*:Drain.*:Lag.*:FailedResume.*)
add_test(NAME sim.PlantedBugsStillApply COMMAND ${PROJECT_SOURCE_DIR}/scripts/mutants --check)
