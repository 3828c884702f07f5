#include "cluster/reader_gate.hpp"

namespace strake::cluster {
namespace {

// This outlasts the pause in which a primary drops the other standby.
constexpr Duration readers_patience = 2s;
// A session that is idle still asks about once a second.
constexpr Duration idle_service_lasts = 10s;
// A Hello that waits is announced more often than this.
constexpr Duration hello_counts_for = 500ms;

}  // namespace

void ReaderGate::ask(Time now) {
  asked_ = asked_.value_or(now);
  parts_.host.send(primary_, StateWanted{term_, *asked_});
}

// If the answer that is under way comes too soon for this reader, the service calls again.
void ReaderGate::on_reader(Time now) {
  last_reader_ = now;
  if (is_open() && !asked_) ask(now);
}

// So the service keeps old states only briefly, and a question that was lost is repeated.
void ReaderGate::heartbeat(Time now) {
  if (is_open()) ask(now);
}

bool ReaderGate::on_answer(const StateShown& answer, Time now) {
  if (!is_open() || answer.term != term_ || answer.asked != asked_) return false;
  asked_.reset();
  if (!arrears_) arrears_ = {answer.applied.address, now};
  parts_.host.confirm({answer.asked, answer.commit, answer.applied.address});
  return true;
}

const char* ReaderGate::reason_to_close(const Follower* follower, Time now) const {
  if (parts_.term != term_) return "the term has ended";
  if (follower == nullptr) return "it is not a healthy standby";
  if (asked_ && now >= *asked_ + readers_patience) return "the primary does not answer";
  if (arrears_ && now >= arrears_->since + readers_patience) return "it has fallen behind";
  return now >= last_reader_ + idle_service_lasts ? "there are none" : nullptr;
}

void ReaderGate::advance(const Follower* follower, Time now) {
  if (is_open()) {
    if (arrears_ && follower != nullptr && follower->has_applied(arrears_->log_end))
      arrears_.reset();
    const char* const reason = reason_to_close(follower, now);
    if (reason == nullptr) return;
    parts_.host.note(std::string("no longer serving readers: ") + reason);
    stage_ = Stage::closing;
    parts_.host.dismiss_readers();
  } else if (is_closed() && now < last_reader_ + hello_counts_for && follower != nullptr &&
             parts_.in_sync(parts_.name()) && follower->has_applied_opening() &&
             !parts_.others(now, &Report::serving).empty()) {
    parts_.host.note("now serving readers");
    stage_ = Stage::open;
    term_ = parts_.term;
    primary_ = follower->primary();
    asked_.reset();
    arrears_.reset();
    parts_.host.admit_readers();
  }
}

}  // namespace strake::cluster
