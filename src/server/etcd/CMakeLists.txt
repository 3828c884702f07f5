strake_library(strake_etcd strake_folder strake_cluster nlohmann_json::nlohmann_json spdlog::spdlog)
# GCC 12 misreads the allocator of Asio's coroutines.
target_compile_options(strake_etcd PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
