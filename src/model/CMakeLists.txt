vplc_library(model vplc_base)
