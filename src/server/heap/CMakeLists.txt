string(LENGTH "${STRAKE_SANITIZE}" sanitizers)  # A comma would split the expression below.
add_library(strake_idle_memory STATIC idle_memory.cpp)
target_link_libraries(strake_idle_memory PUBLIC strake_base)
target_include_directories(strake_idle_memory PUBLIC ${include_root})
add_library(strake_heap OBJECT $<IF:$<BOOL:${sanitizers}>,sanitized.cpp,jemalloc.cpp>)
target_link_libraries(strake_heap PUBLIC strake_idle_memory strake_allocator)
