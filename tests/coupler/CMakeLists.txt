vplc_test(coupler vplc_coupler)
