# One test for each exhaustive search and each broken variant of the Spin model. They run none of
# the C++, so a sanitizer build leaves them out.
if(VPLC_SANITIZE)
  return()
endif()

file(GLOB_RECURSE tables CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/spec/configurations.txt)
foreach(table ${tables})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${table})
  file(STRINGS ${table} rows REGEX "^[a-z0-9-]+ +(holds|broken) ")
  foreach(row ${rows})
    string(REGEX MATCH "^[^ ]+" name ${row})
    add_test(NAME spec.${name} COMMAND ${PROJECT_SOURCE_DIR}/scripts/model-check ${name})
    # Some take over a minute, so all start before the short tests.
    set_tests_properties(spec.${name} PROPERTIES COST 40 LABELS slow)
  endforeach()
endforeach()
