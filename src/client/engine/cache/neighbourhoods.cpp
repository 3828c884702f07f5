#include "engine/cache/neighbourhoods.hpp"

#include <algorithm>

namespace strake::client {
namespace {

constexpr Duration unrest_lasts = std::chrono::seconds(10);
constexpr Duration remembered_for = std::chrono::seconds(60);
constexpr unsigned pages_of_work = 3;
// Whatever share of uses is followed by a loss, under 5% of all then meet one while it is trusted.
constexpr unsigned dependable_uses = 8;

}  // namespace

Neighbourhoods::Record& Neighbourhoods::record_for(PageId page, Time now) {
  if (records_.size() >= sweep_at_) {
    erase_if(records_, [&](const auto& entry) {
      return entry.second.last_change < now - unrest_lasts &&
             entry.second.last_use < now - remembered_for;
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
