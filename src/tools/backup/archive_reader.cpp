#include "backup/archive_reader.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include <fmt/core.h>

#include "archive/passed_files.hpp"
#include "archive/tail.hpp"
#include "files/slot_file.hpp"

namespace strake::backup {
namespace {

constexpr const char* released_accounts_name = "accounts";
constexpr FileKind released_accounts_kind = {'S', 'T', 'R', 'A', 'K', 'A', 'C', 'C'};

bool is_whole_set(const ArchiveRecord& record) {
  const auto* change = std::get_if<AccountRecord>(&record);
  return change != nullptr ? replaces_all(*change)
                           : std::holds_alternative<protocol::Credentials>(record);
}

// Gives what the record has of the accounts, unless a group only repeats `revision` or an earlier
// one. Says whether to go on.
bool visit_accounts(const ArchiveRecord& stored, std::uint64_t& revision,
                    const ArchiveReader::Visit& visit) {
  const auto* group = std::get_if<GroupBytes>(&stored);
  const auto give = [&](const ArchiveRecord& record) {
    const auto* change = std::get_if<AccountRecord>(&record);
    if (change == nullptr) return !is_whole_set(record) || visit(record);
    if (group != nullptr && change->revision <= revision) return true;
    revision = change->revision;
    return visit(record);
  };
  return group != nullptr ? std::ranges::all_of(GroupUnpacker().unpack(*group), give)
                          : give(stored);
}

void require_one_timeline(CommitId found, CommitId reached, const std::filesystem::path& where) {
  if (!found.contradicts(reached)) return;
  throw Corrupt(
      fmt::format("{} was written by another copy of the database, whose commit {} is a different "
                  "one. Use a backup and an archive of the same copy",
                  where.string(), found.number));
}

void require_whole(CommitNumber file, const ArchiveFileReader& reader, const ArchiveHeader& next) {
  const RecordReader& records = reader.records();
  const auto& previous = next.previous;
  if (!previous || !previous->was_read() || previous->after != file ||
      records.size() >= previous->sound_bytes()) {
    return;
  }
  throw Corrupt(fmt::format("{} is damaged at byte {}: it ends too soon. Use another copy",
                            records.path().string(), records.size()));
}

void require_checked_join(const std::optional<ArchiveHeader>& next, CommitId reached,
                          const std::string& path) {
  if (!next || next->may_follow(reached)) return;
  throw Corrupt(fmt::format(
      "{} was begun while the file before it could not be read, so it may be another copy's. "
      "Use a later backup, and remove the files that it does not need",
      path));
}
// Which epoch made each commit that a walk has reached: an entry for the first that it has of each.
using Runs = std::map<CommitNumber, std::uint64_t>;

// Says whether to go on. What the disk will not give is passed if `rest_is_elsewhere`.
bool read_file(ArchiveFileReader& reader, CommitId& reached, Runs& runs, std::uint64_t& revision,
               const ArchiveReader::Visit& visit, const std::function<bool()>& rest_is_elsewhere) {
  for (;;) {
    if (runs.empty() || runs.rbegin()->second != reached.epoch)
      runs[reached.number] = reached.epoch;
    const CommitId found = reader.through();
    if (const auto run = runs.upper_bound(found.number);
        run != runs.begin() && found.number <= reached.number) {
      require_one_timeline(found, {found.number, std::prev(run)->second}, reader.records().path());
    }
    std::optional<ArchiveRecord> record;
    try {
      record = reader.next();
    } catch (const DiskError&) {  // Only here, since one of `visit` is from another disk.
      if (!rest_is_elsewhere()) throw;
    }
    if (!record) return true;
    revision = std::max(revision, reader.accounts().revision);
    const auto* commit = std::get_if<WholeCommit>(&*record);
    if (commit != nullptr && commit->number <= reached.number) continue;
    if (!visit(*record)) return false;
    if (commit != nullptr) reached = reader.through();
  }
}

}  // namespace

ArchiveReader::ArchiveReader(Directory folder, std::uint64_t history)
    : folder_(std::move(folder)), history_(history) {
  try {
    mark_ = ArchiveMark::read(folder_);
  } catch (const Error&) {
    mark_error_ = std::current_exception();
  }
  try {
    end_ = SlotFile::read<ArchiveEnd>(folder_, end_name_in(folder_));
    if (end_) tail_ = read_tail(folder_, *end_);
    end_is_doubtful_ = may_end_later();
  } catch (const DiskError& error) {
    end_error_ = error.what();  // Its other block may be the older, so neither counts.
  }
  has_end_file_ = end_.has_value();
  began_empty_ = end_ && end_->began_empty;
  files_ = archived_files(folder_);
  if (end_ && end_->file_size == 0) end_.reset();  // Nothing has been noted in it yet.
  if (!has_end_file_ && !end_error_) salvage_tail();
}

// Whether the end may have lost its last write, and only the tail goes further.
bool ArchiveReader::may_end_later() const {
  if (!end_ || !end_->forced || !SlotFile::may_lack_last_write(folder_, end_name_in(folder_))) {
    return false;
  }
  const SpareFrames all = read_tail(folder_, {.forced = end_->forced, .lags = true});
  const std::string newest = archive_file_name(end_->file_after);
  return all.bytes.size() > tail_.bytes.size() && folder_.contains(newest) &&
         all.offset + all.bytes.size() > PrivateFile(folder_, newest, O_RDONLY).size();
}

std::optional<std::string> ArchiveReader::shortfall(CommitNumber reached) const {
  try {
    if (mark_error_) std::rethrow_exception(mark_error_);
  } catch (const Error& error) {
    return fmt::format("Nothing tells whether the archive is whole, since {}", error.what());
  }
  if (std::max(mark_.commit, mark_.feared) > reached) {
    return fmt::format(
        "The archive was behind when it was last written, or the database has left it. It may lack "
        "confirmed commits after {}",
        reached);
  }
  if (!end_is_doubtful_) return std::nullopt;
  return fmt::format(
      "{0} is damaged, and the archive's tail has later commits that may have been confirmed. To "
      "have a restore name them, remove that file from a copy of the archive",
      (folder_.path() / archive_end_name).string());
}

// With no end to say how much of the tail counts, it takes all that carries the newest file on.
void ArchiveReader::salvage_tail() {
  if (files_.empty() || !folder_.contains(archive_tail_name)) return;
  std::optional<ArchiveFileReader> reader;
  try {
    reader.emplace(folder_, history_, files_.back()).drop_leading_parts();
    while (reader->next()) {
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): read() reports it, if it matters.
  }
  if (!reader || !reader->header()) return;
  tail_ = read_tail(folder_, {.forced = reader->records().end(), .lags = true});
  if (!tail_.bytes.empty()) last_certain_ = reader->through().number;
}

std::optional<ArchiveReader> ArchiveReader::open(const std::filesystem::path& archive,
                                                 std::uint64_t history) {
  const std::filesystem::path path = archive / history_folder_name(history);
  if (!std::filesystem::is_directory(path)) return std::nullopt;
  ArchiveReader reader(Directory(path), history);
  if (reader.files_.empty() && !reader.end_ && !reader.end_error_) return std::nullopt;
  return reader;
}

std::pair<CommitNumber, CommitNumber> ArchiveReader::verify(const OnProgress& progress) const {
  const CommitNumber begin = files_.empty() ? 0 : start_of(files_.front(), header(files_.front()));
  CommitId reached{begin};
  walk(files_, reached, Tolerate::nothing, [](const ArchiveRecord&) { return true; }, progress);
  if (tail_.unread) throw DiskError(tail_.unread->error);
  if (mark_error_) std::rethrow_exception(mark_error_);
  const bool superseded = end_ && end_->accounts.revision > 0;
  if (!superseded && !released_accounts() && end_ && end_->has_released_accounts) {
    throw Corrupt(fmt::format("{} is missing. Use a whole copy", released_accounts_path()));
  }
  return {begin, reached.number};
}

std::optional<ArchiveReader::DatedCommit> ArchiveReader::last_commit() const {
  std::optional<DatedCommit> last;
  if (end_) {
    skim(end_->through.number,
         [&](const WholeCommit& commit) { last = {commit.number, commit.time}; });
    if (!last && end_->through.number > 0) last = {end_->through.number, end_->time};
  } else if (!files_.empty()) {
    // The newest have no commit if only backups have followed the last.
    for (const CommitNumber file : files_ | std::views::reverse) {
      skim(file, [&](const WholeCommit& commit) { last = {commit.number, commit.time}; });
      if (last) return last;
    }
    if (const auto own = header(files_.back()); own && own->after.number > 0) {
      require_end_file(own->after.number);
    }
  }
  return last;
}

std::optional<std::uint64_t> ArchiveReader::first_epoch() const {
  for (const CommitNumber file : files_) {
    ArchiveFileReader reader = open_file(file);
    while (reader.through().number == 0 && reader.next()) {
    }
    if (reader.through().number == 1) return reader.through().epoch;
    if (reader.through().number > 1) break;
  }
  return std::nullopt;
}

std::optional<ArchiveRecord> ArchiveReader::first_accounts() const {
  std::optional<ArchiveRecord> first;
  std::vector<std::string> ignored;
  const auto find = [&](const ArchiveRecord& record) {
    if (is_whole_set(record)) first = record;
    return !first;
  };
  for (auto file = files_.begin(); file != files_.end() && !first; ++file) {
    salvage_accounts(*file, find, ignored);
  }
  return first;
}

// Each file begins with a whole set, so the newest is enough unless it is damaged.
std::vector<ArchiveRecord> ArchiveReader::last_accounts(std::vector<std::string>& doubts) const {
  std::vector<ArchiveRecord> found;
  std::uint64_t revision = 0;
  for (const CommitNumber file : std::views::reverse(files_)) {
    std::vector<ArchiveRecord> own;
    const auto take = [&](const ArchiveRecord& record) {
      if (is_whole_set(record)) own.clear();
      const auto* change = std::get_if<AccountRecord>(&own.emplace_back(record));
      if (change != nullptr) revision = std::max(revision, change->revision);
      return true;
    };
    salvage_accounts(file, take, doubts);
    found.insert(found.begin(), own.begin(), own.end());
    if (!own.empty() && is_whole_set(own.front())) break;
  }
  try {
    if (end_error_) throw DiskError(*end_error_);
    if (!found.empty()) require_end_file(last_commit().value_or(DatedCommit{}).number);
    require_last_change(revision);
    if (revision > 0 && revision < mark_.revision) {
      doubts.emplace_back("a change to the accounts may not have reached the archive");
    }
  } catch (const Error& error) {
    doubts.emplace_back(error.what());
  }
  return found;
}

void ArchiveReader::read_accounts(const std::function<void(const AccountRecord&)>& each,
                                  std::vector<std::string>& doubts) const {
  const auto first_revision = [&](CommitNumber file) {
    std::optional<std::uint64_t> revision;
    std::vector<std::string> ignored;
    const auto note = [&](const ArchiveRecord& record) {
      const auto* whole = std::get_if<AccountRecord>(&record);
      if (whole != nullptr && replaces_all(*whole)) revision = whole->revision;
      return false;
    };
    salvage_accounts(file, note, ignored);
    return revision;
  };
  const auto visit = [&](const ArchiveRecord& record) {
    if (const auto* change = std::get_if<AccountRecord>(&record)) each(*change);
    return true;
  };
  std::optional<std::uint64_t> next = files_.empty() ? std::nullopt : first_revision(files_[0]);
  for (std::size_t i = 0; i < files_.size(); ++i) {
    const auto own =
        std::exchange(next, i + 1 < files_.size() ? first_revision(files_[i + 1]) : std::nullopt);
    // A file has no change if the next begins with the same set.
    if (!own || own != next) salvage_accounts(files_[i], visit, doubts);
  }
}

void ArchiveReader::salvage_accounts(CommitNumber file, const Visit& visit,
                                     std::vector<std::string>& doubts) const {
  std::optional<RecordReader> records;
  std::uint64_t revision = 0;
  for (bool more = true, damaged = false; more;) {
    try {
      if (!records) {
        records.emplace(folder_, archive_file_name(file), archive_kind, true);
        records->fall_back_on(tail_of(file));
        records->end_at(counted_bytes(file));
      }
      if (records->format() == first_record_format) return;
      const auto stored = records->next<StoredRecord>();
      if (!stored) return;
      if (stored->history != history_) records->report_damage("it belongs to another history");
      more = visit_accounts(stored->record, revision, visit);
    } catch (const Damage& damage) {
      if (is_torn_write(file, damage.frame().offset)) return;
      if (!std::exchange(damaged, true)) doubts.emplace_back(damage.what());
      more = records && records->skip_damage();
    } catch (const Error& error) {
      doubts.emplace_back(error.what());
      return;
    }
  }
}

std::optional<protocol::Credentials> ArchiveReader::released_accounts() const {
  if (!folder_.contains(released_accounts_name)) return std::nullopt;
  RecordReader file(folder_, released_accounts_name, released_accounts_kind);
  auto credentials = file.next<protocol::Credentials>();
  if (!credentials || file.next<protocol::Credentials>()) {
    file.report_damage("it is not one set of accounts");
  }
  return credentials;
}

std::string ArchiveReader::released_accounts_path() const {
  return folder_.path() / released_accounts_name;
}

bool ArchiveReader::has_unfinished_change() const {
  return std::ranges::any_of(
      folder_.list(), [](const std::string& name) { return name.starts_with("unfinished-"); });
}

void ArchiveReader::read(CommitId from, const Visit& visit, const OnProgress& progress) const {
  std::span<const CommitNumber> files = files_after(from.number, files_);
  // The files that follow one which was passed unread cannot stand in for it.
  for (const auto& [readable, next_start] : PassedFiles::in(folder_, history_).files) {
    if (readable.last->number <= std::max(from.number, next_start)) continue;
    const std::span<const CommitNumber> with_it = files_after(
        from.number, std::span(files_.begin(), std::ranges::upper_bound(files_, readable.file)));
    files = {with_it.data(), files_.data() + files_.size()};
    break;
  }
  walk(files, from, Tolerate::damage_that_loses_nothing, visit, progress);
}

void ArchiveReader::skim(CommitNumber from,
                         const std::function<void(const WholeCommit&)>& each) const {
  const std::span<const CommitNumber> needed = files_after(from, files_);
  CommitNumber reached = from;
  for (const CommitNumber file : files_from(from, files_)) {
    try {
      ArchiveFileReader reader = open_file(file);
      while (const auto record = reader.next()) {
        const auto* commit = std::get_if<WholeCommit>(&*record);
        if (commit == nullptr || commit->number < from) continue;
        each(*commit);
        reached = commit->number;
        from = reached + 1;
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): read() reports it, if it matters.
    } catch (const DiskError&) {
      // It may pass, and leave read() nothing to report.
      const std::span later(std::ranges::upper_bound(needed, file), needed.end());
      if (file >= needed.front() && !one_stands_alone(later, reached)) throw;
    }
  }
}

// From the one that holds the commit: in format 1, ids may have been handed out just after that.
std::span<const CommitNumber> ArchiveReader::files_from(CommitNumber commit,
                                                        std::span<const CommitNumber> among) {
  const auto later = std::ranges::lower_bound(among, commit);
  return {later == among.begin() ? later : later - 1, among.end()};
}

// A file that a backup began needs nothing of those before it, which may be unreadable.
std::span<const CommitNumber> ArchiveReader::files_after(
    CommitNumber commit, std::span<const CommitNumber> among) const {
  const std::span<const CommitNumber> files = files_from(commit, among);
  std::size_t first = 0;
  for (std::size_t i = 1; i < files.size(); ++i) {
    try {
      const auto own = header(files[i]);
      if (!own) continue;
      if (own->after.number > commit) break;
      if (own->previous || files[i] == commit) first = i;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): walk() reports it, if it matters.
    }
  }
  return files.subspan(first);
}

