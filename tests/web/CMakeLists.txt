# Each file is a unittest module that uses a running plant through a real client. They need the
# modules of Debian's own Python.
foreach(name test_page test_prometheus test_openapi)
  add_test(NAME web.${name} COMMAND /usr/bin/python3 -B -m unittest -v ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(web.${name} PROPERTIES TIMEOUT 900 ENVIRONMENT
                       "VPLC=$<TARGET_FILE:vplc>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
endforeach()
