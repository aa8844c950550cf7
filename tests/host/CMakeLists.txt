vplc_test(host REAL vplc_faults vplc_field vplc_host)
