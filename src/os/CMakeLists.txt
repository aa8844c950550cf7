vplc_library(os vplc_base vplc_wire)
