#pragma once
#include "base/check.hpp"
#include "base/latch.hpp"
#include "protocol/handshake.hpp"
#include "store/store.hpp"

// What keeps clients' caches right, and so is shared by the core and by every thread that serves a
// fetch. Latches are taken in this order: the core, a session, a holder, a shard of the copy table,
// a mailbox, the visible state.
namespace strake::coherence {

// The newest state that clients may see (S1). Thread-safe.
class VisibleState {
 public:
  struct Heading {
    CommitNumber commit = 0;
    protocol::Attestation attested;
  };

  // N1: post a commit's notices first. From one thread at a time.
  void advance(Snapshot state, protocol::Attestation attested) {
    check(!state.expired(), "the visible state never expires");
    show(state, attested);
    state.make_current();  // Only now may the former expire.
  }

  // For a standby, whose store has moved on by itself. So this state may expire like any view's.
  void show(Snapshot state, protocol::Attestation attested) {
    const Latched latched(latch_);
    std::swap(state_, state);  // The former is dropped outside the latch.
    attested_ = attested;
  }

  [[nodiscard]] Snapshot pin() const {
    const Latched latched(latch_);
    return state_;
  }

  [[nodiscard]] Heading heading() const {
    const Latched latched(latch_);
    return {state_.commit(), attested_};
  }

 private:
  alignas(64) mutable Latch latch_;
  Snapshot state_ STRAKE_GUARDED_BY(latch_);
  protocol::Attestation attested_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::coherence
