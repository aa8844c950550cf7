vplc_test(mqtt vplc_mqtt PkgConfig::toml)
vplc_python_tests(mqtt test_pulses test_sparkplug test_troubles)
