#include "cluster/follower.hpp"

#include "base/codec.hpp"

namespace strake::cluster {

Follower::Follower(Parts& parts, OpenStore open, Name primary)
    : parts_(parts), open_(open), primary_(std::move(primary)) {}

void Follower::restart() {
  stream_ = parts_.draw_id();
  start_ = shared_ = open_.store.progress().durable;
  lineage_ = open_.store.lineage();
  received_ = taken_ = start_.address;
  whole_.reset();
  inbox_.clear();
}

bool Follower::reaches(LogPoint durable) {
  if (durable.address > durable_.address) durable_ = durable;
  if (open_.store.progress().durable.address >= durable.address) return true;
  open_.driver.note_replicated(durable);
  return open_.store.progress().durable.address >= durable.address;
}

void Follower::on_append(Append append) {
  answered_ = std::max(answered_, append.sent);
  // A group says by itself what was durable before it.
  if (append.groups.empty() || stream_ == 0) reaches(append.durable);
  const bool in_stream = stream_ != 0 && append.stream == stream_;
  if (stream_ == 0 || (in_stream && append.from != received_)) {
    restart();
  } else if (in_stream) {
    whole_ = append.whole;
    for (Buffer& group : append.groups) {
      received_ += group.size();
      inbox_.push_back(std::move(group));
    }
    take_inbox();
  }
  // The end of the force will bring an answer anyway.
  if (append.groups.empty() || !open_.store.has_unforced()) acknowledge();
}

void Follower::on_forced() {
  take_inbox();
  acknowledge();
}

void Follower::retry() {
  if (!inbox_.empty()) on_forced();
}

void Follower::take_inbox() {
  using Result = Acceptance::Result;
  for (; !inbox_.empty(); inbox_.pop_front()) {
    Acceptance acceptance;
    try {
      acceptance = open_.driver.accept(parts_.term, inbox_.front().bytes());
    } catch (const Malformed& error) {
      parts_.host.note(primary_ + " sent bad log: " + error.what());
      return restart();
    }
    trouble_ = Trouble::none;
    switch (acceptance.result) {
      case Result::accepted: break;
      case Result::later: return;
      case Result::disk_full: trouble_ = Trouble::disk_full; return;
      case Result::stale: trouble_ = Trouble::diverged; return;
      case Result::gap: return restart();
    }
    taken_ += inbox_.front().size();
    if (acceptance.shared.address > shared_.address) shared_ = acceptance.shared;
  }
  // Groups that are sent late may be durable though they do not say so.
  if (shared_.address <= durable_.address) reaches(shared_);
}

LogPoint Follower::forced() const {
  const LogPoint forced = open_.store.progress().forced;
  return forced.address < shared_.address ? forced : shared_;
}

void Follower::acknowledge() {
  parts_.host.send(primary_,
                   Ack{parts_.term, answered_, stream_, start_, lineage_, taken_, forced()});
}

}  // namespace strake::cluster
