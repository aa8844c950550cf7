vplc_test(controller vplc_controller)
