vplc_test(sim vplc_sim FIRST Families/*:Drain.*:Lag.*:FailedResume.*)
# The histories with stock devices run again with two standbys. See stock_line.hpp.
foreach(suite AdapterGap AdapterPaths DeviceStatus Drain LateEdges Lease Members NewPeriod
              NewSettings SafeDevices)
  set(filter "${suite}.*")
  if(suite MATCHES "Drain|Members|New")
    set(filter "${suite}*Devices*:${suite}*Stock*:${suite}*Lease*")
  endif()
  add_test(NAME sim.WithTwoStandbys.${suite} COMMAND sim_test --gtest_filter=${filter})
  set_tests_properties(sim.WithTwoStandbys.${suite} PROPERTIES ENVIRONMENT VPLC_TWO_STANDBYS=1)
endforeach()
add_test(NAME sim.PlantedBugsStillApply COMMAND ${PROJECT_SOURCE_DIR}/scripts/mutants --check)
