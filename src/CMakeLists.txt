# Each part is a root for #include, and sees only the roots of the libraries that it links. So the
# client and the server see `common` and not each other, and the tools see all three.
include(${PROJECT_SOURCE_DIR}/cmake/Optimised.cmake)
add_subdirectory(common)
add_subdirectory(client)
if(STRAKE_PROGRAMS)
  add_subdirectory(server)
  add_subdirectory(tools)
endif()
