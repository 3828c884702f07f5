#include "store/recovery/stored_accounts.hpp"

#include "store/log/reader.hpp"
#include "store/recovery/ownership.hpp"
#include "store/state/journal.hpp"

namespace strake {

using namespace storage;

namespace {

constexpr int most_tries = 10;

Root root_with_end(Disk& disk) {
  Root root = read_root(disk);
  root.log_end = std::max(root.log_end, marked_log_end(disk, root.parts_marked));
  return root;
}

std::vector<SharedAccountRecord> logged_records(Disk& disk, const Root& root) {
  const Segments segments(disk, root.identity, root.replay.resume.address);
  std::vector<SharedAccountRecord> records;
  LogPoint point = root.replay.resume;
  const auto read_until = [&](std::uint64_t address, LogReader&& reader) {
    reader.expect_loose_end(root.member);
    while (point.address < address) {
      const auto group = reader.next();
      if (!group) break;
      point = group->end;
      for (const LogRecord& any : group->records) {
        if (const auto* record = std::get_if<SharedAccountRecord>(&any)) records.push_back(*record);
      }
    }
    return point.address >= address;
  };
  const auto quick_reader = [&] {
    return LogReader(segments, root.identity, point, segments.end());
  };
  // Only a reader that takes the log to be idle can mend a block, and it looks through all the
  // rest.
  const auto require = [&](std::uint64_t address) {
    if (read_until(address, quick_reader())) return;
    if (read_until(address, LogReader(segments, root.identity, point))) return;
    segments.report_damage(point.address, "the log ends here, and is known to have gone further");
  };
  require(root.account_free.begin);
  if (root.account_free.end.address > point.address) point = root.account_free.end;
  require(root.log_end);
  read_until(segments.writable_end(), quick_reader());
  return records;
}

std::optional<Accounts> read_accounts(Disk& disk, const Root& root) {
  const auto logged = logged_records(disk, root);  // First, as the log is reused soonest.
  std::optional<Accounts> accounts;
  const auto take = [&](const std::vector<SharedAccountRecord>& records) {
    if (!accounts && !records.empty()) accounts.emplace();
    for (const SharedAccountRecord& record : records) apply_record(*accounts, *record);
  };
  read_journal(disk, root, [&](const JournalEntry& entry) {
    if (const auto* records = std::get_if<std::vector<SharedAccountRecord>>(&entry)) take(*records);
  });
  take(logged);
  return accounts;
}

}  // namespace

std::optional<Accounts> stored_accounts(Disk& disk) {
  if (predates_logged_accounts(disk)) return std::nullopt;
  for (int tries = 1;; ++tries) {
    const Root root = root_with_end(disk);
    try {
      return read_accounts(disk, root);
    } catch (const Error&) {
      // Whoever has the store open may have reused or renamed what the root named.
      const Root now = root_with_end(disk);
      const bool same = now.checkpoints == root.checkpoints && now.log_end == root.log_end;
      if (same || tries == most_tries) throw;
    }
  }
}

}  // namespace strake
