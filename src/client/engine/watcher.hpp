#pragma once
#include "engine/bell.hpp"
#include "engine/client.hpp"

namespace strake::client {

// A Watch. In a new session it goes on from where it was, if the server is sure that it has missed
// nothing. Otherwise it subscribes afresh, and says "reread" only once the server has agreed, so
// that no commit falls between the reread and the next news. It does either only when it is asked
// for news, so a watch that nobody looks at stops costing the server anything.
//
// One that began at a position reads the trail in place of that reread. It has subscribed first, so
// the trail and the feed overlap, and it drops what the feed repeats. In a new history it says
// "reread" all the same, since its program may have read commits that are now undone.
class Watcher {
 public:
  // Waits for the server. Throws Denied, HistoryDiscarded, LimitExceeded, TrailGap or Unavailable.
  Watcher(std::shared_ptr<Client> client, std::span<const ObjectId> objects,
          std::span<const FileId> files, WatchOptions options);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher();

  [[nodiscard]] News next(Duration wait);
  // For a binding that could not hand the news to its program. The watch gives it next. Any thread
  // may call this.
  static void put_back(Watch& watch, News news);

  // From now on the bell rings for as long as next() has something to do.
  void attach(std::unique_ptr<Bell> bell);
  // Null until then. Throws Misuse in a forked child.
  [[nodiscard]] const Bell* bell() const;
  // For the client, with its mutex, after anything that may have changed that.
  void mind_bell() STRAKE_REQUIRES(client_mutex);

 private:
  enum class Source : std::uint8_t {
    feed,
    trail,
    trails_end,  // The trail cannot tell. It asks where that ends, and then says "reread".
  };

  [[nodiscard]] bool has_work() const STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] News poll() STRAKE_REQUIRES(client_mutex);
  // Says whether the program must reread.
  [[nodiscard]] bool take_subscription(Call& call) STRAKE_REQUIRES(client_mutex);
  // The newest state that the connection has heard of.
  [[nodiscard]] TrailPosition present() const STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] News take_feed() STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] News take_listing(protocol::Reply& reply) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] protocol::ListCommits listing_request(std::uint32_t entries) const;
  // Says whether the server agreed in time.
  [[nodiscard]] bool begin();
  void subscribe() STRAKE_REQUIRES(client_mutex);
  void unsubscribe();

  std::shared_ptr<Client> client_;
  protocol::TakeWatch request_;
  std::shared_ptr<Call> subscribing_;
  std::shared_ptr<Call> listing_;  // Never at once with that.
  Source source_ = Source::feed;
  const bool reads_trail_;  // It began at a position.
  TrailPosition told_;      // Through which it has told everything.
  const std::shared_ptr<Feed> feed_ = std::make_shared<Feed>();  // Guarded by the client's mutex.
  std::uint64_t restores_ = 0;  // Tells the history that the feed is of.
  std::unique_ptr<Bell> bell_;
  std::vector<News> put_back_;  // The next is last. Guarded by the client's mutex.
  bool ringing_ = false;        // Guarded by the client's mutex.
};

}  // namespace strake::client
