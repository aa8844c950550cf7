find_package(nlohmann_json REQUIRED)
pkg_check_modules(etcd_client REQUIRED IMPORTED_TARGET libcurl)
vplc_library(deploy vplc_host)
target_link_libraries(vplc_deploy PRIVATE nlohmann_json::nlohmann_json PkgConfig::etcd_client
                                          PkgConfig::sodium)
