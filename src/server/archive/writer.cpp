#include "archive/writer.hpp"

#include <ranges>

#include <spdlog/spdlog.h>
#include <strake/text.hpp>

#include "archive/fence.hpp"
#include "base/check.hpp"

namespace strake {
namespace {

std::uint64_t checksum_of(const WholeCommit& commit) {
  return storage::checksum(encode(commit).bytes(), 0);
}

const LogExcerpt::Entry& entry_of(CommitNumber commit, const LogExcerpt& excerpt) {
  return *std::ranges::lower_bound(excerpt.groups, commit, {}, &LogExcerpt::Entry::through);
}

std::optional<ArchiveEnd> succeedable_end(const Directory& folder) {
  try {
    const auto end = SlotFile::read<ArchiveEnd>(folder, archive_end_name);
    return end && end->is_exact ? end : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool names_newest_file(const ArchiveEnd& end, const Directory& folder) {
  const std::vector<CommitNumber> files = archived_files(folder);
  return !files.empty() && files.back() == end.file_after;
}

SlotFile open_end(const Directory& folder, bool for_backup) {
  if (const std::string name = end_name_in(folder); name != archive_end_name) {
    folder.rename(name, archive_end_name);
  }
  const bool keeps_end =
      !for_backup && succeedable_end(folder).has_value();  // That saves a listing.
  const Buffer initial =
      encode(ArchiveEnd{.began_empty = !keeps_end && archived_files(folder).empty()});
  if (for_backup) SlotFile::replace_if_unreadable(folder, archive_end_name, initial);
  return {folder, archive_end_name, initial};
}

// Changes that follow `commit` itself are taken only as far as `revision`.
std::optional<Accounts> accounts_at(CommitNumber commit, std::uint64_t revision,
                                    std::optional<Accounts> accounts, const LogExcerpt& excerpt) {
  for (const AccountRecord& record : excerpt.account_records) {
    if (std::pair(record.after, record.revision) > std::pair(commit, revision) ||
        record.revision <= mark_of(accounts).revision) {
      continue;
    }
    apply_record(accounts ? *accounts : accounts.emplace(), record);
  }
  return accounts;
}

constexpr std::uint64_t any_revision = std::numeric_limits<std::uint64_t>::max();

}  // namespace

std::optional<Accounts> accounts_after(CommitNumber commit, std::optional<Accounts> accounts,
                                       const LogExcerpt& excerpt) {
  return accounts_at(commit, any_revision, std::move(accounts), excerpt);
}

ArchiveWriter::ArchiveWriter(Directory folder, const ArchiveSource& source,
                             std::uint64_t file_bytes, bool for_backup)
    : folder_(std::move(folder)),
      source_(source),
      file_bytes_(file_bytes),
      end_file_(open_end(folder_, for_backup)),
      end_(SlotFile::read<ArchiveEnd>(folder_, archive_end_name).value_or(ArchiveEnd{})) {
  require_own_commit(folder_, end_.through, source_.epochs);
  const std::vector<CommitNumber> files = archived_files(folder_);
  for (const CommitNumber after : std::views::reverse(files)) {
    try {
      if (for_backup ? resume_or_its_copy(after) : resume(after)) break;
    } catch (const DiskError&) {
      if (!for_backup || (can_be_mended(after) && !is_whole_and_frozen(after))) throw;
      resume_unread(after);
      break;
    }
    if (!blank_file_) blank_file_ = after;
  }

  std::optional<CommitNumber> newest = source.newest_file;
  if (end_.file_size > 0) newest = std::max(newest.value_or(0), end_.file_after);
  if (files.empty() || newest > files.back()) {
    // An earlier run may have had another folder, even if the database has no record of it.
    const CommitNumber earlier_runs = source.epochs.back().after;
    if (newest || earlier_runs > 0) next_file_ = std::max(newest.value_or(0), earlier_runs) + 1;
    appendable_ = false;
  } else {
    next_file_ = blank_file_.value_or(files.back() + 1);
  }
}

bool ArchiveWriter::can_succeed(const Directory& folder) {
  const auto end = succeedable_end(folder);
  return end && names_newest_file(*end, folder);
}

ArchiveWriter::ArchiveWriter(Directory folder, const ArchiveSource& source,
                             std::uint64_t file_bytes, Succeeding how)
    : folder_(std::move(folder)),
      source_(source),
      file_bytes_(file_bytes),
      end_file_(open_end(folder_, /*for_backup=*/false)),
      end_(SlotFile::read<ArchiveEnd>(folder_, archive_end_name).value_or(ArchiveEnd{})) {
  if (!end_.is_exact) throw Error("the archive's end has changed during a takeover");
  require_own_commit(folder_, end_.through, source_.epochs);
  file_after_ = end_.file_after;
  next_file_ = std::max(file_after_, source.newest_file.value_or(0)) + 1;
  through_ = end_.through.number;
  accounts_ = end_.accounts;
  read_unforced(mend_from_tail(file_after_));
  if (how.abandons_tail) folder_.remove(archive_tail_name);
}

// Finds how far the newest file goes past the end, and makes that durable.
void ArchiveWriter::read_unforced(const SpareFrames& unread_tail) {
  const std::string name = archive_file_name(file_after_);
  const RecordPoint forced = end_.forced.value();
  RecordReader records(folder_, name, archive_kind, /*unsealed=*/true);
  records.fall_back_on(unread_tail);
  records.skip_to(forced);
  CommitId last = end_.through;
  try {
    while (const auto stored = records.next<StoredRecord>()) {
      const auto* bytes = std::get_if<GroupBytes>(&stored->record);
      if (bytes == nullptr) continue;
      const storage::Group group = bytes->decoded();
      if (const CommitNumber commit = last_commit_in(group, 0); commit > last.number) {
        last = {commit, bytes->header().epoch};
      }
      for (const storage::LogRecord& record : group.records) {
        const auto* change = std::get_if<storage::SharedAccountRecord>(&record);
        if (change != nullptr && (**change).revision > accounts_.revision) {
          accounts_ = mark_of(**change);
        }
      }
    }
  } catch (const Damage& damage) {
    if (!end_.is_torn_write(file_after_, damage.frame().offset)) throw;
  }
  const std::uint64_t size = records.end().offset;
  if (size < end_.file_size || size > records.size()) records.report_damage("it ends too soon");
  require_own_commit(folder_, last, source_.epochs);
  if (size > forced.offset) {
    const PrivateFile file(folder_, name, O_RDWR);
    const std::uint64_t from = std::max(forced.offset, mended_to_);
    if (from < size) copy_range(file, from, size, file, from);  // See rewrite_unforced().
    // The earlier writer may yet append, and must not share a block with what counts.
    if (file.size() < storage::round_up(size)) file.truncate(storage::round_up(size));
    file.force();
  }
  through_ = last.number;
  passed_size_ = size + ArchiveHeader::Previous::left_open;
}

// Says whether the file holds anything to carry on from.
bool ArchiveWriter::resume(CommitNumber after) {
  SpareFrames unread = mend_from_tail(after);
  RecordPoint whole;
  CommitId through{after};
  CommitNumber start = after;
  AccountsMark accounts;
  bool headed = false;
  bool of_this_format = false;
  std::optional<Damage> damage;
  try {
    ArchiveFileReader reader(folder_, source_.history, after, std::move(unread));
    reader.drop_leading_parts();
    headed = reader.header().has_value();
    of_this_format = reader.records().format() == record_format;
    through = reader.through();
    start = through.number;
    while (const auto record = reader.next()) {
      through = reader.through();
      accounts = reader.accounts();
      const auto* commit = std::get_if<WholeCommit>(&*record);
      if (commit != nullptr && !headed) through_checksum_ = checksum_of(*commit);
    }
    whole = reader.records().end();
  } catch (const Damage& found) {  // Bytes that were read and are wrong. No other error cuts.
    damage = found;
    whole = found.frame();
  } catch (const DiskError&) {
    if (headed || through.number != start) require_own_commit(folder_, through, source_.epochs);
    throw;
  }
  const bool blank = !headed && through.number == start;
  // A file is given only what the log has forced. So commits past its end count too: they were
  // confirmed without it if it was behind.
  if (!blank) require_own_commit(folder_, through, source_.epochs);
  if (damage && !end_.is_torn_write(after, whole.offset)) {
    save_damaged(after, blank ? 0 : whole.offset, *damage);
  }
  const PrivateFile file(folder_, archive_file_name(after), O_RDWR);
  if (blank) {
    if (damage) file.truncate(0);
    return false;
  }

  rewrite_unforced(file, after, whole.offset, /*has_commit=*/through.number != start);
  file_.emplace(folder_, archive_file_name(after), archive_kind, whole);
  if (headed) {
    force_file();
  } else {
    file_->force();
  }
  file_after_ = after;
  file_start_ = start;
  through_ = through.number;
  appendable_ = headed && of_this_format && !blank_file_;
  epoch_ = through.epoch;
  accounts_ = accounts;
  resumed_unnoted_ = headed && after >= end_.file_after;
  return true;
}

// After a failed force the kernel still gives the bytes back, and no later force writes them. A
// file that the end has not reached is in doubt only until it has a commit: see note_resumed().
void ArchiveWriter::rewrite_unforced(const PrivateFile& file, CommitNumber after,
                                     std::uint64_t size, bool has_commit) const {
  if (after == end_.file_after && end_.file_size > 0) {
    const std::uint64_t forced = end_.forced.value_or(RecordPoint{end_.file_size}).offset;
    copy_range(file, forced, size, file, forced);
  } else if (after >= end_.file_after && !has_commit) {
    copy_range(file, 0, size, file, 0);
  }
}

// A file that can be read but never written gives way to a copy.
bool ArchiveWriter::resume_or_its_copy(CommitNumber after) {
  try {
    return resume(after);
  } catch (const DiskError&) {
    if (!can_be_mended(after)) throw;
  }
  replace_by_copy(folder_, archive_file_name(after));
  return resume(after);
}

// Gives the file what a power cut or a failed write may have kept from it. It reads none of it.
// Returns what a reader must know of frames that the tail would not give.
SpareFrames ArchiveWriter::mend_from_tail(CommitNumber after) {
  if (after != end_.file_after) return {};
  SpareFrames tail = read_tail(folder_, end_);
  // A backup may be about to pass this file, and the next takes the tail over.
  for (int again = 0; again < 2 && tail.unread; ++again) tail = read_tail(folder_, end_);
  if (!tail.bytes.empty()) {
    tail.bytes.resize(end_of_own_commits(tail) - tail.offset);
    const PrivateFile file(folder_, archive_file_name(after), O_WRONLY);
    if (file.size() >= tail.offset) {  // Or it has lost more than that.
      file.write(text_of(std::span(tail.bytes)), tail.offset);
      file.force();
      mended_to_ = tail.offset + tail.bytes.size();
    }
  }
  return {.offset = tail.offset, .unread = tail.unread};
}

// Past an end that lags, the tail may have groups that were cut from the log. A group is on this
// log if it has a commit of this database's, and then so are all before it.
std::uint64_t ArchiveWriter::end_of_own_commits(const SpareFrames& tail) const {
  const auto has_own_commit = [this](Bytes frame) {
    const auto stored = decode<StoredRecord>(frame);
    const auto* group = std::get_if<GroupBytes>(&stored.record);
    const CommitNumber commit = group != nullptr ? last_commit_in(group->decoded(), 0) : 0;
    return commit != 0 && id_of(commit).epoch == group->header().epoch;
  };
  RecordPoint point = end_.forced.value();
  std::uint64_t own = point.offset;
  while (const auto frame = tail.take(point)) {
    if (point.offset <= end_.file_size || has_own_commit(*frame)) own = point.offset;
  }
  return own;
}

// Whether the file depends on the tail, and the two can be read. To pass it then, because a write
// or a force has failed, would give up confirmed commits: the next file takes the tail over.
bool ArchiveWriter::can_be_mended(CommitNumber after) const {
  if (after != end_.file_after || !end_.needs_tail()) return false;
  try {
    RecordReader records(folder_, archive_file_name(after), archive_kind, /*unsealed=*/true);
    records.fall_back_on(read_tail(folder_, end_));
    while (records.next<StoredRecord>()) {
    }
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Whether the file can be neither written nor replaced, as if immutable, and is durable without the
// tail.
bool ArchiveWriter::is_whole_and_frozen(CommitNumber after) const {
  const std::string name = archive_file_name(after);
  const PrivateFile file(folder_, name, O_RDONLY);
  if (!file.is_frozen()) return false;
  file.force();
  RecordReader records(folder_, name, archive_kind, /*unsealed=*/true);
  const std::uint64_t needed = end_of_own_commits(read_tail(folder_, end_));
  while (records.end().offset < needed && records.next<StoredRecord>()) {
  }
  return records.end().offset >= std::max(needed, end_.file_size);
}

// Leaves the newest file as it is, and goes on where the end says that it stops. If the end does
// not name it, it may hold any commit of an earlier run. The next file then begins after all of
// those, so a restore of an earlier backup must read this one or fail. If the database is old, this
// one holds more still: see archive_passed.hpp.
void ArchiveWriter::resume_unread(CommitNumber after) {
  file_.reset();
  through_checksum_.reset();
  through_ = end_.through.number;
  accounts_ = end_.accounts;
  file_after_ = after;
  if (after == end_.file_after && end_.file_size > 0) return;
  through_ = std::max(end_.through.number, source_.epochs.back().after);
  passed_size_ = ArchiveHeader::Previous::unchecked;
}

// Keeps the bytes that are about to be cut off. What the log no longer has will show as a gap.
void ArchiveWriter::save_damaged(CommitNumber after, std::uint64_t from,
                                 const Damage& damage) const {
  const std::string name = archive_file_name(after);
  const std::string stem = std::filesystem::path(name).replace_extension("damaged");
  std::string saved = stem;
  for (int i = 2; folder_.contains(saved); ++i) saved = fmt::format("{}-{}", stem, i);

  const std::string draft = draft_of(stem);
  const PrivateFile file(folder_, name, O_RDONLY);
  try {
    const PrivateFile copy(folder_, draft, O_WRONLY | O_CREAT | O_TRUNC);
    copy_range(file, from, file.size(), copy, 0);
    copy.force();
    folder_.rename(draft, saved);
  } catch (const DiskError&) {
    folder_.remove(draft);
    throw;
  }
  folder_.force();
  spdlog::warn("moving all from byte {} on to {}, since {}", from, saved, damage.what());
}

CommitId ArchiveWriter::id_of(CommitNumber commit) const {
  return {commit, epoch_of(commit, source_.epochs)};
}

std::optional<CommitNumber> ArchiveWriter::join(const LogExcerpt& excerpt) {
  if (through_checksum_) require_same_last_commit(excerpt);
  const CommitNumber start = std::max(through_.value_or(0), excerpt.after);
  if (excerpt.through() < start) return std::nullopt;
  through_checksum_.reset();
  return reaches_accounts(excerpt) ? std::optional(start) : std::nullopt;
}

void ArchiveWriter::require_same_last_commit(const LogExcerpt& excerpt) const {
  if (*through_ <= excerpt.after || *through_ > excerpt.through()) return;
  const LogExcerpt::Entry& entry = entry_of(*through_, excerpt);
  GroupUnpacker unpacker;
  if (entry.parts_from) {
    source_.read_before(entry, [&](const auto& group) { std::ignore = unpacker.unpack(group); });
  }
  for (const ArchiveRecord& record : unpacker.unpack(entry.group)) {
    const auto* commit = std::get_if<WholeCommit>(&record);
    if (commit != nullptr && commit->number == through_ &&
        checksum_of(*commit) != through_checksum_) {
      throw ForeignArchive(folder_, commit->number);
    }
  }
}

// Whether the log has come to the last change that the archive has.
bool ArchiveWriter::reaches_accounts(const LogExcerpt& excerpt) const {
  std::uint64_t reached = 0;
  const auto pass = [&](const AccountsMark& own) {
    if (own.contradicts(accounts_) || own.contradicts(end_.accounts)) throw ForeignArchive(folder_);
    reached = std::max(reached, own.revision);
  };
  pass(mark_of(source_.accounts));
  for (const AccountRecord& record : excerpt.account_records) pass(mark_of(record));
  if (reached < accounts_.revision && !excerpt.more) throw ForeignArchive(folder_);
  return reached >= accounts_.revision;
}

void ArchiveWriter::append(const LogExcerpt& excerpt, const std::function<void()>& await_log) {
  const auto start = join(excerpt);
  following_ &= !excerpt.skipped;
  const bool continues = start && appendable_ && start == through_;
  const auto by_tail = continues ? room_in_tail(excerpt) : std::nullopt;
  if (!by_tail) await_log();
  if (!start) return;
  if (!continues) begin_file(*start, excerpt);
  note_resumed();

  const RecordPoint before = file_->end();
  if (by_tail) file_->hold(*by_tail);
  add_news(excerpt, *start);
  const bool added = file_->end() != before;
  if (by_tail) {
    pad();
    check(unforced_bytes() <= tail_->capacity(), "the tail keeps all that the file may lose");
    if (added) tail_->write(file_->held(), before.offset);
    await_log();
  } else if (added) {
    force_file();
  }

  if (excerpt.through() > excerpt.after) {
    end_.time = entry_of(excerpt.through(), excerpt).group.header().time;
  } else if (!excerpt.more) {
    end_.time = excerpt.read_at;
  }
  note_end();
  if (added) end_file_.file().start_writing();  // The disk works on it meanwhile.
  file_->write();
  if (added) force_end();
  // The next file would have to repeat what is unfinished, and commits would wait for that.
  const bool full = file_->end().offset >= file_bytes_ + 8 * excerpt.unfinished_bytes;
  if (full && *through_ > file_start_) begin_file(*through_, excerpt);
  require_in_place();
}

std::optional<std::uint64_t> ArchiveWriter::room_in_tail(const LogExcerpt& excerpt) const {
  // Those that repeat the extents or the accounts are rare, as are those that catch up.
  if (!tail_ || excerpt.skipped || excerpt.more || excerpt.accounts) return std::nullopt;
  // Each group also has a frame and a history, and may have the mark of its epoch.
  constexpr std::uint64_t most_overhead = 64;
  std::uint64_t most = 2 * block_size;
  for (const LogExcerpt::Entry& entry : excerpt.groups) {
    if (entry.parts_from && !following_) return std::nullopt;
    most += entry.group.bytes.size() + most_overhead;
  }
  return unforced_bytes() + most <= tail_->capacity() ? std::optional(most) : std::nullopt;
}

void ArchiveWriter::use_tail(std::uint64_t bytes) {
  if (std::exchange(tried_tail_, true)) return;
  force_end();  // It may still speak of the last run's tail.
  try {
    tail_.emplace(folder_, bytes);
  } catch (const DiskError& error) {
    spdlog::warn("commits will wait longer for the archive, since {}", error.what());
    folder_.remove(archive_tail_name);
  }
}

void ArchiveWriter::tidy(bool all, std::launch policy) {
  if (all) force_end();
  if (!tail_) return;
  // The rest is room for the largest group, and for those that an excerpt may have before it.
  if (unforced_bytes() > tail_->capacity() / 8 * 5) return settle();
  file_->poll_force();
  if (all || file_->end().offset - file_->forced().offset >= tail_->capacity() / 4) {
    file_->begin_force(policy);
  }
}

void ArchiveWriter::settle() {
  if (unforced_bytes() > 0) {
    force_file();
    note_end();
  }
  force_end();
}

void ArchiveWriter::close() {
  settle();
  tail_.reset();
  if (!source_.replicated) folder_.remove(archive_tail_name);
}

// Adds the groups that follow commit `start`.
void ArchiveWriter::add_news(const LogExcerpt& excerpt, CommitNumber start) {
  if (!current_ || excerpt.skipped) add_extents();
  // They stand in for any changes that were skipped.
  if (mark_of(source_.accounts).revision > accounts_.revision) {
    add_accounts(as_record(*source_.accounts));
  }
  current_ = true;
  CommitNumber reached = excerpt.after;
  for (const LogExcerpt::Entry& entry : excerpt.groups) {
    const bool repeats = std::exchange(reached, entry.through) < start && reached <= start &&
                         entry.revision <= accounts_.revision;
    if (repeats) continue;
    if (!std::exchange(following_, true) && entry.parts_from) {
      source_.read_before(entry, [this](const GroupBytes& group) { add(group); });
    }
    if (reached > *through_) {
      const std::uint64_t epoch = id_of(reached).epoch;
      if (std::exchange(epoch_, epoch) != epoch) add(EpochMark{epoch});
      through_ = reached;
    }
    add(entry.group);
  }
  for (const AccountRecord& change : excerpt.account_records) {
    if (change.revision > accounts_.revision) accounts_ = mark_of(change);
  }
}

bool ArchiveWriter::begin_afresh(const LogExcerpt& next) {
  const auto start = join(next);
  if (start) begin_file(*start, next);
  return start.has_value();
}

void ArchiveWriter::begin_file(CommitNumber start, const LogExcerpt& excerpt) {
  ArchiveHeader header{id_of(start)};
  const CommitNumber after = std::max(start, next_file_);
  check(!file_ || after > file_after_, "no file of the archive is begun twice");
  if (file_) {
    // A sealed file that the end does not name says that a later one has been lost.
    note_resumed();
    end_file_.force();
    // One of format 1 ends within a block, which a seal could tear.
    if (file_->end().offset % block_size == 0) file_->seal();
    require_in_place();
    if (start == through_) header.previous = {file_after_, file_->end().offset};
  } else if (through_ && (start == through_ || passed_size_ < ArchiveHeader::Previous::left_open)) {
    header.previous = {file_after_, passed_size_};  // If it was not read, a survey then reads it.
  } else if (through_) {
    // After a gap no header says how much of that file counts, and its writer may yet add to it.
    replace_by_copy(folder_, archive_file_name(file_after_),
                    passed_size_ - ArchiveHeader::Previous::left_open);
  }
  const std::string name = archive_file_name(after);
  const auto blank = std::exchange(blank_file_, std::nullopt);
  if (blank == after) {
    file_.emplace(folder_, name, archive_kind, RecordPoint{});
  } else {
    if (blank) folder_.remove(archive_file_name(*blank));  // Its name would promise a commit.
    file_.emplace(folder_, name, archive_kind);
  }
  // Changes that the archive has yet to get follow in their groups. In the whole set they could not
  // be told apart, so a restored trail would lack them.
  const bool carries_on = start == through_ && accounts_.revision > 0 && source_.accounts;
  const auto accounts =
      accounts_at(start, carries_on ? accounts_.revision : any_revision, source_.accounts, excerpt);
  through_ = file_start_ = start;
  file_after_ = after;
  next_file_ = after + 1;
  epoch_ = header.after.epoch;
  add(header);
  add_extents();
  if (accounts) add_accounts(as_record(*accounts));
  force_file();
  note_end();
  force_end();
  appendable_ = current_ = true;
  following_ = false;
}

void ArchiveWriter::add(ArchiveRecord record) {
  file_->add(StoredRecord{source_.history, std::move(record)});
}

// All the extents stand in for any grants that were skipped, or written to another copy.
void ArchiveWriter::add_extents() {
  if (!source_.extents.empty()) add(source_.extents);
}

void ArchiveWriter::add_accounts(const AccountRecord& record) {
  add(record);
  accounts_ = mark_of(record);
}

void ArchiveWriter::pad() {
  if (file_->end().offset % block_size != 0) {
    const std::uint64_t least = file_->size_with(StoredRecord{0, Padding{}});
    add(Padding{Buffer::copy(std::vector<std::byte>(storage::round_up(least) - least))});
  }
  check(file_->end().offset % block_size == 0, "no write shares a block with forced records");
}

void ArchiveWriter::force_file() {
  pad();
  file_->force();
}

// What has been forced counts only if a restore from the archive's path would read it.
void ArchiveWriter::require_in_place() const {
  const auto found = Directory::find(folder_.path());
  if (found && file_->file().is_at(*found) && end_file_.file().is_at(*found) &&
      (!tail_ || tail_->file().is_at(*found)) && file_->file().size() == file_->end().offset) {
    return;
  }
  throw DiskError(
      fmt::format("{} was removed, moved or changed while in use", file_->file().path().string()));
}

// A file gets no commit and no seal until the end durably names it. An earlier writer may have
// stopped before that, and what can be read of the end may never have been forced.
void ArchiveWriter::note_resumed() {
  if (!std::exchange(resumed_unnoted_, false)) return;
  note_end();
  force_end();
}

void ArchiveWriter::note_end() {
  end_.file_after = file_after_;
  end_.file_size = file_->end().offset;
  end_.forced = file_->forced();
  end_.lags = false;
  end_.is_exact = *through_ >= end_.through.number && accounts_.revision >= end_.accounts.revision;
  // While it writes again what was lost, a restore must still be told of the rest.
  if (*through_ >= end_.through.number) end_.through = id_of(*through_);
  if (accounts_.revision > end_.accounts.revision) end_.accounts = accounts_;
  end_file_.write(encode(end_), /*with_twin=*/true);
}

void ArchiveWriter::force_end() {
  end_file_.force();
  known_forced_ = end_.forced.value().offset;
}

}  // namespace strake
