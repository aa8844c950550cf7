vplc_test(drill vplc_drill)
