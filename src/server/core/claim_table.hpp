#pragma once
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/session.hpp"
#include "core/space_map.hpp"

namespace strake::core {

// Claims keep other sessions from writing objects. They outlast transactions and are never
// overruled, so nobody waits for one: whoever runs into it is told who holds it.
//
// A client may reconnect before its old session has ended here. Its sessions show the same secret,
// the claimant, and the claims of the earlier are not in the way of the later.
class ClaimTable {
 public:
  using Owner = std::pair<SessionId, Key>;

  struct Claim {
    std::string account;
    std::string holder;
    Time since;
    std::vector<protocol::PageObjects> objects;
  };

  // Takes all of the objects, or says why none.
  [[nodiscard]] std::optional<Failure> take(Owner owner, Claim claim, std::uint64_t claimant);
  void release(Owner owner);
  void release_all(SessionId session);
  // Why `session` may not commit under these claims.
  [[nodiscard]] std::optional<Failure> missing(SessionId session, std::span<const Key> keys) const;
  // Why `session` may not write the objects.
  [[nodiscard]] std::optional<Failure> obstacle(SessionId session, PageId page,
                                                const ObjectSet& objects) const;
  // Why `account` may not check them out. Its own connections' claims are not in the way.
  [[nodiscard]] std::optional<Failure> obstacle(const std::string& account,
                                                const protocol::Subjects& subjects,
                                                const SpaceMap& space) const;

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

  [[nodiscard]] bool succeeds(SessionId later, SessionId earlier) const;
  // Releases the same claim of the client's earlier sessions.
  void supersede(Owner owner, PageId first_page);

  std::map<Owner, Claim> claims_;
  HashMap<SessionId, std::uint64_t> claimants_;
  HashMap<PageId, std::vector<Part>> pages_;
  HashMap<SessionId, std::size_t> ranges_;
};

}  // namespace strake::core
