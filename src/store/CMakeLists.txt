vplc_library(store vplc_controller vplc_os PkgConfig::xxhash)
