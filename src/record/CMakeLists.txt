find_package(nlohmann_json REQUIRED)
vplc_library(record vplc_controller vplc_os vplc_plant)
target_link_libraries(vplc_record PRIVATE nlohmann_json::nlohmann_json)
