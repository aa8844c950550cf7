add_executable(st_scan_time scan_time.cpp)
target_link_libraries(st_scan_time PRIVATE vplc_st)
