vplc_test(field REAL vplc_field)
