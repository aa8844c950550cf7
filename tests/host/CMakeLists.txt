vplc_test(host vplc_host)
