add_executable(st_scan_time scan_time.cpp)
target_link_libraries(st_scan_time PRIVATE vplc_st)
add_executable(st_slices slices.cpp)
target_link_libraries(st_slices PRIVATE vplc_st)
