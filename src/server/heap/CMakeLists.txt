string(LENGTH "${STRAKE_SANITIZE}" sanitizers)  # A comma would split the expression below.
add_library(strake_heap OBJECT $<IF:$<BOOL:${sanitizers}>,sanitized.cpp,jemalloc.cpp>)
target_link_libraries(strake_heap PUBLIC strake_base strake_allocator)
target_include_directories(strake_heap PUBLIC ${include_root})
