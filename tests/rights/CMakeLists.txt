strake_test(rights_test COST 20 strake_api strake_backup strake_runtime strake_test_support nlohmann_json::nlohmann_json)
target_sources(rights_test PRIVATE ../server/raw_client.cpp)
