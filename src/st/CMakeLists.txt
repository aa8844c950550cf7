pkg_check_modules(SLEEF REQUIRED IMPORTED_TARGET sleef)
pkg_check_modules(PUGIXML REQUIRED IMPORTED_TARGET pugixml)
vplc_library(st vplc_base PkgConfig::PUGIXML PkgConfig::SLEEF PkgConfig::xxhash ${CMAKE_DL_LIBS})

# The compiler carries these files as text: the header names each after its file.
function(embed header namespace)
  set(embedded "#pragma once\n#include <string_view>\nnamespace vplc::st::${namespace} {\n")
  foreach(path ${ARGN})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    file(READ ${path} content)
    get_filename_component(name ${path} NAME)
    string(MAKE_C_IDENTIFIER ${name} name)
    string(APPEND embedded "inline constexpr std::string_view ${name} = R\"text(${content})text\";\n")
  endforeach()
  file(CONFIGURE OUTPUT generated/st/${header} CONTENT "@embedded@}\n" @ONLY)
endfunction()
embed(embedded.hpp embedded
      library/blocks.st library/clocks.st library/counters.st library/pid.st
      library/logix.st library/logix_pid.st library/logix_process.st
      runtime/logix.h runtime/codesys.h runtime/codesys_pc.h
      library/annex.st library/charts.st library/timers.st library/utilities.st
      runtime/abi.h runtime/prelude.h runtime/maths.h runtime/text.h runtime/calendar.h
      runtime/phases.h runtime/references.h runtime/slices.h runtime/ties.h runtime/wires.h
      runtime/views.h runtime/words.h runtime/held_runs.h runtime/run_copies.h
      runtime/rounding.h)
file(GLOB vendors CONFIGURE_DEPENDS library/vendors/*.st)
embed(embedded_vendors.hpp vendors ${vendors})
file(GLOB motion CONFIGURE_DEPENDS library/motion/*.st)
embed(embedded_motion.hpp motion ${motion})
file(GLOB motion_0_8 CONFIGURE_DEPENDS library/motion_0_8/*.st)
embed(embedded_motion_0_8.hpp motion_0_8 ${motion_0_8})
target_include_directories(vplc_st SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

# Part of each program's id. A host may have no compiler to ask.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -dumpmachine OUTPUT_VARIABLE machine
                COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "^[^-]+" processor "${machine}")
set_source_files_properties(runtime/c_compiler.cpp
                            PROPERTIES COMPILE_DEFINITIONS VPLC_PROCESSOR="${processor}")

# In a sanitizer build, compiled programs are checked too.
if(VPLC_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  target_compile_definitions(vplc_st PRIVATE VPLC_PROGRAM_SANITIZERS="${VPLC_SANITIZE}")
endif()
