#pragma once
#include <optional>
#include <string>
#include <unordered_map>

#include "base/containers.hpp"
#include "core/peer.hpp"

namespace strake::core {

// Says who must give way when something that all clients share runs out (S6).
//
// 1. Nothing is set aside, so an account that is alone may use it all.
// 2. Once it is overdrawn, the account that holds most gives way. What a writer's account holds
//    counts twice an administrator's, and a read-only one's four times a writer's.
// 3. Within that account, so does the holder that has most.
// 4. Near ties go against whoever is asking for more, so that two never take turns to oust each
//    other.
class Shares {
 public:
  using Holder = std::uint64_t;  // A later holder has a higher number.

  explicit Shares(std::size_t size) : size_(size) {}

  // What `holder`, which belongs to `peer`'s account, now holds. This may overdraw the whole.
  void set(Holder holder, const Peer& peer, std::size_t amount);
  void remove(Holder holder);
  // Nobody, unless the whole is overdrawn.
  [[nodiscard]] std::optional<Holder> must_give_way(Holder asker) const;

  [[nodiscard]] std::size_t used() const { return used_; }
  [[nodiscard]] std::size_t accounts() const { return accounts_.size(); }
  [[nodiscard]] std::size_t held_by_account_of(Holder holder) const {
    return account_of_.at(holder)->second.total;
  }

 private:
  struct Account {
    std::size_t weight = 0;
    std::size_t total = 0;
    HashMap<Holder, std::size_t> holdings;
  };
  using Accounts = std::unordered_map<std::string, Account>;

  const std::size_t size_;
  std::size_t used_ = 0;
  Accounts accounts_;  // Those that have a holder.
  HashMap<Holder, Accounts::value_type*> account_of_;
};

}  // namespace strake::core
