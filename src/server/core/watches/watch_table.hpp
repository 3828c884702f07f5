#pragma once
#include <map>
#include <queue>
#include <unordered_map>

#include "core/allocation/space_map.hpp"
#include "core/host/settings.hpp"
#include "core/sessions/sessions.hpp"
#include "core/watches/author_label.hpp"
#include "core/watches/topic.hpp"

namespace strake::core {

// Tells sessions of the commits to what they watch.
//
// 1. A commit only notes its changes, once. Each session takes its share when it is next answered.
// 2. A session with news gets a message of its own only if none is going anyway, a watch interval
//    after its last news, and at its own moment: one write to a popular object makes no burst.
// 3. The work of an interval is bounded. A watch that would take too much lapses: it is forgotten,
//    and its client is told. So does one that must make room for a more modest account's.
// 4. A watch may ask for a shorter interval of its own. The messages that this takes are bounded
//    too, and one that would take more than its share of them waits like any other.
class WatchTable {
 public:
  WatchTable(const Settings& settings, Sessions& sessions, const SpaceMap& space);

  [[nodiscard]] std::optional<Failure> add(Session& session, protocol::TakeWatch request);
  void remove(SessionId session, Key key);
  void remove_all(SessionId session);

  // Takes in one page of a commit that is becoming visible.
  void publish(const PageRedo& redo, CommitNumber commit, AuthorLabel& author_label, Time now);
  // Posts what the session has yet to hear, if anything.
  void send_news(SessionId session);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return due_.empty() ? never : due_.top().first; }

  [[nodiscard]] std::size_t size() const { return watches_; }
  [[nodiscard]] std::uint64_t lapses() const { return lapses_; }

 private:
  struct Interest;
  struct Watch;
  struct Watcher;
  using Changes = Topic<Interest>;
  using Subject = std::uint64_t;  // A page or a file.
  using Due = std::pair<Time, SessionId>;

  struct Interest {
    Watch* watch;
    Subject subject;
    Changes* topic;
    ObjectSet objects;
    std::optional<Changes::Position> behind_from;
    std::size_t place = 0;
  };
  struct Watch {
    Watcher* watcher = nullptr;
    Key key = 0;
    std::size_t weight = 0;
    Duration within{};
    std::vector<Interest> interests;
    std::vector<FileId> files;  // Ascending.
    SmallVector<Interest*, 4> behind;
    Time interval;  // In which it was last counted here.
    std::size_t notes = 0;
    std::size_t early_news = 0;
  };
  struct Watcher {
    Session* session = nullptr;
    std::map<Key, Watch> watches;
    std::size_t weight = 0;
    SmallVector<Watch*, 1> behind;
    Time told = Time::min();
    Time due = never;
  };

  // Says whether there is room, for which greedier sessions' watches may lapse.
  [[nodiscard]] bool make_room(const Watcher& requester, std::size_t weight);
  void lapse(Session& session, Key key);
  void advance(Time now);
  // Starts the watch's counts afresh if they are of an earlier interval.
  void recount(Watch& watch) const;
  [[nodiscard]] Time due_within(const Watcher& watcher, Duration interval) const;
  [[nodiscard]] bool may_hurry(Watch& watch);
  void fall_behind(Interest& interest, Changes::Position position);
  void send_news(Watcher& watcher);
  // Says whether the watch is within its bounds.
  [[nodiscard]] bool catch_up(Watch& watch, std::vector<protocol::Touch>& touches);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  std::unordered_map<SessionId, Watcher> watchers_;
  std::unordered_map<Subject, Changes> topics_;
  std::size_t watches_ = 0;
  std::size_t weight_ = 0;

  Time now_;       // Of the last commit or timer.
  Time interval_;  // When the present one began.
  std::size_t notes_ = 0;
  std::size_t early_news_ = 0;
  std::uint64_t lapses_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

}  // namespace strake::core
