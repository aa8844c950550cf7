find_package(nlohmann_json REQUIRED)
vplc_library(history vplc_deploy)
target_link_libraries(vplc_history PRIVATE nlohmann_json::nlohmann_json)
