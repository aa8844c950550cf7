add_test(NAME audit.test_audit COMMAND python3 -B -m unittest -v test_audit
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(audit.test_audit PROPERTIES ENVIRONMENT VPLC=$<TARGET_FILE:vplc> TIMEOUT 900)
