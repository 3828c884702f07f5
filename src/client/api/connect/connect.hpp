#pragma once
#include <strake/database.hpp>

#include "engine/client.hpp"

namespace strake::api {

using WrapLink = std::function<std::unique_ptr<client::Link>(std::unique_ptr<client::Link>)>;

// Database::connect, for tools that work beneath the public library, and for language bindings
// that have their own way to wait.
[[nodiscard]] std::shared_ptr<client::Client> connect(std::string_view url, Options options,
                                                      const WrapLink& wrap = std::identity{});

}  // namespace strake::api
