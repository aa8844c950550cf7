vplc_test(store vplc_store vplc_plant)
