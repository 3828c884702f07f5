#pragma once
#include <chrono>
#include <memory>
#include <vector>

#include <strake/ids.hpp>

namespace strake {

namespace client {
class Watcher;
}

// A commit created, wrote or erased an object.
struct Change {
  CommitNumber commit = 0;
  ObjectId object{};
  bool operator==(const Change&) const = default;
};

// What has happened since a watch was last asked.
struct News {
  // Changes have been lost, by falling behind or reconnecting: read all that is watched again.
  bool reread = false;
  // Otherwise whole commits, in order of commit and then of id. Own commits are among them.
  std::vector<Change> changes{};

  explicit operator bool() const { return reread || !changes.empty(); }
};

// Tells of commits to some objects and files. No writer waits for it. Each commit after it began
// is either listed or followed by `reread`, and a view that begins after next() returns sees all
// that next() told of. So watch first and read afterwards.
//
// Ownership  Move-only. It ends when destroyed, and keeps the connection open until then.
// Threads    One at a time.
// Failures   While the server is out of reach there is no news, and then there is `reread`. A
//            call after a move throws Misuse.
class Watch {
 public:
  Watch(Watch&& other) noexcept;
  Watch& operator=(Watch&& other) noexcept;
  ~Watch();

  // Returns as soon as there is news, or with none after `wait`. With no wait it never blocks, so
  // a screen may call it for each frame. Throws Denied, HistoryDiscarded, or LimitExceeded if the
  // server has no room to resume the watch.
  [[nodiscard]] News next(std::chrono::milliseconds wait = {});

 private:
  friend class Database;
  explicit Watch(std::unique_ptr<client::Watcher> watcher);

  std::unique_ptr<client::Watcher> watcher_;
};

}  // namespace strake
