#pragma once
#include <strake/database.hpp>

#include "engine/client.hpp"

// What the commands need of check-outs, beyond the public calls.
namespace strake::api {

void end_check_out(const std::shared_ptr<client::Client>& client,
                   const protocol::CheckOutTerms::Change& change);
// Oldest first, and with their files' present names.
[[nodiscard]] std::vector<CheckOut> described(Database& database, protocol::CheckOuts check_outs);

}  // namespace strake::api
