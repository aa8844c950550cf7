pkg_check_modules(modbus REQUIRED IMPORTED_TARGET GLOBAL libmodbus)
vplc_library(gateway vplc_base vplc_os)
target_link_libraries(vplc_gateway PRIVATE PkgConfig::modbus)
