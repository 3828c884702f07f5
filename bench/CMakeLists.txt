# Each folder depends only on folders before it.
set(folders model work measure check run library floor hot paths cli)
list(TRANSFORM folders APPEND /*.cpp)
file(GLOB sources CONFIGURE_DEPENDS ${folders})
add_library(strake_bench STATIC ${sources})
target_include_directories(strake_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(strake_bench PUBLIC
  strake_api strake_base CLI11::CLI11 nlohmann_json::nlohmann_json OpenSSL::Crypto Threads::Threads)
if(STRAKE_PROFILE STREQUAL "record")
  target_compile_definitions(strake_bench PRIVATE STRAKE_RECORDS_PROFILE)
endif()
# tests/counts links a relay of its own.
set_source_files_properties(run/relay.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_executable(strake-bench main.cpp allocator.cpp)
target_link_libraries(strake-bench PRIVATE strake_bench strake_allocator)

# For `scripts/yardstick --force-ms`. A sanitizer's runtime could not be preloaded with it.
if(NOT STRAKE_SANITIZE)
  add_library(strake_slow_force MODULE slow_force.cpp)
  set_target_properties(strake_slow_force PROPERTIES
    PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  add_dependencies(strake-bench strake_slow_force)
endif()

# Off, since nothing else needs those libraries. Turn it on to run the profiles against PostgreSQL
# and Valkey, as docs/peers.md does.
option(STRAKE_PEERS "Build strake-bench-peers, which needs libpq and hiredis" OFF)
if(STRAKE_PEERS)
  add_subdirectory(peers)
endif()