void ArchiveReader::walk(std::span<const CommitNumber> files, CommitId& reached, Tolerate tolerate,
                         const Visit& visit, const OnProgress& progress) const {
  std::optional<ArchiveFileReader> reader;
  bool needs_end = false;
  Runs runs;
  std::uint64_t revision = 0;
  for (std::size_t i = 0; i < files.size(); progress(++i, files.size())) {
    const auto later = tolerate == Tolerate::nothing ? files.last(0) : files.subspan(i + 1);
    const auto rest_is_elsewhere = [&] { return one_stands_alone(later, reached.number); };
    const auto own = header(files[i]);
    if (const CommitNumber start = start_of(files[i], own); start > reached.number) {
      reader.reset();
      if (rest_is_elsewhere() || is_unborn(files[i], own, reached.number) ||
          was_passed_blank(files.subspan(i), reached.number))
        continue;
      report_gap(files.first(i + 1), reached.number, start);
    }
    require_checked_join(own, reached, path_of(files[i]));
    if (tolerate == Tolerate::nothing && reader && own) require_whole(files[i - 1], *reader, *own);
    reader.reset();
    try {
      const RecordReader& records = reader.emplace(open_file(files[i])).records();
      needs_end |= records.end().offset > 0 && records.format() != first_record_format;
      if (!read_file(*reader, reached, runs, revision, visit, rest_is_elsewhere)) return;
    } catch (const Damage& damage) {
      if (is_torn(files.subspan(i), reader, reached.number, damage)) continue;
      if (rest_is_elsewhere()) continue;
      report_gap_after_unread(files.subspan(i), reached.number, damage);
      throw;
    }
  }
  check_end(reader ? &*reader : nullptr, reached);
  require_last_change(revision);
  if (needs_end) require_end_file(reached.number);
}

