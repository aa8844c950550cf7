find_package(nlohmann_json REQUIRED)
vplc_library(deploy vplc_client vplc_host)
target_link_libraries(vplc_deploy PRIVATE nlohmann_json::nlohmann_json
                                          PkgConfig::sodium PkgConfig::zstd)
target_compile_definitions(vplc_deploy PRIVATE VPLC_VERSION="${PROJECT_VERSION}")
