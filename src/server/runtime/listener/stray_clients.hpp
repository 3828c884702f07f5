#pragma once
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "base/mutex.hpp"
#include "base/time.hpp"

namespace strake::server {

// From a standby: it has just sent a client on to the primary.
struct SentOn {
  // `from` is HOST:PORT. Throws Malformed.
  [[nodiscard]] static SentOn with(Bytes hello, std::string_view from);
  std::uint32_t caller = 0;  // A hash of its account, label and host.
  std::uint32_t hello = 0;  // Of all that it said, since it may call each member from another host.
};

// Finds out that clients cannot reach a primary which the members do reach: standbys keep sending
// them on, and they never arrive. Thread-safe.
class StrayClients {
 public:
  struct Sample {
    Buffer hello;
    SentOn client;
  };

  StrayClients();

  void on_hello(const Buffer& hello, std::string_view from, bool sent_on, Time now);
  // That client is no stray for as long as the result lives. It keeps `seat` as long.
  [[nodiscard]] std::shared_ptr<const void> on_admitted(Bytes hello, std::string_view from,
                                                        std::shared_ptr<const void> seat);
  // A client that this member has just sent on, if any. It may be a stranger.
  [[nodiscard]] std::optional<Sample> take_sample(Time now);

  void expect(SentOn client, Time now);
  // Call it often.
  void judge(bool serving, bool has_clients, Time now);
  // Whether clients that were sent here keep failing to arrive.
  [[nodiscard]] bool found(Time now) const;
  // Whether that was lately so while it had no other clients, and none has come since.
  [[nodiscard]] bool nobody_arrives(Time now) const;

 private:
  struct Expected {
    SentOn client;
    Time since;
  };
  // Many clients may say the same, so one that arrives accounts for only a few that were sent on.
  struct Excuses {
    Time last = Time::min();
    unsigned left = 0;
  };

  [[nodiscard]] bool account_for(const Expected& expected) STRAKE_REQUIRES(mutex_);

  mutable Mutex mutex_;
  std::vector<Time> arrivals_ STRAKE_GUARDED_BY(mutex_);  // The last, for each caller.
  std::vector<std::weak_ptr<void>> connected_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Excuses> excuses_ STRAKE_GUARDED_BY(mutex_);  // For each Hello.
  std::optional<Sample> sample_ STRAKE_GUARDED_BY(mutex_);
  Time sampled_ STRAKE_GUARDED_BY(mutex_);
  std::deque<Expected> expected_ STRAKE_GUARDED_BY(mutex_);
  // Of the latest spell of clients that did not arrive.
  Time first_missed_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time last_missed_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time found_until_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time deserted_until_ STRAKE_GUARDED_BY(mutex_) = Time::min();
};

}  // namespace strake::server
