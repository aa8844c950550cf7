pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
vplc_library(store vplc_controller vplc_os PkgConfig::xxhash)
