vplc_python_tests(layers)
set_tests_properties(layers.test_direction PROPERTIES LABELS real)
