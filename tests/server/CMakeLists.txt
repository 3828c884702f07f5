string(LENGTH "${STRAKE_SANITIZE}" sanitizers)  # A comma would split the expression below.
strake_test(server_test COST 40 strake_api strake_runtime strake_idle_memory strake_test_support nlohmann_json::nlohmann_json)
target_compile_definitions(server_test PRIVATE STRAKE_SANITIZED=$<BOOL:${sanitizers}>)
