vplc_test(released vplc_deploy PkgConfig::zstd)
target_compile_definitions(released_test PRIVATE VPLC_ROOT="${PROJECT_SOURCE_DIR}")
vplc_python_tests(released test_released/4)

# The upgrade from the last release, which scripts/test-upgrade builds.
set(program ${PROJECT_SOURCE_DIR}/build-released/vplc)
foreach(part "upgrade_rolling;1;1" "upgrade_cases;1;3" "upgrade_cases;2;3" "upgrade_cases;3;3"
             "upgrade_revisions;1;1")
  list(JOIN part . name)
  add_test(NAME released.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
           COMMAND sh -c "test -x $RELEASED || exit 77; exec \"$@\"" upgrade
                   ${VPLC_ISOLATE} /usr/bin/python3 -B -m run_part ${part})
  set_tests_properties(
    released.${name} PROPERTIES RESOURCE_GROUPS 4,cpus:1 TIMEOUT 900 COST 99 SKIP_RETURN_CODE 77
    LABELS "real;slow;extended"
    ENVIRONMENT "VPLC=$<TARGET_FILE:vplc>;RELEASED=${program};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
endforeach()
