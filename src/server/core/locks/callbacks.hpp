#pragma once
#include <deque>
#include <functional>
#include <queue>
#include <vector>

#include "base/latencies.hpp"
#include "core/host/settings.hpp"
#include "core/sessions/sessions.hpp"

namespace strake::core {

// Callback locking. A client may *retain* a read lock on a cached page between transactions. This
// calls a lock back before a commit to an object that its copy holds.
//
// A lock is gone from the copy table as soon as it is called back, but its page stays unsettled
// until the holder shows that it has seen the callback, or its read lease ends. Any message is an
// answer, since each discloses what the client has read.
class Callbacks {
 public:
  Callbacks(const Settings& settings, Sessions& sessions, coherence::CopyTable& copies)
      : settings_(settings), sessions_(sessions), copies_(copies) {}

  // Calls back every other session's lock on what `parts` change of the first of `pages`, which
  // ascend, and bars new ones until finish(). Says how many pages it came to in one turn.
  [[nodiscard]] std::size_t start(std::span<const PageId> pages, std::span<const Redo> parts,
                                  SessionId writer, Time now);
  void finish(std::span<const PageId> pages);
  // If not, take_woken() gives `transaction` when it is.
  [[nodiscard]] bool settled(PageId page, std::uint64_t transaction);
  [[nodiscard]] std::vector<std::uint64_t> take_woken() { return std::exchange(woken_, {}); }
  // Whether a callback of the page is unanswered, and none has been answered for a whole grace.
  [[nodiscard]] bool is_overdue(PageId page, Time now) const {
    const Called* called = find_in(pages_, page);
    return called != nullptr && called->unanswered > 0 &&
           now >= called->progressed + settings_.first_patience;
  }
  // For a page that is not settled.
  void when_settled(PageId page, std::function<void()> action) {
    pages_.at(page).actions.push_back(std::move(action));
  }
  // Whether the page has been called back, and nobody may still have reads of it to disclose.
  [[nodiscard]] bool all_answered(PageId page) const {
    const Called* called = find_in(pages_, page);
    return called != nullptr ? called->unanswered == 0 : copies_.is_contested(page);
  }
  // The holder that has kept the page's certifiers waiting longest so far. They have had to wait.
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
  // A page for which callbacks have gone out, for as long as it is contested. Together they count
  // as one contest until the last is answered.
  struct Called {
    std::size_t unanswered = 0;
    SessionId last_to_answer = 0;
    Time progressed;  // The first callback, the latest answer, or when a far one is due.
    std::vector<std::uint64_t> waiters;
    std::vector<std::function<void()>> actions;
  };
  using Deadline = std::pair<Time, SessionId>;

  // Says whether an answer is awaited.
  bool call(Session& holder, PageId page, const PageRedo* redo, bool at_once, Time now);
  void settle_oldest(Session& session, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  coherence::CopyTable& copies_;
  HashMap<PageId, Called> pages_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  std::deque<SessionId> paced_;
  Time next_burst_;
  std::vector<std::uint64_t> woken_;
  std::uint64_t sent_ = 0;
  Latencies delays_;
};

}  // namespace strake::core
