#pragma once
#include <strake/database.hpp>

#include "engine/client.hpp"

namespace strake::api {

// A Database over any link, such as a simulated one. Throws Denied or Unavailable.
[[nodiscard]] inline Database open(std::unique_ptr<client::Link> link, client::Settings settings) {
  return Database(std::make_shared<client::Client>(std::move(link), std::move(settings)));
}

}  // namespace strake::api