void ArchiveReader::require_last_change(std::uint64_t revision) const {
  if (!end_ || revision >= end_->accounts.revision) return;
  throw Corrupt(fmt::format("{} lacks a change to the accounts. Use another copy",
                            path_of(end_->file_after)));
}

void ArchiveReader::require_end_file(CommitNumber reached) const {
  if (has_end_file_) return;
  const std::string unsure =
      reached > last_certain_.value_or(reached)
          ? fmt::format(
                ". Commits {} to {} are only in its tail, and may never have been confirmed",
                *last_certain_ + 1, reached)
          : "";
  throw Corrupt(fmt::format(
      "{} is missing, so the archive may have been cut short after commit {}{}. Use a whole copy",
      (folder_.path() / archive_end_name).string(), reached, unsure));
}

// The gap lies before the last of the files.
void ArchiveReader::report_gap(std::span<const CommitNumber> files, CommitNumber after,
                               CommitNumber through) const {
  throw Corrupt(fmt::format(
      "the archive lacks commits {} to {},{} before {}. Put its files back, or use a later "
      "backup and remove the files that it does not need",
      after + 1, through, files.size() > 1 ? " after " + path_of(files.last(2)[0]) + " and" : "",
      path_of(files.back())));
}

// Nobody knows how far a file was forced that was passed unread, so its damage may be a torn write
// that every copy has.
void ArchiveReader::report_gap_after_unread(std::span<const CommitNumber> files,
                                            CommitNumber reached, const Damage& damage) const {
  const auto next = files.size() > 1 ? header(files[1]) : std::nullopt;
  if (!next || !next->previous || next->previous->was_read() || next->after.number <= reached)
    return;
  throw Corrupt(
      fmt::format("the archive lacks commits {} to {}, before {}. Use a later backup, unless they "
                  "are lost only because {}",
                  reached + 1, next->after.number, path_of(files[1]), damage.what()));
}

