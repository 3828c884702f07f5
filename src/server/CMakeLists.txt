strake_library(strake_server strake_core strake_store strake_net nlohmann_json::nlohmann_json
               spdlog::spdlog)
