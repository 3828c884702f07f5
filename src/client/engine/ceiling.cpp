// How an update stays in one state with what it has seen through a view (P3). Its locked reads hold
// from their pages' last changes until now, so they fit the view's state unless a page is newer.
#include <algorithm>

#include "engine/participant.hpp"

namespace strake::client {

void Participant::set_ceiling(CommitNumber state, std::function<void()> look_again) {
  footprint_.ceiling = state;
  if (!look_again_) look_again_ = std::move(look_again);
}

void Participant::mind_ceiling(Lock& lock, const protocol::Reply& reply) {
  CommitNumber newest = 0;
  if (const auto* pages = std::get_if<protocol::Pages>(&reply)) {
    for (const protocol::PageReply& page : pages->pages) newest = std::max(newest, page.version);
  } else if (std::holds_alternative<protocol::PageList>(reply)) {
    newest = client_.current_->session.witness().commit;
  }
  if (newest <= footprint_.ceiling) return;
  lock.unlock();
  try {
    look_again_();
  } catch (...) {
    lock.lock();
    throw;
  }
  lock.lock();
  raise_failure();
}

}  // namespace strake::client
