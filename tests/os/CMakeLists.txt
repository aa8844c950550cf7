vplc_test(os vplc_os vplc_plant)
