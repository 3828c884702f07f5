#pragma once
#include <algorithm>

#include <fmt/format.h>

#include "core/parts.hpp"

namespace strake::core {

using coherence::require;
using coherence::Violation;

// Each repeat would cost as much as all that came before it.
template <class Entry, class Name>
void require_distinct(const std::vector<Entry>& entries, Name Entry::* name) {
  if (std::ranges::adjacent_find(entries, std::greater_equal(), name) == entries.end()) return;
  SmallVector<Name, 32> names;
  for (const Entry& entry : entries) names.push_back(entry.*name);
  std::ranges::sort(names);
  require(std::ranges::adjacent_find(names) == names.end(),
          "it names a page or a transaction twice");
}

// One message being handled, and the checks on the keys that it names. They throw Violation.
struct Exchange {
  Parts& core;
  Session& session;
  Requester requester;
  Time now;

  [[nodiscard]] static Failure lost() {
    return {Cause::conflict, "the transaction has aborted; run it again"};
  }

  [[nodiscard]] static Failure no_such(FileId file) {
    return {Cause::not_found, fmt::format("there is no file {}", fmt::underlying(file))};
  }

  void reply(protocol::Reply reply) const { core.sessions.reply(requester, std::move(reply)); }
  [[nodiscard]] bool may_write() const { return strake::may_write(session.peer.role); }
  [[nodiscard]] bool may_write(PageId page) const {
    return session.rights ? session.rights->allow(Right::write, page) : may_write();
  }
  // Null unless the account is limited. A view has its own. The second is for a reply that is made
  // outside the core.
  [[nodiscard]] const Rights* rights() const { return session.rights.get(); }
  [[nodiscard]] std::shared_ptr<const Rights> shared_rights() const { return session.rights; }
  [[nodiscard]] bool is_administrator() const { return session.peer.role == Role::administrator; }

  void require_new(Key key) const {
    require(!session.transactions.contains(key) && !session.mailbox().view(key), "a key is in use");
    require(session.transactions.size() + session.mailbox().summary().views <
                limits::unfinished_transactions,
            "too many transactions are open");
  }

  // Null if the transaction has lost, which its client may not have heard yet.
  [[nodiscard]] Transaction* running(Key key) const {
    Transaction* const* found = find_in(session.transactions, key);
    if (found == nullptr) return nullptr;
    require((*found)->phase == Transaction::Phase::running,
            "a transaction went on after its commit");
    return *found;
  }

  [[nodiscard]] Transaction* running_or_reply(Key key) const {
    Transaction* transaction = running(key);
    if (transaction == nullptr) reply(lost());
    return transaction;
  }
};

}  // namespace strake::core
