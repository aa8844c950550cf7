pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
vplc_library(controller vplc_coupler vplc_st vplc_wire PkgConfig::XXHASH)
