add_library(strake_heap OBJECT $<IF:$<BOOL:${STRAKE_SANITIZE}>,sanitized.cpp,jemalloc.cpp>)
target_link_libraries(strake_heap PUBLIC strake_base strake_allocator)
