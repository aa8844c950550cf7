vplc_test(device REAL vplc_device vplc_plant PkgConfig::modbus)
