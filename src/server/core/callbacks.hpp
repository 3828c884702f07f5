#pragma once
#include <deque>
#include <queue>
#include <vector>

#include "base/latencies.hpp"
#include "core/sessions.hpp"
#include "core/settings.hpp"

namespace strake::core {

// Takes retained locks back for certifiers.
//
// A lock is gone from the copy table as soon as it is called back, but its page stays unsettled
// until the holder shows that it has seen the callback, or its read lease ends. Any message is an
// answer, since each discloses what the client has read.
class Callbacks {
 public:
  Callbacks(const Settings& settings, Sessions& sessions, coherence::CopyTable& copies)
      : settings_(settings), sessions_(sessions), copies_(copies) {}

  // Calls back every other session's lock on the page, and bars new ones until finish().
  void start(PageId page, SessionId writer, Time now);
  void finish(PageId page);
  // If not, take_woken() gives `transaction` when it is.
  [[nodiscard]] bool settled(PageId page, std::uint64_t transaction);
  [[nodiscard]] std::vector<std::uint64_t> take_woken() { return std::exchange(woken_, {}); }
  // Whether the page has been called back, and nobody may still have reads of it to disclose.
  [[nodiscard]] bool all_answered(PageId page) const {
    const Contested* contested = find_in(pages_, page);
    return contested != nullptr && contested->unanswered == 0;
  }
  // The holder that has kept the page's certifiers waiting longest so far, or zero.
  [[nodiscard]] SessionId last_to_answer(PageId page) const {
    return pages_.at(page).last_to_answer;
  }

  // The client has seen messages up to `seen`. Take in its disclosure first (C6).
  void on_answer(Session& session, MessageNumber seen, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const;
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  [[nodiscard]] const Latencies& delays() const { return delays_; }

 private:
  struct Contested {
    std::size_t certifiers = 0;
    std::size_t unanswered = 0;
    SessionId last_to_answer = 0;
    std::vector<std::uint64_t> waiters;
  };
  using Deadline = std::pair<Time, SessionId>;

  void settle_if_done(PageId page, const Contested& contested);
  void settle_oldest(Session& session, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  coherence::CopyTable& copies_;
  HashMap<PageId, Contested> pages_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  std::deque<SessionId> paced_;
  Time next_burst_;
  std::vector<std::uint64_t> woken_;
  std::uint64_t sent_ = 0;
  Latencies delays_;
};

}  // namespace strake::core
