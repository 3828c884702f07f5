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
  // A client gives every member the same account and label, though it may call each from another
  // address. Throws Malformed.
  [[nodiscard]] static SentOn with(Bytes hello);
  std::uint32_t hash = 0;
};

// Finds out that clients cannot reach a primary which the members do reach: standbys keep sending
// them on, and they never arrive. Thread-safe.
class StrayClients {
 public:
  StrayClients();

  void on_hello(const Buffer& hello, bool sent_on, Time now);
  // That client is no stray for as long as the result lives. It keeps `seat` as long.
  [[nodiscard]] std::shared_ptr<const void> on_admitted(Bytes hello,
                                                        std::shared_ptr<const void> seat);
  // The Hello of a client that this member has just sent on, if any. It may be a stranger's.
  [[nodiscard]] std::optional<Buffer> take_sample(Time now);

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

  mutable Mutex mutex_;
  std::vector<Time> arrivals_ STRAKE_GUARDED_BY(mutex_);  // The last, for each hash.
  std::vector<std::weak_ptr<void>> connected_ STRAKE_GUARDED_BY(mutex_);
  std::optional<Buffer> sample_ STRAKE_GUARDED_BY(mutex_);
  Time sampled_ STRAKE_GUARDED_BY(mutex_);
  std::deque<Expected> expected_ STRAKE_GUARDED_BY(mutex_);
  // Of the latest spell of clients that did not arrive.
  Time first_missed_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time last_missed_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time found_until_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  Time deserted_until_ STRAKE_GUARDED_BY(mutex_) = Time::min();
};

}  // namespace strake::server
