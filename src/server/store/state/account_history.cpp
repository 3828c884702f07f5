#include "store/state/account_history.hpp"

namespace strake::storage {
namespace {

// The most that it adds to a whole checkpoint.
std::uint64_t growth_of(const AccountRecord& record) {
  const bool revokes = takes_rights_away(record);
  return revokes ? sizeof(std::uint64_t) : encoded_size(record);  // The digest of its salt.
}

}  // namespace

void AccountHistory::restore(const AccountRecord& record) {
  if (!restored_) restored_.emplace();
  apply_record(*restored_, record);
  bytes_ += growth_of(record);
}

void AccountHistory::add(const Group& group) {
  const MutexLock lock(mutex_);
  if (!free_log_) free_log_ = {group.begin.address};
  free_log_->end = group.end;
  for (const LogRecord& any : group.records) {
    const auto* record = std::get_if<SharedAccountRecord>(&any);
    if (record == nullptr) continue;
    entries_.push_back({group.begin.address, *record});
    bytes_ += growth_of(**record);
    free_log_->begin = group.end.address;
  }
}

template <class Wanted>
std::optional<Accounts> AccountHistory::fold(Wanted wanted) const {
  MutexLock lock(mutex_);
  const std::vector<Entry> entries = entries_;
  lock.unlock();  // Commits would wait for it.
  std::optional<Accounts> accounts = restored_;
  for (const Entry& entry : entries) {
    if (!wanted(entry, accounts.has_value())) break;
    if (!accounts) accounts.emplace();
    apply_record(*accounts, *entry.record);
  }
  return accounts;
}

std::optional<Accounts> AccountHistory::at(CommitNumber commit) const {
  return fold([&](const Entry& entry, bool has_any) {
    return !has_any || (*entry.record).after <= commit;
  });
}

std::optional<Accounts> AccountHistory::before(std::uint64_t address) const {
  return fold([&](const Entry& entry, bool /*has_any*/) { return entry.address < address; });
}

AccountFreeLog AccountHistory::free_log() const {
  const MutexLock lock(mutex_);
  return free_log_.value_or(AccountFreeLog{});
}

std::vector<SharedAccountRecord> AccountHistory::between(std::uint64_t begin,
                                                         std::uint64_t end) const {
  std::vector<SharedAccountRecord> records;
  const MutexLock lock(mutex_);
  for (auto entry = std::ranges::lower_bound(entries_, begin, {}, &Entry::address);
       entry != entries_.end() && entry->address < end; ++entry) {
    records.push_back(entry->record);
  }
  return records;
}

std::vector<SharedAccountRecord> AccountHistory::whole_before(std::uint64_t address) {
  const auto accounts = before(address);
  if (!accounts) return {};
  const SharedAccountRecord whole(as_record(*accounts));
  std::uint64_t bytes = growth_of(*whole);
  const MutexLock lock(mutex_);
  for (const Entry& entry : entries_)
    bytes += entry.address < address ? 0 : growth_of(*entry.record);
  bytes_ = bytes;
  return {whole};
}

}  // namespace strake::storage
