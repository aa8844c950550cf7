# Adds every folder under `parent` that has a CMakeLists.txt.
function(vplc_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Builds the current folder as the library vplc_<name>. Further arguments are what it may use.
function(vplc_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(vplc_${name} STATIC ${sources})
  target_include_directories(vplc_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(vplc_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY VPLC_LIBRARIES vplc_${name})
endfunction()

# Builds the current folder as the GoogleTest program <name>_test.
function(vplc_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST)
endfunction()
