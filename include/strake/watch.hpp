#pragma once
#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include <strake/trail.hpp>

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

// Who made a commit.
struct Author {
  CommitNumber commit = 0;
  std::string account{};
  std::string label{};  // The update's, or else its connection's.
  bool own = false;     // The watch's own Database did, and has not reconnected since.
};

// What has happened since a watch was last asked.
struct News {
  // Changes have been lost, as by falling behind: read all that is watched again.
  bool reread = false;
  // Otherwise whole commits, in order of commit and then of id. Own commits are among them.
  std::vector<Change> changes{};
  // One for each of those commits, in order.
  std::vector<Author> authors{};
  // Once this news has been dealt with, another watch can begin here. Empty news has one too.
  TrailPosition position{};

  // Throws Misuse unless the change's commit is among them.
  [[nodiscard]] const Author& author(const Change& change) const;
  explicit operator bool() const { return reread || !changes.empty(); }
};

struct WatchOptions {
  // How long the server may gather news, to send it in fewer messages. With zero each commit is
  // sent as it happens. Longer than the default is the same as the default.
  std::chrono::milliseconds within{200};
  // With a position, the watch first tells of the commits since. From then on it takes whatever it
  // misses from the trail, and says `reread` only if that cannot tell, or in a new history.
  TrailPosition after{};
};

// Tells of commits to some objects and files. No writer waits for it. Each commit after it began
// is either listed or followed by `reread`, and a view that begins after next() returns sees all
// that next() told of. So watch first and read afterwards.
//
// Ownership  Move-only. It ends when destroyed, and keeps the connection open until then.
// Threads    One at a time.
// Failures   While the server is out of reach there is no news. Afterwards there is `reread`,
//            unless it began at a position, or the server is sure that nothing was missed. A call
//            after a move throws Misuse.
class Watch {
 public:
  Watch(Watch&& other) noexcept;
  Watch& operator=(Watch&& other) noexcept;
  ~Watch();

  // Returns as soon as there is news, or with none after `wait`. With no wait it never blocks, so
  // a screen may call it for each frame. Throws Denied, HistoryDiscarded, or LimitExceeded if the
  // server has no room to resume the watch.
  [[nodiscard]] News next(std::chrono::milliseconds wait = {});

  // For poll() and event loops: it is readable while next() has something to do, which is not
  // always news. Only next() clears it, so do not read or close it. It lasts as long as the watch,
  // through reconnections, and is left readable. Throws LimitExceeded if no file can be opened.
  [[nodiscard]] int descriptor();

 private:
  friend class Database;
  friend class client::Watcher;
  explicit Watch(std::unique_ptr<client::Watcher> watcher);

  std::unique_ptr<client::Watcher> watcher_;
};

}  // namespace strake
