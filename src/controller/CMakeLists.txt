pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
vplc_library(controller vplc_wire vplc_coupler PkgConfig::XXHASH)
