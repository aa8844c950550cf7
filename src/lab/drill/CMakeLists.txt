find_package(nlohmann_json REQUIRED)
vplc_library(drill vplc_faults vplc_deploy vplc_devices vplc_field vplc_os vplc_plant vplc_verify)
target_link_libraries(vplc_drill PRIVATE nlohmann_json::nlohmann_json PkgConfig::toml)
