vplc_test(api REAL vplc_api vplc_field)
