vplc_test(host vplc_field vplc_host)
