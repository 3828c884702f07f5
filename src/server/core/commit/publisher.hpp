#pragma once
#include "core/allocation/occupancy.hpp"
#include "core/commit/notifier.hpp"
#include "core/sessions/history_signer.hpp"
#include "core/watches/watch_table.hpp"

namespace strake::core {

// Makes durable commits known: first to the caches and watches that they concern, then to all (N1).
class Publisher {
 public:
  Publisher(const Settings& settings, Store& store, coherence::VisibleState& visible,
            coherence::CopyTable& copies, WatchTable& watches, Occupancy& occupancy)
      : visible_(visible),
        notifier_(copies, settings.steps_per_turn),
        watches_(watches),
        occupancy_(occupancy),
        history_signer_(settings, store) {
    settings.on_standby ? show(store.newest()) : advance(store.newest());
  }

  // The notifier has told the caches.
  void post(const PageRedo& redo, CommitNumber commit, AuthorLabel& author_label, Time now) {
    watches_.publish(redo, commit, author_label, now);
    occupancy_.on_commit(redo);
  }

  // Every page of every commit in `state` has been posted.
  void advance(Snapshot state) {
    witness_ = history_signer_.attest(state.commit());
    visible_.advance(std::move(state), {witness_.commit, witness_.signature});
  }

  // A standby shows its states outside the core, from one thread at a time. The core then catches
  // up with them before it answers anybody.
  void show(Snapshot state) const {
    const protocol::Witness witness = history_signer_.attest(state.commit());
    visible_.show(std::move(state), {witness.commit, witness.signature});
  }
  void catch_up() { witness_ = history_signer_.attest(visible_.heading().commit); }

  // So that a writer's acknowledgement carries the news of its own commit.
  void send_news(SessionId writer) { watches_.send_news(writer); }

  // Of the visible state.
  [[nodiscard]] const protocol::Witness& witness() const { return witness_; }
  [[nodiscard]] std::optional<Currency> judge(const protocol::Hello& hello) const {
    return history_signer_.judge(hello, witness_.commit);
  }
  [[nodiscard]] Notifier& notifier() { return notifier_; }
  [[nodiscard]] const Notifier& notifier() const { return notifier_; }

 private:
  coherence::VisibleState& visible_;
  Notifier notifier_;
  WatchTable& watches_;
  Occupancy& occupancy_;
  HistorySigner history_signer_;
  protocol::Witness witness_;
};

}  // namespace strake::core
