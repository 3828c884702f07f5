strake_library(strake_dump strake_backup strake_api_core simdjson::simdjson)
