strake_library(strake_archive strake_files strake_net spdlog::spdlog)
