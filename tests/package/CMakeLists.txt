# A user's program, built outside the checkout in each way that users get the library. A sanitized
# library would need a sanitized program.
if(NOT STRAKE_SANITIZE)
  foreach(way find_package pkg-config FetchContent)
    add_test(NAME Package.${way}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/use_library ${way} ${PROJECT_SOURCE_DIR}
              ${PROJECT_BINARY_DIR})
    set_tests_properties(Package.${way} PROPERTIES
      LABELS compiles ENVIRONMENT CXX=${CMAKE_CXX_COMPILER})
  endforeach()
  set_tests_properties(Package.FetchContent PROPERTIES PROCESSORS 4 COST 1000)
  add_test(NAME Package.Debian
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/debian_packages ${PROJECT_BINARY_DIR})

  # Also built here, so that it is linted.
  add_executable(package_consumer consumer/main.cpp sizes.cpp)
  target_compile_definitions(package_consumer PRIVATE
    STRAKE_SOVERSION="$<TARGET_PROPERTY:strake_shared,SOVERSION>")
  target_link_libraries(package_consumer PRIVATE Strake::client)
endif()
