#pragma once
#include <memory>
#include <string>

#include "cli/client_commands.hpp"

namespace strake::cli {

// What the database has and a dump of it lacks, such as "2 revisions and the accounts". Empty if
// loading the dump would give all back. `account` is the client's.
[[nodiscard]] std::string omitted_by_dump(const std::shared_ptr<client::Client>& client,
                                          const std::string& account);

}  // namespace strake::cli
