vplc_library(controller vplc_coupler vplc_st vplc_wire PkgConfig::xxhash)
