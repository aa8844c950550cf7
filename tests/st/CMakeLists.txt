vplc_test(st vplc_st)
