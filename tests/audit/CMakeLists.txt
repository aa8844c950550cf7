vplc_python_tests(audit)
