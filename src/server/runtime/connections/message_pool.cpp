#include "runtime/connections/message_pool.hpp"

#include "base/check.hpp"
#include "model/limits.hpp"

namespace strake::server {
namespace {

constexpr std::size_t share = 512 * limits::kib;

}  // namespace

bool MessagePool::cover(Holder& holder, std::size_t kept) {
  const std::size_t wanted = kept > share ? kept - share : 0;
  if (std::exchange(holder.asked_, wanted) == wanted) return true;
  const MutexLock lock(mutex_);
  if (holder.ousted_) return false;
  set_drawn(holder, wanted);
  if (drawn_ <= size_) return true;

  std::vector<Holder*> chosen = core::who_gives_way<Holder>(
      drawing_, {.requester = &holder.peer_,
                 .wanted = wanted,
                 .lacking = drawn_ - size_,
                 .use = [](const Holder& other) { return other.drawn_; }});
  if (chosen.empty()) chosen.push_back(&holder);
  for (Holder* loser : chosen) {
    loser->ousted_ = true;
    set_drawn(*loser, 0);
    if (loser != &holder) loser->oust_();
  }
  return !holder.ousted_;
}

void MessagePool::set_drawn(Holder& holder, std::size_t drawn) {
  const std::size_t before = std::exchange(holder.drawn_, drawn);
  check(before <= drawn_, "the pool counts all that its holders have drawn");
  drawn_ += drawn - before;
  if ((before == 0) == (drawn == 0)) return;
  const auto account = drawing_.try_emplace({holder.peer_.role, holder.peer_.account}).first;
  if (drawn > 0) {
    account->second.insert(&holder);
  } else {
    account->second.erase(&holder);
    if (account->second.empty()) drawing_.erase(account);
  }
}

}  // namespace strake::server
