find_package(PostgreSQL REQUIRED)
find_library(STRAKE_HIREDIS hiredis REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(strake-bench-peers ${sources})
target_link_libraries(strake-bench-peers PRIVATE
  strake_bench strake_allocator PostgreSQL::PostgreSQL ${STRAKE_HIREDIS})
