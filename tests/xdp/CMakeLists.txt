vplc_test(xdp REAL vplc_drill vplc_net)
