strake_library(strake_sim_seeds strake_sim_cluster strake_runtime strake_backup)
foreach(call pread pwrite fsync fdatasync)  # For frail_folder.cpp.
  target_link_options(strake_sim_seeds PUBLIC LINKER:--wrap=${call},--undefined=__wrap_${call})
endforeach()

add_executable(strake-sim cli/main.cpp)
target_link_libraries(strake-sim PRIVATE strake_sim_seeds)

add_subdirectory(test)
