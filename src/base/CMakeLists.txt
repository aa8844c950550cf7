vplc_library(base fmt::fmt Threads::Threads PkgConfig::xxhash)
