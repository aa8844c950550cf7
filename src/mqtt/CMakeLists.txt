find_package(nlohmann_json REQUIRED)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET GLOBAL libmosquitto)
vplc_library(mqtt vplc_stream)
target_link_libraries(vplc_mqtt PRIVATE nlohmann_json::nlohmann_json PkgConfig::mosquitto)
