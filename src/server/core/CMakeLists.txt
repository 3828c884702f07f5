strake_library(strake_core strake_protocol strake_store OpenSSL::Crypto nlohmann_json::nlohmann_json)
