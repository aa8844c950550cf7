vplc_test(drill REAL vplc_drill)
