pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
vplc_library(store vplc_os $<TARGET_NAME_IF_EXISTS:vplc_st> PkgConfig::xxhash)
