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

# Gives vplc_<name> the header embedded_files.inc, with an initialiser {path, text} for each file
# that matches one of the further arguments.
function(vplc_embed name)
  file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${ARGN})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  set(entries "")
  foreach(file ${files})
    file(READ ${file} text)
    string(APPEND entries "{\"${file}\", R\"embedded(${text})embedded\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT embedded_files.inc CONTENT "@entries@" @ONLY)
  target_include_directories(vplc_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Tests with the label `real` run on real time. Each gets CPUs and a network of its own from this.
set(VPLC_ISOLATE ${PROJECT_SOURCE_DIR}/scripts/isolate)

# Builds the current folder as the GoogleTest program <name>_test. Further arguments are what it
# may use, REAL if its tests run threads or sockets against the clock, and FIRST with a filter for
# the long tests, so that the run does not end with a wait for one of them.
function(vplc_test name)
  cmake_parse_arguments(test REAL FIRST "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main
                                             ${test_UNPARSED_ARGUMENTS})
  if(VPLC_SANITIZE)
    target_compile_options(${name}_test PRIVATE -Og) # It builds in two thirds of the time.
  endif()
  set(properties "")
  if(test_REAL)
    set_property(TARGET ${name}_test PROPERTY CROSSCOMPILING_EMULATOR ${VPLC_ISOLATE})
    set(properties PROPERTIES LABELS real RESOURCE_GROUPS 2,cpus:1)
  endif()
  set(discovery ${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
  if(test_FIRST)
    gtest_discover_tests(${discovery} TEST_FILTER ${test_FIRST} PROPERTIES COST 90)
    list(APPEND discovery TEST_FILTER -${test_FIRST})
  endif()
  gtest_discover_tests(${discovery} ${properties})
endfunction()

# Runs each test_*.py in or below the current folder as a unittest module, with $VPLC naming
# the program. They start real plants, so each gets two CPUs: on a small machine, it runs alone.
# Debian's own Python is the one that sees the modules in Debian's packages.
# Further arguments name the modules that take a minute or more. They start first, so that the run
# does not end with a wait for one of them. One that is given as MODULE/3 runs in three parts.
# Those that tests/sanitized.txt does not name get the label `extended`.
# A folder whose tests need another interpreter sets `python`.
function(vplc_python_tests name)
  if(NOT DEFINED python)
    set(python /usr/bin/python3)
  endif()
  set(list ${PROJECT_SOURCE_DIR}/tests/sanitized.txt)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${list})
  file(STRINGS ${list} sanitized REGEX "^[^#]")
  file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
  foreach(path ${modules})
    string(REGEX REPLACE "\\.py$" "" module ${path})
    string(REPLACE "/" "." module ${module})
    set(tests ${name}.${module})
    if(";${ARGN};" MATCHES ";${module}/([0-9]+);")
      set(parts ${CMAKE_MATCH_1})
      set(tests "")
      foreach(part RANGE 1 ${parts})
        list(APPEND tests ${name}.${module}.${part})
        add_test(NAME ${name}.${module}.${part}
                 COMMAND ${VPLC_ISOLATE} ${python} -B -m run_part ${module} ${part} ${parts})
      endforeach()
    else()
      add_test(NAME ${tests} COMMAND ${VPLC_ISOLATE} ${python} -B -m unittest -v ${module})
    endif()
    set_tests_properties(
      ${tests} PROPERTIES RESOURCE_GROUPS 2,cpus:1 TIMEOUT 900 COST 30 LABELS "real;slow"
      WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
      ENVIRONMENT "VPLC=$<TARGET_FILE:vplc>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
    if(NOT "${name}.${module}" IN_LIST sanitized)
      set_property(TEST ${tests} APPEND PROPERTY LABELS extended)
    endif()
    if(";${ARGN};" MATCHES ";${module}[/;]")
      set_tests_properties(${tests} PROPERTIES COST 90)
    endif()
  endforeach()
endfunction()
