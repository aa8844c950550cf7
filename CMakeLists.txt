cmake_minimum_required(VERSION 3.25)
project(vplc VERSION 0.9.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(VPLC_TESTS "Build the tests" ON)
# These two find memory errors and undefined behaviour that the tests alone miss (journal/clients.md).
# They are off because instrumented code is slow. Turn them on after a change to what reads outside input.
option(VPLC_FUZZ "Build the fuzzers; needs clang" OFF)
set(VPLC_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(VPLC_FUZZ)
  set(VPLC_SANITIZE address,undefined)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(VPLC_SANITIZE)
  add_compile_options(-O1 -fsanitize=${VPLC_SANITIZE} -fno-sanitize-recover=all)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>) # g++ 12 wrongly reports it in <regex> under ASan.
  # Else each start would relocate five million pointers in the sanitizers' own tables.
  add_link_options(-fsanitize=${VPLC_SANITIZE}
                   $<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-no-pie>)
endif()

include(cmake/quick_builds.cmake)

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
foreach(library bpf curl sodium xdp xxhash)
  pkg_check_modules(${library} REQUIRED IMPORTED_TARGET lib${library})
endforeach()
include(cmake/targets.cmake)

vplc_add_folders(src)

file(GLOB commands CONFIGURE_DEPENDS src/cli/*.cpp)
add_executable(vplc ${commands})
target_compile_definitions(vplc PRIVATE VPLC_VERSION="${PROJECT_VERSION}")
get_property(libraries GLOBAL PROPERTY VPLC_LIBRARIES)
target_link_libraries(vplc PRIVATE ${libraries})
# Else a lane would look up a function at its first call, in tables that a host has released.
target_link_options(vplc PRIVATE LINKER:-z,now)

add_subdirectory(bench)
add_subdirectory(packaging)

if(VPLC_TESTS)
  enable_testing()
  set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/cmake/scratch_in_memory.cmake)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  vplc_add_folders(tests)
  add_subdirectory(fuzz)
endif()
