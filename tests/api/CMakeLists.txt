vplc_test(api vplc_api vplc_field)