// Whether the file is just beginning, or a crash came before it had its header.
bool ArchiveReader::is_unborn(CommitNumber file, const std::optional<ArchiveHeader>& own,
                              CommitNumber reached) const {
  if (own) return false;
  if (end_ && end_->is_torn_write(file, 0)) return true;
  // The end is blank until the first file of this format has been forced.
  if (!has_end_file_ || file != files_.back()) return false;
  // Its name is later than the end foretells if a backup has passed one that the end never named.
  if (end_ && file <= end_->file_after) return false;
  // It gets no commit until the end names it. So it can have one only if the end is out of date.
  if (end_ && reached != end_->through.number &&
      PrivateFile(folder_, archive_file_name(file), O_RDONLY).size() > block_size) {
    return false;
  }
  try {
    return ArchiveFileReader(folder_, history_, file).records().format() != first_record_format;
  } catch (const Damage&) {
    return true;
  }
}

// Whether the first file never got its header, and a writer went on after `reached` without it. Its
// name is no evidence of commits, since each backup moves the names on.
bool ArchiveReader::was_passed_blank(std::span<const CommitNumber> files,
                                     CommitNumber reached) const {
  if (header(files[0]) || !one_stands_alone(files.subspan(1), reached)) return false;
  const auto next = header(files[1]);
  if (next && next->previous && next->previous->was_read()) return false;
  try {
    return ArchiveFileReader(folder_, history_, files[0]).records().format() != first_record_format;
  } catch (const Damage& damage) {
    // A power cut may leave anything of a header that was never forced. The end never named such
    // a file, so the next header is after every commit that it could have.
    for (const CommitNumber file : files.subspan(1)) {
      const auto later = header(file);
      if (!later) continue;
      const bool guessed =
          later->previous && later->previous->size == ArchiveHeader::Previous::unchecked;
      if (guessed && later->after.number == reached) return true;
      break;
    }
    return ends_unwritten(PrivateFile(folder_, archive_file_name(files[0]), O_RDONLY),
                          damage.frame().offset);
  }
}

