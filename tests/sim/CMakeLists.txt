vplc_test(sim vplc_sim)
add_test(NAME sim.PlantedBugsStillApply COMMAND ${PROJECT_SOURCE_DIR}/scripts/mutants --check)
