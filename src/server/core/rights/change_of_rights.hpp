#pragma once
#include "core/parts.hpp"

// What a change of rights does to the transactions that are open. Each has one set of rights.
//
// 1. A view keeps those that its account had when it was anchored. They travel with its requests.
// 2. An update is judged by its session's. If it has been denied nothing, then a grant changes no
//    answer that it has had, so it might have had the new rights all along. Any other is overruled.
// 3. A loss ends the account's sessions, and with them all their transactions.
namespace strake::core {

struct Losers {
  std::vector<std::string> accounts;  // Sorted. Some may have no session.
  std::vector<Session*> sessions;     // By id. The caller must end them.
};

// Puts the record into force.
[[nodiscard]] Losers change_rights(Parts& core, const AccountRecord& record, Time now);

}  // namespace strake::core
