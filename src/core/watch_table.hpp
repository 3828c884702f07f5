#pragma once
#include <map>
#include <queue>

#include "core/sessions.hpp"
#include "core/settings.hpp"
#include "core/space_map.hpp"

namespace strake::core {

// Notes each commit's changes for the sessions that watch them.
//
// 1. Notes ride with whatever is sent to the session next. If nothing is, they go at the session's
//    own moment in each watch interval, so one write to a popular object makes no burst.
// 2. The notes of an interval are bounded. A watch that would take too many lapses: it is
//    forgotten, and its client is told.
class WatchTable {
 public:
  WatchTable(const Settings& settings, Sessions& sessions, const SpaceMap& space)
      : settings_(settings), sessions_(sessions), space_(space) {}

  [[nodiscard]] std::optional<Failure> add(Session& session, protocol::TakeWatch request);
  void remove(SessionId session, Key key);
  void remove_all(SessionId session);

  // Takes in one page of a commit that is becoming visible.
  void publish(const PageRedo& redo, CommitNumber commit, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return due_.empty() ? never : due_.top().first; }

  [[nodiscard]] std::size_t size() const { return watches_.size(); }
  [[nodiscard]] std::uint64_t lapses() const { return lapses_; }

 private:
  struct Watch {
    Session* session = nullptr;
    protocol::TakeWatch request;
    std::int64_t interval = 0;  // In which it last took notes, and how many, of how many objects.
    std::size_t notes = 0;
    std::size_t changes = 0;
  };
  struct Interest {
    Watch* watch;
    ObjectSet objects;
  };
  using Due = std::pair<Time, SessionId>;

  void note(Watch& watch, const PageRedo& redo, const ObjectSet& wanted, CommitNumber commit,
            Time now);
  [[nodiscard]] bool too_busy(const Watch& watch) const;
  void send_soon(Session& session, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  std::map<std::pair<SessionId, Key>, Watch> watches_;
  HashMap<PageId, SmallVector<Interest, 1>> pages_;
  HashMap<FileId, std::vector<Watch*>> files_;
  std::size_t watched_ = 0;

  std::int64_t interval_ = 0;
  std::size_t notes_ = 0;  // In this interval.
  std::vector<Watch*> lapsing_;
  std::uint64_t lapses_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

}  // namespace strake::core
