pkg_check_modules(modbus REQUIRED IMPORTED_TARGET GLOBAL libmodbus)
vplc_library(modbus vplc_base)
target_link_libraries(vplc_modbus PRIVATE PkgConfig::modbus)
