vplc_test(field vplc_field)
