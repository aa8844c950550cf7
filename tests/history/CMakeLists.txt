vplc_test(history vplc_history)
