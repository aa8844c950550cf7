vplc_test(sim vplc_sim)
