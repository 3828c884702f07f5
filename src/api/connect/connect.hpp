#pragma once
#include <strake/database.hpp>

#include "client/client.hpp"

namespace strake::api {

// Database::connect, for tools that work beneath the public library.
[[nodiscard]] std::shared_ptr<client::Client> connect(std::string_view url, Options options);

}  // namespace strake::api
