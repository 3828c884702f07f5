#pragma once
#include "cluster/follower.hpp"

namespace strake::cluster {

// Decides when a standby serves readers, and puts their service's questions to the primary.
//
// 1. It opens only for a reader, on a healthy standby that is trusted, is in sync and has applied
//    the record that opened the term.
// 2. It closes with that term. It also closes if it cannot keep up with the primary's answers, or
//    gets none, so that readers go elsewhere.
// 3. One question is under way at a time, and only the answer to that counts.
// 4. The member leads only once the service has gone.
class ReaderGate {
 public:
  explicit ReaderGate(Parts& parts) : parts_(parts) {}

  // A reader's Hello or message has arrived, and waits.
  void on_reader(Time now);
  // Says whether it counts.
  bool on_answer(const StateShown& answer, Time now);
  void on_readers_gone() { stage_ = Stage::closed; }
  void heartbeat(Time now);
  // `follower` is null unless the member is a standby that is trusted and healthy.
  void advance(const Follower* follower, Time now);

  [[nodiscard]] bool is_open() const { return stage_ == Stage::open; }
  [[nodiscard]] bool is_closed() const { return stage_ == Stage::closed; }

 private:
  enum class Stage : std::uint8_t { closed, open, closing };
  // Log that an answer has named, and that has yet to be applied.
  struct Arrears {
    std::uint64_t log_end = 0;
    Time since;
  };

  void ask(Time now);
  [[nodiscard]] const char* reason_to_close(const Follower* follower, Time now) const;

  Parts& parts_;
  Stage stage_ = Stage::closed;
  Term term_;
  Name primary_;
  Time last_reader_ = Time::min();
  std::optional<Time> asked_;  // The question that is under way.
  std::optional<Arrears> arrears_;
};

}  // namespace strake::cluster
