#include "store/state/account_history.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t first_revision = 0;

// The most that it adds to a whole checkpoint.
std::uint64_t growth_of(const AccountRecord& record) {
  const bool revokes = takes_rights_away(record);
  if (revokes) return sizeof(std::uint64_t);  // The digest of its salt.
  const auto* added = std::get_if<AccountAdded>(&record.change);
  return encoded_size(record) + (added != nullptr ? added->name.size() : 0);  // With its date.
}

void apply_to(std::optional<Accounts>& accounts, const AccountRecord& record) {
  apply_record(accounts ? *accounts : accounts.emplace(), record);
}

}  // namespace

void AccountHistory::fold_into_oldest(const AccountRecord& record, CommitNumber commit) {
  // A new database's first record is in its first checkpoint, and follows no commit.
  if (oldest_ && (oldest_->after != record.after || oldest_->revision <= first_revision))
    oldest_at_commit_ = record.after >= commit ? oldest_ : std::nullopt;
  apply_to(oldest_, record);
}

void AccountHistory::restore(const AccountRecord& record, CommitNumber commit) {
  const MutexLock lock(records_mutex_);
  fold_into_oldest(record, commit);
  apply_to(newest_, record);
  bytes_ += growth_of(record);
}

void AccountHistory::add(const Group& group) {
  bool has_any = false;
  for (const LogRecord& any : group.records) {
    const auto* record = std::get_if<SharedAccountRecord>(&any);
    if (record == nullptr) continue;
    const MutexLock lock(records_mutex_);
    entries_.push_back({group.begin.address, *record});
    apply_to(newest_, **record);
    bytes_ += growth_of(**record);
    has_any = true;
  }
  const MutexLock lock(mutex_);
  if (!free_log_) free_log_ = {group.begin.address};
  free_log_->end = group.end;
  if (has_any) free_log_->begin = group.end.address;
}

void AccountHistory::forget_before(std::uint64_t address, CommitNumber commit) {
  for (;;) {
    const MutexLock lock(records_mutex_);
    if (count_before(address) == 0 || count_through(commit) == 0) return;
    const bool is_first = !oldest_;
    fold_into_oldest(*entries_.front().record, commit);
    if (is_first) oldest_at_commit_ = oldest_;
    entries_.pop_front();
  }
}

std::size_t AccountHistory::count_before(std::uint64_t address) const {
  return std::ranges::lower_bound(entries_, address, {}, &Entry::address) - entries_.begin();
}

std::size_t AccountHistory::count_through(CommitNumber commit) const {
  const auto after = [](const Entry& entry) { return (*entry.record).after; };
  return std::ranges::upper_bound(entries_, commit, {}, after) - entries_.begin();
}

std::optional<Accounts> AccountHistory::fold(std::size_t count) const {
  if (count >= entries_.size()) return newest_;
  std::optional<Accounts> accounts = oldest_;
  for (std::size_t i = 0; i < count; ++i) apply_to(accounts, *entries_[i].record);
  return accounts;
}

std::optional<Accounts> AccountHistory::at(CommitNumber commit) const {
  const MutexLock lock(records_mutex_);
  return fold(std::max<std::size_t>(count_through(commit), oldest_ ? 0 : 1));
}

std::optional<Accounts> AccountHistory::fold_before(CommitNumber commit) const {
  if (oldest_ && oldest_->after >= commit && oldest_->revision > first_revision)
    return oldest_at_commit_;
  return fold(std::max<std::size_t>(commit > 0 ? count_through(commit - 1) : 0, oldest_ ? 0 : 1));
}

std::optional<Accounts> AccountHistory::made_under(CommitNumber commit) const {
  const MutexLock lock(records_mutex_);
  return fold_before(commit);
}

std::optional<Accounts> AccountHistory::before(std::uint64_t address) const {
  const MutexLock lock(records_mutex_);
  return fold(count_before(address));
}

AccountFreeLog AccountHistory::free_log() const {
  const MutexLock lock(mutex_);
  return free_log_.value_or(AccountFreeLog{});
}

std::vector<SharedAccountRecord> AccountHistory::between(std::uint64_t begin,
                                                         std::uint64_t end) const {
  std::vector<SharedAccountRecord> records;
  const MutexLock lock(records_mutex_);
  for (std::size_t i = count_before(begin), last = count_before(end); i < last; ++i) {
    records.push_back(entries_[i].record);
  }
  return records;
}

std::vector<SharedAccountRecord> AccountHistory::whole_before(std::uint64_t address,
                                                              CommitNumber commit) {
  const auto accounts = before(address);
  if (!accounts) return {};
  const SharedAccountRecord whole(as_record(*accounts));
  std::uint64_t bytes = growth_of(*whole);
  const MutexLock lock(records_mutex_);
  for (const Entry& entry : entries_)
    bytes += entry.address < address ? 0 : growth_of(*entry.record);
  bytes_ = bytes;
  const auto earlier = accounts->after >= commit ? fold_before(accounts->after) : std::nullopt;
  if (!earlier || earlier->revision == accounts->revision) return {whole};
  bytes_ = std::max(bytes, (bytes + growth_of(as_record(*earlier))) / 2 + 1);
  return {SharedAccountRecord(as_record(*earlier)), whole};
}

}  // namespace strake::storage
