#pragma once
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/time.hpp"

namespace strake::core {

// Gives large commits room in memory before they send their redo. Each gets all that it needs or
// waits, so those that have room can always finish.
//
// 1. Accounts take turns. Within one, a commit passes larger ones that came at about the same time,
//    and those that a session has piled up. Nobody is passed for ever.
// 2. While another waits, a commit must send at `slowest_pace`, give or take `grace`, or be ousted.
class UploadQueue {
 public:
  using Id = std::uint64_t;

  static constexpr Duration grace = std::chrono::seconds(2);
  static constexpr std::size_t slowest_pace = std::size_t{512} << 10;  // Bytes a second.

  struct Request {
    std::string account;
    std::uint64_t session = 0;
    std::size_t bytes = 0;
  };

  struct Decision {
    enum class Kind : std::uint8_t { grant, oust };
    Kind kind = Kind::grant;
    Id id = 0;
    bool operator==(const Decision&) const = default;
  };

  explicit UploadQueue(std::size_t size) : size_(size) {}

  // The request must not be larger than the whole.
  void add(Id id, Request request);
  // These three ignore an id that is not here.
  void on_received(Id id, std::size_t bytes, Time now);
  void on_complete(Id id);
  void remove(Id id);

  // Call it until it has nothing to say. A commit that it ousts has been removed.
  [[nodiscard]] std::optional<Decision> decide(Time now);
  // When decide() may next have something to say, if nothing else happens.
  [[nodiscard]] Time next_timer() const { return next_timer_; }
  [[nodiscard]] std::size_t granted_to(Id id) const;

 private:
  struct Entry {
    Request request;
    std::uint64_t rank = 0;  // Within its account, the lowest goes first.
    Time deadline = never;   // For its next part.
  };
  using Entries = std::map<Id, Entry>;

  // The account's next request, or the end.
  [[nodiscard]] Entries::iterator next_of(const std::string& account);
  [[nodiscard]] std::optional<Decision> oust_laggard(Time now);

  const std::size_t size_;
  std::size_t used_ = 0;
  std::uint64_t ever_granted_ = 0;  // Bytes.
  Entries waiting_;
  Entries granted_;
  std::deque<std::string> turns_;  // Once each, all accounts that may have a request waiting.
  Time next_timer_ = never;
};

}  // namespace strake::core
