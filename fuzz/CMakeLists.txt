# Each file here is a libFuzzer target, fuzz_<name>. Other builds only compile them, so that they
# stay in step with the code.
get_property(libraries GLOBAL PROPERTY VPLC_LIBRARIES)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  if(VPLC_FUZZ)
    add_executable(fuzz_${name} ${source})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT ${source})
  endif()
  target_link_libraries(fuzz_${name} PRIVATE ${libraries})
endforeach()
