vplc_python_tests(web)
