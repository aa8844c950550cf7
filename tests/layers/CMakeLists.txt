vplc_python_tests(layers)
