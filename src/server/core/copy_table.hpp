#pragma once
#include <algorithm>
#include <vector>

#include "base/check.hpp"
#include "base/steps.hpp"
#include "core/session.hpp"

namespace strake::core {

// Which sessions cache which pages. Clients cache neighbours, so the table keeps two bits a page
// in runs of 64 pages: one entry for each run and session.
class CopyTable {
 public:
  // Who last committed to any page of a run.
  struct Writer {
    SessionId session = 0;
    Time when;
  };

  explicit CopyTable(std::size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] Standing standing(PageId page, SessionId session) const;
  // Records a copy and gives its standing, which it never lowers: untracked if there is no room.
  Standing track(PageId page, SessionId session, bool retain);
  void evict(PageId page, SessionId session);
  // Forgets up to `budget` of a session's runs, deducting them. Says whether all are gone.
  bool forget(SessionId session, std::size_t& budget);

  // Makes every copy but the writer's unretained, calling `each(session)` for those that weren't.
  template <class Each>
  void recall(PageId page, SessionId writer, Each each) {
    Run* run = find_in(runs_, run_of(page));
    if (run == nullptr || (run->ever_retained & bit(page)) == 0) return;
    run->ever_retained &= ~bit(page);
    for (Holder& holder : run->holders) {
      if ((holder.retained & bit(page)) == 0) continue;
      if (holder.session == writer) {
        run->ever_retained |= bit(page);
      } else {
        holder.retained &= ~bit(page);
        each(holder.session);
      }
    }
  }

  // Drops every copy but the writer's, calling `each(session)` for them. Recall them first.
  template <class Each>
  void invalidate(PageId page, Writer writer, Each each) {
    Run* run = find_in(runs_, run_of(page));
    if (run == nullptr) return;
    run->writer = writer;
    if ((run->ever_cached & bit(page)) == 0) return;
    run->ever_cached &= ~bit(page);
    steps_taken += run->holders.size() / holders_per_step;
    for (Holder& holder : run->holders) {
      if ((holder.cached & bit(page)) == 0) continue;
      if (holder.session == writer.session) {
        run->ever_cached |= bit(page);
        continue;
      }
      ++steps_taken;
      check((holder.retained & bit(page)) == 0, "C3: a page changes under no retained lock");
      holder.cached &= ~bit(page);
      each(holder.session);
    }
  }

  // The steps that invalidate() would take.
  [[nodiscard]] std::size_t cost_of_invalidating(PageId page, SessionId writer) const;
  [[nodiscard]] Writer last_writer(PageId page) const;
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool nearly_full() const { return load() >= capacity_ - capacity_ / 4; }

 private:
  using RunIndex = std::uint32_t;
  static constexpr std::size_t holders_per_step = 32;  // That are only looked at.

  struct Holder {
    SessionId session = 0;
    std::uint64_t cached = 0;
    std::uint64_t retained = 0;
  };

  struct Run {
    std::vector<Holder> holders;      // By session.
    std::uint64_t ever_retained = 0;  // Since the page was last recalled.
    std::uint64_t ever_cached = 0;    // Since it was last invalidated.
    Writer writer;

    [[nodiscard]] auto position(SessionId session) const {
      return std::ranges::lower_bound(holders, session, {}, &Holder::session) - holders.begin();
    }
    [[nodiscard]] bool has(std::ptrdiff_t position, SessionId session) const {
      return position < std::ssize(holders) && holders[position].session == session;
    }
  };

  static constexpr RunIndex run_of(PageId page) { return page / 64; }
  static constexpr std::uint64_t bit(PageId page) { return std::uint64_t{1} << page % 64; }
  // A run takes about three times the memory of one of its holders.
  [[nodiscard]] std::size_t load() const { return size_ + 3 * runs_.size(); }
  void remove(RunIndex index, SessionId session);

  HashMap<RunIndex, Run> runs_;
  HashMap<SessionId, HashSet<RunIndex>> runs_of_;
  std::size_t size_ = 0;
  std::size_t capacity_;
};

}  // namespace strake::core
