vplc_library(devices vplc_record)
