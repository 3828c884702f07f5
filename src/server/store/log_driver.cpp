#include "store/log_driver.hpp"

namespace strake {

Time LogDriver::write() {
  if (!store_.has_unforced()) return never;
  const Time began = host_.now();
  if (began < pace_.next_force()) return pace_.next_force();

  host_.force_begins();
  store_.force([this](const Buffer& group) { host_.send(group); });
  host_.force_ends();
  pace_.note(began, host_.now());
  store_.note_disk(pace_.disk_state());

  // The disk should not stand idle for the indexing, nor a lone commit wait for a wake-up.
  if (store_.has_unforced()) {
    host_.wake_indexer();
  } else {
    index();
  }
  return store_.has_unforced() ? pace_.next_force() : never;
}

void LogDriver::index() {
  const Latched held(indexing_);
  if (auto forced = store_.index()) host_.publish(std::move(*forced));
}

bool LogDriver::maintain() {
  if (!recording_.exchange(true)) {
    record_end_if_due(host_.now());
    recording_ = false;
  }
  return store_.maintain();
}

void LogDriver::record_end_if_due(Time now) {
  const std::uint64_t end = store_.progress().durable.address;
  if (std::exchange(seen_end_, end) != end) seen_at_ = now;
  const bool due = end > recorded_end_ && (now - seen_at_ >= quiet_before_record ||
                                           now - recorded_at_ >= longest_unrecorded);
  if (!due) return;
  recorded_at_ = now;
  store_.record_log_end();
  recorded_end_ = end;
}

void LogDriver::finish() {
  index();
  while (store_.record_log_end()) {
  }
}

Acceptance LogDriver::accept(std::uint64_t term, Bytes groups) {
  const Acceptance acceptance = store_.accept(term, groups);
  host_.wake_writer();  // Its indexing also takes up what the groups say is durable.
  return acceptance;
}

void LogDriver::note_replicated(LogPoint point) {
  store_.note_replicated(point);
  host_.wake_indexer();
}

Admission LogDriver::begin_epoch(std::uint64_t epoch, std::uint64_t term) {
  const Admission admission = store_.begin_epoch(epoch, term);
  host_.wake_writer();
  return admission;
}

Admission LogDriver::append_accounts(AccountsRecord accounts) {
  const Admission admission = store_.append_accounts(std::move(accounts));
  host_.wake_writer();
  return admission;
}

}  // namespace strake
