#include "core/locks/contested_objects.hpp"

#include <algorithm>

#include "base/probe.hpp"

namespace strake::core {
namespace {

// One loss may be chance.
constexpr int enough_losses = 2;
// A mere reader's turn has it wait for the whole queue, so a wrong guess weighs more than a right
// one.
constexpr int wrong_guess_cost = 2;
constexpr int most_credit = 14;
constexpr std::size_t most_writers = 4096;

// Calls `each(Serial, record)` for those of the page's `serials` that have a record.
template <class Records, class Each>
void for_each_record(Records& records, PageId page, const ObjectSet& serials, Each each) {
  for (auto next = records.lower_bound(object_id(page, 0));
       next != records.end() && page_of(next->first) == page; ++next) {
    if (serials.contains(serial_of(next->first))) each(serial_of(next->first), next->second);
  }
}

}  // namespace

// Those that have left are forgotten with all the rest, who soon show themselves again.
void ContestedObjects::Record::add_writer(SessionId session) {
  if (writers.size() == most_writers && !writers.contains(session)) writers.clear();
  writers.insert(session);
}

void ContestedObjects::note_loss(SessionId session, ObjectId id, Time now) {
  if (objects_.size() >= capacity_ && !objects_.contains(id)) return;
  Record& record = objects_[id];
  pages_.insert(page_of(id));
  if (record.until <= now) record = {};
  record.losses = std::min(record.losses + 1, enough_losses);
  record.until = now + memory;
  record.add_writer(session);
}

ObjectSet ContestedObjects::among(PageId page, const ObjectSet& objects) const {
  ObjectSet known;
  for_each_record(objects_, page, objects,
                  [&](Serial serial, const Record& /*record*/) { known.add(serial); });
  return known;
}

ObjectSet ContestedObjects::turns_for(SessionId session, PageId page, const ObjectSet& objects,
                                      bool is_rerun, Time now) const {
  ObjectSet turns;
  for_each_record(objects_, page, objects, [&](Serial serial, const Record& record) {
    if (record.losses >= enough_losses && now < record.until && (is_rerun || record.credit >= 0) &&
        record.writers.contains(session)) {
      turns.add(serial);
    }
  });
  return turns;
}

void ContestedObjects::note_writes(SessionId session, PageId page, const ObjectSet& objects,
                                   bool is_rerun, Time now) {
  for_each_record(objects_, page, objects, [&](Serial /*serial*/, Record& record) {
    if (!is_rerun && record.writers.contains(session))
      record.credit = std::min(record.credit + 1, most_credit);
    record.add_writer(session);
    if (record.losses < enough_losses || record.until <= now) return;
    if (std::exchange(record.last_writer, session) != session) record.until = now + memory;
  });
}

void ContestedObjects::note_mere_read(SessionId session, ObjectId object) {
  const auto found = objects_.find(object);
  if (found == objects_.end()) return;
  Record& record = found->second;
  if (record.writers.erase(session) == 0) return;
  probe<"contested object merely read">();
  record.credit = std::max(record.credit - wrong_guess_cost, -most_credit);
}

void ContestedObjects::forget_calm(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + memory / 4;
  std::erase_if(objects_, [&](const auto& entry) { return entry.second.until <= now; });
  pages_.clear();
  for (const auto& [id, record] : objects_) pages_.insert(page_of(id));
}

}  // namespace strake::core