std::optional<ArchiveHeader> ArchiveReader::header(CommitNumber file) const {
  return header_of(folder_, history_, file);
}

std::uint64_t ArchiveReader::counted_bytes(CommitNumber file) const {
  const auto later = std::ranges::upper_bound(files_, file);
  try {
    const auto next = later != files_.end() ? header(*later) : std::nullopt;
    if (next && next->previous && next->previous->after == file &&
        next->previous->was_left_open()) {
      return next->previous->sound_bytes();
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever needs that file reports it.
  }
  return std::numeric_limits<std::uint64_t>::max();
}

ArchiveFileReader ArchiveReader::open_file(CommitNumber file) const {
  ArchiveFileReader reader(folder_, history_, file, tail_of(file));
  reader.end_at(counted_bytes(file));
  return reader;
}

SpareFrames ArchiveReader::tail_of(CommitNumber file) const {
  return file == (end_ ? end_->file_after : files_.back()) ? tail_ : SpareFrames{};
}

// In format 1 nothing says how far a file was forced, and the newest may end anywhere.
bool ArchiveReader::is_torn_write(CommitNumber file, std::uint64_t offset) const {
  if (end_) return end_->is_torn_write(file, offset);
  if (file != files_.back()) return false;
  const PrivateFile newest(folder_, archive_file_name(file), O_RDONLY);
  // The end is blank until the first file's header has been forced, in blocks without commits.
  const bool only_header =
      has_end_file_ && files_.size() == 1 && (began_empty_ || newest.size() == block_size);
  return only_header || ends_unwritten(newest, offset);
}

// The damage is in the first of the files. A writer that passed it unread could not cut off what
// was torn, but began the next after the last commit that had been forced.
bool ArchiveReader::is_torn(std::span<const CommitNumber> files,
                            const std::optional<ArchiveFileReader>& reader, CommitNumber reached,
                            const Damage& damage) const {
  if (is_torn_write(files.front(), damage.frame().offset)) return true;
  if (!reader) return was_passed_blank(files, reached);
  if (files.size() < 2) return false;
  const auto next = header(files[1]);
  return next && next->previous && next->previous->after == files.front() &&
         !next->previous->was_read() && reader->through().number >= next->after.number;
}

// Whether one of them has all that follows commit `reached`, grants of ids included.
bool ArchiveReader::one_stands_alone(std::span<const CommitNumber> files,
                                     CommitNumber reached) const {
  return std::ranges::any_of(files, [&](CommitNumber file) {
    const auto own = header(file);
    if (!own) return file < reached;
    // If a passed file goes beyond where its writer thought, nothing says how far.
    const bool guessed = own->previous && own->previous->size == ArchiveHeader::Previous::unchecked;
    return guessed ? own->after.number == reached : own->after.number <= reached;
  });
}

void ArchiveReader::check_end(const ArchiveFileReader* last, CommitId reached) const {
  if (end_error_) throw DiskError(*end_error_);
  const auto missing = [&](CommitNumber file) {
    return Corrupt(
        fmt::format("the archive's newest file, {}, is missing. Put it back", path_of(file)));
  };
  if (end_ && (files_.empty() || files_.back() < end_->file_after)) throw missing(end_->file_after);
  if (last != nullptr && last->records().sealed() && lacks_a_later_file()) {
    throw missing(last->through().number);
  }
  if (!end_) return;
  if (reached.number < end_->through.number) {
    throw Corrupt(fmt::format(
        "{} is damaged at byte {}: it ends too soon, and lacks commits {} to {}. Use another copy. "
        "A running server's files must be copied in the order of their names",
        path_of(files_.back()), last != nullptr ? last->records().size() : 0, reached.number + 1,
        end_->through.number));
  }
  require_one_timeline(end_->through, reached, folder_.path() / end_name_in(folder_));
}

// A file is sealed just before the next is begun, which a server may have done since the listing.
bool ArchiveReader::lacks_a_later_file() const {
  const ArchiveReader now(folder_, history_);
  if (now.end_ && now.end_->file_after == files_.back()) return false;
  return now.files_.empty() || now.files_.back() <= files_.back();
}

std::string ArchiveReader::path_of(CommitNumber file) const {
  return folder_.path() / archive_file_name(file);
}

}  // namespace strake::backup
