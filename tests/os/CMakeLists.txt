vplc_test(os REAL vplc_faults vplc_plant)
