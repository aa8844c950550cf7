add_executable(floor floor.cpp)
target_link_libraries(floor PRIVATE vplc_host)
add_subdirectory(st)
