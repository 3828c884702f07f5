#pragma once
#include <string>
#include <vector>

#include "core/committer.hpp"

namespace strake::core {

// What `strake status` shows, gathered on the core's thread and formatted on another.
struct Report {
  struct Client {
    SessionId session = 0;
    Peer peer;
    std::string label;
    Duration silent{};
    std::size_t transactions = 0;
    std::size_t unanswered_callbacks = 0;
  };
  struct Wait {
    SessionId session = 0;
    std::string waiter;
    Duration waited{};
    ObjectId object{};
    SessionId holder_session = 0;
    std::string holder;
  };
  struct Reader {
    SessionId session = 0;
    std::string holder;
    CommitNumber commit = 0;
    Duration age{};
  };
  struct Claim {
    SessionId session = 0;
    std::string holder;
    ObjectId first{};
    std::uint64_t objects = 0;
    Duration age{};
  };

  protocol::Witness state;
  std::vector<Client> clients;
  std::vector<Wait> waits;
  std::vector<Reader> snapshots;
  std::vector<Claim> claims;
  std::vector<std::pair<const char*, std::uint64_t>> counters;

  void add_sessions(const Sessions& sessions, Time now);
  void add_waits(const Transactions& transactions, const Sessions& sessions, Time now);
  void add_claims(const ClaimTable& table, Time now);
  [[nodiscard]] std::string to_json(const StoreStatus& store) const;
};

}  // namespace strake::core
