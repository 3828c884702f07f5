#include "archive/passed_files.hpp"

namespace strake {
namespace {

// A read that fails may hold up the whole disk, and a bad sector may last for good.
constexpr int rest_per_reading = 50;

}  // namespace

PassedFiles PassedFiles::in(const Directory& folder, std::uint64_t history) {
  PassedFiles passed;
  const std::vector<CommitNumber> files = archived_files(folder);
  for (std::size_t i = 1; i < files.size(); ++i) {
    try {
      const auto next = header_of(folder, history, files[i]);
      if (!next || !next->previous || next->previous->was_read()) continue;
      const Readable readable = last_readable(folder, history, std::span(files).first(i));
      passed.complete &= !readable.refused;
      if (readable.last) passed.files.push_back({readable, next->after.number});
    } catch (const Error&) {
      passed.complete = false;
    }
  }
  return passed;
}

void PassedFileWatch::look(const Directory& folder, std::uint64_t history,
                           std::span<const Epoch> epochs, AccountsMark own, Duration patience) {
  if (!reading_.valid() && wanted_ && LeaseClock::now() >= due_) {
    wanted_ = false;
    reading_ = std::async(policy_, [folder, history] {
      const Time began = LeaseClock::now();
      Reading reading;
      try {
        reading.passed = PassedFiles::in(folder, history);
      } catch (const std::runtime_error&) {
        reading.passed.complete = false;
      }
      const Time now = LeaseClock::now();
      if (!reading.passed.complete) reading.retry = now + (now - began) * rest_per_reading;
      return reading;
    });
  }
  if (!reading_.valid() || reading_.wait_for(patience) == std::future_status::timeout) return;
  const auto [passed, retry] = reading_.get();
  wanted_ |= !passed.complete;
  if (policy_ == std::launch::async) due_ = retry;
  for (const auto& [readable, next_start] : passed.files) {
    const CommitId last = *readable.last;
    // Format 1 names no epoch, but the writer's database had all such commits, unless it was old.
    if (last.epoch == 0 && last.number > next_start) throw ForeignArchive(folder, last.number);
    require_own_commit(folder, last, epochs);
    require_own_change(folder, readable.accounts, own);
  }
}

}  // namespace strake
