#pragma once
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/session.hpp"

namespace strake::core {

// Claims keep other sessions from writing objects. They outlast transactions and are never
// overruled, so nobody waits for one: whoever runs into it is told who holds it.
class ClaimTable {
 public:
  using Owner = std::pair<SessionId, Key>;

  struct Claim {
    std::string holder;
    Time since;
    std::vector<protocol::PageObjects> objects;
  };

  // Takes all of the objects, or says why none.
  [[nodiscard]] std::optional<Failure> take(Owner owner, Claim claim);
  void release(Owner owner);
  void release_all(SessionId session);
  // Why `session` may not write the objects.
  [[nodiscard]] std::optional<Failure> obstacle(SessionId session, PageId page,
                                                const ObjectSet& objects) const;

  [[nodiscard]] std::size_t ranges_of(SessionId session) const {
    const std::size_t* ranges = find_in(ranges_, session);
    return ranges != nullptr ? *ranges : 0;
  }
  [[nodiscard]] const std::map<Owner, Claim>& all() const { return claims_; }

 private:
  struct Part {
    Owner owner;
    const ObjectSet* objects;
  };

  std::map<Owner, Claim> claims_;
  HashMap<PageId, std::vector<Part>> pages_;
  HashMap<SessionId, std::size_t> ranges_;
};

}  // namespace strake::core
