#include "engine/cache/neighbourhoods.hpp"

#include <algorithm>

namespace strake::client {
namespace {

constexpr Duration unrest_lasts = std::chrono::seconds(10);
constexpr Duration remembered_for = std::chrono::seconds(60);
constexpr unsigned pages_of_work = 3;
// Whatever share of uses is followed by a loss, under 5% of all then meet one while it is trusted.
constexpr unsigned dependable_uses = 8;
// Each score rises by one and falls by `setback`, so it stays high only if under a fifth go
// against.
constexpr int setback = 4;
constexpr int highest_score = 16;
constexpr int sameness_to_settle = 4;

int scored(int score, bool rises, int lowest) {
  return std::clamp(score + (rises ? 1 : -setback), lowest, highest_score);
}

}  // namespace

Neighbourhoods::Record& Neighbourhoods::record_for(PageId page, Time now) {
  if (records_.size() >= sweep_at_) {
    erase_if(records_, [&](const auto& entry) {
      return entry.second.last_change < now - unrest_lasts &&
             std::max(entry.second.last_use, entry.second.last_read) < now - remembered_for;
    });
    sweep_at_ = 2 * records_.size() + 64;
  }
  return records_[page / pages];
}

void Neighbourhoods::on_change(const protocol::Change& change, Time now) {
  Record& record = record_for(change.page, now);
  if (std::exchange(record.commit, change.commit) != change.commit) {
    record.change_before = std::exchange(record.last_change, now);
    record.pages_changed = 0;
  }
  ++record.pages_changed;
}

void Neighbourhoods::on_use(PageId page, Time began) {
  Record& record = record_for(page, began);
  if (began <= record.last_use) return;
  record.last_use = began;
  record.uses_since_loss = std::min(record.uses_since_loss + 1, dependable_uses);
}

void Neighbourhoods::on_reread(PageId page, protocol::Key reader, bool more, Time now) {
  Record& record = record_for(page, now);
  if (std::exchange(record.last_readers.at(more ? 1 : 0), reader) == reader) return;
  record.last_read = std::max(record.last_read, now);
  record.sameness = scored(record.sameness, !more, -highest_score);
  if (record.sameness < 0) record.interleaved = false;
}

bool Neighbourhoods::on_notice(PageId page, bool stray, Time now) {
  Record& record = record_for(page, now);
  record.strays = scored(record.strays, stray, 0);
  if (record.interleaved || record.strays < highest_score || record.sameness < sameness_to_settle) {
    return false;
  }
  take_for_interleaved(page, now);
  return true;
}

void Neighbourhoods::take_for_interleaved(PageId page, Time now) {
  Record& record = record_for(page, now);
  record.last_read = std::max(record.last_read, now);
  // The changes so far say nothing of what narrow copies will hear.
  if (!std::exchange(record.interleaved, true))
    record.last_change = record.change_before = Time::min();
}

bool Neighbourhoods::is_settled(PageId page) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->sameness >= sameness_to_settle;
}

bool Neighbourhoods::is_explored(PageId page) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->sameness < 0;
}

bool Neighbourhoods::is_interleaved(PageId page) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->interleaved;
}

bool Neighbourhoods::is_restless(PageId page, Time now) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->change_before >= now - unrest_lasts;
}

bool Neighbourhoods::is_worked_on(PageId page, Time now) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->last_change >= now - unrest_lasts &&
         record->pages_changed >= pages_of_work;
}

bool Neighbourhoods::is_dependable(PageId page) const {
  const Record* record = find_in(records_, page / pages);
  return record != nullptr && record->uses_since_loss == dependable_uses;
}

}  // namespace strake::client
