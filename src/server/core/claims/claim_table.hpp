#pragma once
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/claims/claimed_ranges.hpp"
#include "core/sessions/session.hpp"

namespace strake::core {

class CheckOutTable;

// Claims keep other sessions from writing objects. They outlast transactions and are never
// overruled, so nobody waits for one: whoever runs into it is told who holds it.
//
// A client believes in its claims while its read lease runs, so they outlast its session until
// then. Whoever runs into such a claim is told to try again.
class ClaimTable {
 public:
  using Owner = std::pair<SessionId, Key>;

  struct Claim {
    std::string holder;
    Time since;
    std::vector<protocol::PageObjects> objects;
    bool of_upload = false;  // The library's claims have a limit of their own, beside the user's.
  };

  explicit ClaimTable(const CheckOutTable* check_outs = nullptr) : check_outs_(check_outs) {}

  // Takes all of the objects, or says why none.
  [[nodiscard]] std::optional<Failure> take(Owner owner, Claim claim);
  void release(Owner owner);
  void release_all(SessionId session);
  // The session has ended. Its claims go at `until`.
  void abandon(SessionId session, Time until, Time now);
  [[nodiscard]] bool abandoned(SessionId session) const { return abandoned_.contains(session); }
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return lapses_.empty() ? never : lapses_.begin()->first; }
  // Whether anything is claimed or checked out.
  [[nodiscard]] bool may_obstruct() const;
  // Why `session` may not write the objects: they are claimed or checked out.
  [[nodiscard]] std::optional<Failure> obstacle(SessionId session, PageId page,
                                                const ObjectSet& objects) const;
  // A rival's claim on any of what `covered` gives for each page, which may be null.
  [[nodiscard]] std::optional<Failure> obstacle(
      const std::function<bool(SessionId)>& is_rival,
      const std::function<const ObjectSet*(PageId)>& covered) const;

  [[nodiscard]] std::size_t ranges_of(SessionId session) const {
    const Ranges* ranges = find_in(ranges_, session);
    return ranges != nullptr ? ranges->users + ranges->uploads : 0;
  }
  [[nodiscard]] const std::map<Owner, Claim>& all() const { return claims_; }

 private:
  // What one session has claimed.
  struct Ranges {
    std::size_t users = 0;
    std::size_t uploads = 0;

    [[nodiscard]] std::size_t& like(const Claim& claim) {
      return claim.of_upload ? uploads : users;
    }
  };

  [[nodiscard]] Failure explain(SessionId claimant, PageId page, ClaimedRanges::Found found) const;

  const CheckOutTable* check_outs_;
  std::map<Owner, Claim> claims_;
  HashMap<PageId, std::map<SessionId, ClaimedRanges>> pages_;
  HashMap<SessionId, Ranges> ranges_;
  HashSet<SessionId> abandoned_;
  std::multimap<Time, SessionId> lapses_;
};

}  // namespace strake::core
