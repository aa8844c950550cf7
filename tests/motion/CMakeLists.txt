vplc_test(motion vplc_listing vplc_plant)
target_compile_definitions(motion_test PRIVATE VPLC_SOURCES="${PROJECT_SOURCE_DIR}"
                                               VPLC_CACHE="${CMAKE_CURRENT_BINARY_DIR}/cache")
