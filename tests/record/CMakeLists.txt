vplc_test(record vplc_record)
