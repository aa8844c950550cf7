vplc_test(plant vplc_plant)
set_source_files_properties(enip_test.cpp gsdml_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            VPLC_ROOT="${PROJECT_SOURCE_DIR}")
