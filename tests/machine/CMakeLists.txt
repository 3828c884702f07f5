# The real programs on a machine or network that is slow, stalled or at a limit. They use the
# harness of tests/known, but must pass. Each function test_NAME of a file is Machine.FILE.NAME.
if(STRAKE_SANITIZE OR NOT STRAKE_PYTHON)
  return()
endif()
file(GLOB modules CONFIGURE_DEPENDS *.py)
strake_harness_tests(Machine ${modules})

add_executable(tick_at_start tick_at_start.cpp)
target_link_libraries(tick_at_start PRIVATE strake_link)
add_executable(connect_at_exit connect_at_exit.cpp)
target_link_libraries(connect_at_exit PRIVATE Strake::client OpenSSL::SSL)
