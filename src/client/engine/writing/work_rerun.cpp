// What a Work leaves to its next attempt, and how that uses it.
#include "base/probe.hpp"
#include "engine/writing/work.hpp"

namespace strake::client {
namespace {

// A reservation is held for all of an attempt. One that works for longer than this would keep
// others from objects that it needs only at its end.
constexpr Duration longest_reserving_work = std::chrono::milliseconds(30);
// And one that holds it for this long, round trips included, might be overruled in every run.
constexpr Duration longest_reservation = std::chrono::milliseconds(400);

}  // namespace

// It goes with the message that introduces the attempt, so no message has more than one.
void Work::take_reservation() {
  to_reserve_ = false;
  Lock lock = participant_.lock();
  participant_.raise_failure();
  Footprint& footprint = participant_.footprint();
  if (footprint.known || footprint.has_enclosed) return;
  probe<"rerun reserved what it had used">();
  footprint.begin.reserved = reservation_;
  reader_.refresh(lock, reservation_);
  reserved_at_ = client_.now();
}

std::optional<ObjectId> Work::lost_write() {
  if (is_view()) return std::nullopt;
  const Lock lock = participant_.lock();
  const Footprint& footprint = participant_.footprint();
  if (!footprint.failure) return std::nullopt;
  const ObjectId lost = footprint.failure->object;
  // Updates that write into what they have scanned meet over another object each time.
  const Footprint::Hold* hold = find_in(footprint.holds, page_of(lost));
  const bool in_whole_leaf = hold != nullptr && hold->locked.is_all();
  if (in_whole_leaf && footprint.scanned_tree != ObjectId{}) return footprint.scanned_tree;
  if (lost == ObjectId{} && footprint.scanned_file != ObjectId{}) return footprint.scanned_file;
  return writes_.find(lost) != nullptr ? std::optional(lost) : std::nullopt;
}

Reservation Work::next_reservation() noexcept try {
  if (is_view() || !participant_.failure_raised()) return {};
  const Lock lock = participant_.lock();
  const Footprint& footprint = participant_.footprint();
  const Waits& waits = participant_.waits();
  const Time done = client_.now() - waits.committing;
  if (!footprint.failure || footprint.failure->cause != protocol::Cause::conflict ||
      footprint.has_enclosed || done - footprint.began - waits.reading > longest_reserving_work ||
      done - reserved_at_.value_or(done) > longest_reservation) {
    return {};
  }
  // One that lost halfway has yet to show what it would have written.
  if (ran_to_end_) reservation_.clear();
  return reservation_for(footprint, rewritten_, reservation_);
} catch (const std::exception&) {
  return {};  // It only spares reruns, so a lack of memory is no reason to fail.
}

}  // namespace strake::client
