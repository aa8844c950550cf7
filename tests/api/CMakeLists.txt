vplc_test(api vplc_api)
