pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
vplc_library(wire vplc_base PkgConfig::SODIUM)
