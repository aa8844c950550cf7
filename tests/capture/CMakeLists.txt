vplc_test(capture REAL vplc_capture vplc_history)
