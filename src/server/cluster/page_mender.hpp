#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Mends the damaged pages of a member's store with the other members' copies, and gives them its
// own. Members fold their pages apart, so one disk's rot is not on another.
//
// A copy is used only once this store has had the very state that it was read in.
class PageMender {
 public:
  PageMender(Parts& parts, Store& store) : parts_(parts), store_(store) {}

  void heartbeat(Time now);
  void on_request(const Name& from, const PagesWanted& wanted);
  void on_copies(PageCopies copies, Time now);

 private:
  void ask(Time now);
  void mend();

  Parts& parts_;
  Store& store_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  Time next_ask_ = Time::min();
  std::optional<PageCopies> received_;
  bool mending_ = false;
  bool reading_ = false;
};

}  // namespace strake::cluster
