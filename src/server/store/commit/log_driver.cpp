#include "store/commit/log_driver.hpp"

#include "store/commit/handover.hpp"

namespace strake {

Time LogDriver::write() {
  if (store_.has_unforced()) {
    const Time now = host_.now();
    const Time due = std::max(pace_.next_force(), store_.handover().next_group(now));
    if (now < due) return due;
    force();
    // The disk should not stand idle for the indexing, nor a lone commit wait for a wake-up.
    if (store_.has_unforced() || is_indexing_) {
      host_.wake_indexer();
    } else {
      index();
    }
  } else if (host_.now() >= cap_at_) {
    store_.cap_log();
    cap_at_ = never;
  }
  return store_.has_unforced() ? pace_.next_force() : cap_at_;
}

void LogDriver::force() {
  const Time began = host_.now();
  store_.force([&](CommitNumber forced) {
    const Time ended = host_.now();
    host_.note_force(ended - began);
    pace_.note(began, ended);
    store_.note_disk(pace_.disk_state());
    host_.await_followers(forced);
    const Time durable = host_.now();
    store_.handover().note_group(forced, durable - began, durable);
  });
  cap_at_ = host_.now() + cap_after;
}

void LogDriver::index() {
  const Latched latched(indexing_);
  is_indexing_ = true;
  if (auto forced = store_.index()) host_.publish(std::move(*forced));
  is_indexing_ = false;
}

void LogDriver::flush() {
  do {
    if (store_.has_unforced()) force();
    index();
  } while (store_.has_unforced());
}

void LogDriver::finish() {
  flush();
  store_.cap_log();
}

}  // namespace strake
