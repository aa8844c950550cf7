vplc_test(stream vplc_stream)
