find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
find_library(STRAKE_ZSTD zstd REQUIRED)

if(STRAKE_PROGRAMS)
  find_package(CLI11 2 REQUIRED)
  find_package(GnuTLS 3.7 REQUIRED)
  find_package(nlohmann_json 3 REQUIRED)
  find_package(simdjson 3 REQUIRED)
  find_package(spdlog REQUIRED)
  find_package(tomlplusplus 3 REQUIRED)

  # For programs only: a library must not choose its user's allocator, and sanitizers bring their own.
  add_library(strake_allocator INTERFACE)
  if(NOT STRAKE_SANITIZE)
    find_library(STRAKE_JEMALLOC jemalloc REQUIRED)
    target_link_libraries(strake_allocator INTERFACE
      -Wl,--push-state,--no-as-needed ${STRAKE_JEMALLOC} -Wl,--pop-state)
  endif()
endif()
