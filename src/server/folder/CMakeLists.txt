strake_library(strake_folder strake_store strake_net nlohmann_json::nlohmann_json spdlog::spdlog)
