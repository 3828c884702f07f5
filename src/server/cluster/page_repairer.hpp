#pragma once
#include <set>

#include "cluster/parts.hpp"

namespace strake::cluster {

// Mends the damaged pages of a member's store with the other members' copies, and gives them its
// own. Members fold their pages apart, so one disk's rot is not on another. Only a trusted member
// asks. One that is not trusted may have the last good copy, so it gives those that it can prove.
class PageRepairer {
 public:
  PageRepairer(Parts& parts, Store& store)
      : parts_(parts), store_(store), pages_(store.replica().pages()) {}

  // At each heartbeat, and when a reader begins to wait.
  void ask(Time now);
  void on_request(const Name& from, const PagesWanted& wanted, bool trusted);
  void on_copies(const Name& from, const PageCopies& copies, Time now);
  // Whether that member has said of each damaged page that it has no sound copy.
  [[nodiscard]] bool has_asked_in_vain(const Name& member) const;
  // Likewise of each of these.
  [[nodiscard]] bool lacks_all(const Name& member, std::span<const PageVersion> versions) const;
  // Whether any damage is only in revisions.
  [[nodiscard]] bool present_is_sound() const { return pages_.present_is_sound(); }

 private:
  [[nodiscard]] Names sources(Time now) const;
  void take(std::vector<PageCopy> copies);

  Parts& parts_;
  Store& store_;
  storage::PageRescue& pages_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  Time next_sweep_ = Time::min();  // For the pages that no reader waits for.
  // What each member has said of those that were last asked for, unless it gave them.
  std::map<PageVersion, std::map<Name, PageCopy::Result>> asked_;
  std::set<std::pair<Name, PageVersion>> lacked_;
  std::set<Name> reading_for_;
};

}  // namespace strake::cluster
