foreach(page backup dump failures install monitoring revisions security sizing trail)
  add_test(NAME Manual.${page}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_page ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} docs/${page}.md)
endforeach()
add_test(NAME Manual.cluster
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_cluster_page ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} docs/cluster.md)
set_tests_properties(Manual.cluster PROPERTIES LABELS cluster PROCESSORS 6)
add_test(NAME Manual.links COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_links.py)
