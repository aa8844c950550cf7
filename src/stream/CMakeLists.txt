find_package(nlohmann_json REQUIRED)
pkg_check_modules(modbus REQUIRED IMPORTED_TARGET GLOBAL libmodbus)
vplc_library(stream vplc_client vplc_host)
target_link_libraries(vplc_stream PRIVATE nlohmann_json::nlohmann_json PkgConfig::modbus)
