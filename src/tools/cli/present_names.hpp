#pragma once
#include <map>

#include "cli/client_commands.hpp"
#include "model/grants.hpp"

namespace strake::cli {

// Of every file and index. An index goes by its root, which a drawn id is not.
[[nodiscard]] std::map<Resource, std::string> present_names(
    const std::shared_ptr<client::Client>& client);

[[nodiscard]] inline const char* noun_for(Resource::Kind kind) {
  return kind == Resource::Kind::file ? "file" : "index";
}

}  // namespace strake::cli
