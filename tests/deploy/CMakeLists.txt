vplc_test(deploy vplc_deploy)
