vplc_library(host vplc_os vplc_plant $<TARGET_NAME_IF_EXISTS:vplc_controller>)
