vplc_python_tests(web test_page test_program test_truth)
