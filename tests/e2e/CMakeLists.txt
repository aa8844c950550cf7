vplc_python_tests(e2e test_dead_cabinet test_deploy test_drill test_etcd_access test_ethernet
                  test_field test_field_behind test_last_disk test_line test_parts test_reshape test_silent_host)
