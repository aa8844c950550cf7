find_package(nlohmann_json REQUIRED)
vplc_test(verify vplc_verify nlohmann_json::nlohmann_json)
target_compile_definitions(verify_test PRIVATE VPLC_TEST_CACHE="${CMAKE_CURRENT_BINARY_DIR}/cache")
