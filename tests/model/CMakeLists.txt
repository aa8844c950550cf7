vplc_test(model vplc_model)
