# Each file is a unittest module that starts real plants. Only running them needs Python.
file(GLOB modules CONFIGURE_DEPENDS test_*.py)
foreach(module ${modules})
  get_filename_component(name ${module} NAME_WE)
  add_test(NAME e2e.${name} COMMAND python3 -B -m unittest -v ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(e2e.${name} PROPERTIES ENVIRONMENT VPLC=$<TARGET_FILE:vplc> TIMEOUT 900)
endforeach()
