vplc_test(wire vplc_wire)
