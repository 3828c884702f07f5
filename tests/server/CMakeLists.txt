strake_test(server_test strake_api strake_test_support nlohmann_json::nlohmann_json)
target_compile_definitions(server_test PRIVATE STRAKE_SANITIZED=$<BOOL:${STRAKE_SANITIZE}>)
