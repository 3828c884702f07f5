strake_library(strake_disk strake_client strake_net SQLite::SQLite3)
