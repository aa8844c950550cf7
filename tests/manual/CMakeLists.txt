vplc_python_tests(manual)
set_tests_properties(manual.test_alarms manual.test_vectors PROPERTIES LABELS real)

vplc_test(manual vplc_coupler)
target_compile_definitions(manual_test PRIVATE VPLC_ROOT="${PROJECT_SOURCE_DIR}")
