# Process tests of open bugs, each marked with known_bug. The sanitizers' timing would hide some.
if(VPLC_SANITIZE)
  return()
endif()
vplc_python_tests(open)

# Each script of cases/ is a test of its own. Those that bugs.py leaves to a request need
# `ctest -C on_request`.
file(GLOB scripts CONFIGURE_DEPENDS cases/*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS bugs.py)
set(run_case /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_case.py)
execute_process(COMMAND ${run_case} --list OUTPUT_VARIABLE cases OUTPUT_STRIP_TRAILING_WHITESPACE
                COMMAND_ERROR_IS_FATAL ANY)
foreach(case ${cases})
  set(when "")
  set(cpus 2)
  if(case MATCHES "(.*)/on_request$")
    set(case ${CMAKE_MATCH_1})
    set(when CONFIGURATIONS on_request)
    set(cpus 3)
  endif()
  add_test(NAME open.case.${case} ${when} COMMAND ${VPLC_ISOLATE} ${run_case} ${case})
  set_tests_properties(
    open.case.${case} PROPERTIES RESOURCE_GROUPS ${cpus},cpus:1 TIMEOUT 900 COST 30
    SKIP_RETURN_CODE 77 LABELS "real;slow;extended"
    ENVIRONMENT "VPLC=$<TARGET_FILE:vplc>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
endforeach()
