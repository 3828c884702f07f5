#pragma once
#include <array>
#include <bit>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <utility>

#include "history/events.hpp"

namespace strake::history {

// Random choices that depend on the seed alone.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}
  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    return low + below(high - low + 1);
  }
  bool percent(std::uint64_t chance) { return below(100) < chance; }

  // Each order of magnitude is about as likely as any other.
  std::uint64_t scale(std::uint64_t low, std::uint64_t high) {
    const std::uint64_t bits = between(std::bit_width(low | 1), std::bit_width(high | 1));
    return between(std::max(low, std::uint64_t{1} << bits >> 1),
                   std::min(high, (std::uint64_t{1} << bits) - 1));
  }
  Duration scale(Duration low, Duration high) { return Duration(scale(low.count(), high.count())); }

  const auto& pick(const auto& choices) { return choices[below(std::size(choices))]; }

 private:
  std::mt19937_64 engine_;
};

// The last few things that any thread has mentioned.
template <class T>
class Rumours {
 public:
  void tell(const T& news) {
    const std::scoped_lock lock(mutex_);
    recent_[told_++ % recent_.size()] = news;
  }
  std::optional<T> hear(Dice& dice) {
    const std::scoped_lock lock(mutex_);
    if (told_ == 0) return std::nullopt;
    return recent_[dice.below(std::min(told_, recent_.size()))];
  }

 private:
  std::mutex mutex_;
  std::array<T, 8> recent_{};
  std::size_t told_ = 0;
};

// Things that only one thread has at a time.
template <class T>
class Turns {
 public:
  // Null if another has it. The turn lasts as long as the result.
  [[nodiscard]] std::shared_ptr<void> take(const T& thing) {
    const std::scoped_lock lock(mutex_);
    if (!taken_[thing].expired()) return nullptr;
    auto turn = std::make_shared<bool>();
    taken_[thing] = turn;
    return turn;
  }

 private:
  std::mutex mutex_;
  std::map<T, std::weak_ptr<void>> taken_;
};

// All that any thread has mentioned.
template <class T>
class Facts {
 public:
  void tell(const T& fact) {
    const std::scoped_lock lock(mutex_);
    told_.insert(fact);
  }
  [[nodiscard]] bool contains(const T& fact) {
    const std::scoped_lock lock(mutex_);
    return told_.contains(fact);
  }

 private:
  std::mutex mutex_;
  std::set<T> told_;
};

// For each process and object: the session that had every claim whose check may be left. Nothing if
// one may have been lost.
class PastClaims {
 public:
  using Subject = std::pair<Process, ObjectId>;

  // Call as a claim is taken in `session`. Says whether an earlier one may refuse a save.
  bool note_taking(const Subject& subject, std::uint64_t session) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(sessions_.try_emplace(subject, session).first->second, {}) != session;
  }
  [[nodiscard]] bool may_refuse(const Subject& subject, std::uint64_t session) {
    const std::scoped_lock lock(mutex_);
    const auto found = sessions_.find(subject);
    return found != sessions_.end() && found->second != session;
  }
  // The edit has saved, and is not known to have lost its claim.
  void note_saved(const Subject& subject, std::uint64_t session) {
    const std::scoped_lock lock(mutex_);
    sessions_[subject] = session;
  }

 private:
  std::mutex mutex_;
  std::map<Subject, std::optional<std::uint64_t>> sessions_;
};

// A view's token, and what the view had read by then.
struct SharedView {
  std::string token;
  std::vector<Operation> reads;
};

struct Grave {
  ObjectId id{};
  FileId file{};
};

// Lets workers meddle with each other's transactions and objects before they are committed.
struct Grapevine {
  Rumours<TransactionId> transactions;
  Rumours<ObjectId> objects;
  Rumours<Grave> graves;  // Of committed objects that someone set out to erase.
  Rumours<SharedView> snapshots;
  Turns<std::pair<Process, ObjectId>> edits;
  PastClaims claims;
  Facts<std::string> restored;  // Bytes that someone set out to write a second time.
};

// What a worker needs from the real or simulated world.
struct Surroundings {
  Machine machine = 0;
  Process process = 0;
  std::function<Duration()> now;
  std::function<void(Duration)> sleep;
  std::function<void(Event)> record;  // Must survive a kill of the process once it returns.
  // A simulated process runs on for a while after its death, but nobody may hear from it.
  std::function<bool()> alive = [] { return true; };
};

}  // namespace strake::history
