vplc_test(plant vplc_plant)
