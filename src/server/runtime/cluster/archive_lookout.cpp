#include "runtime/cluster/archive_lookout.hpp"

#include <spdlog/spdlog.h>

#include "archive/fence.hpp"
#include "archive/link.hpp"
#include "archive/timeline.hpp"
#include "cluster/peers.hpp"
#include "folder/errors.hpp"
#include "runtime/archive/archive_reading.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {
namespace {

constexpr Duration between_archive_looks = std::chrono::milliseconds(500);
constexpr Duration slow_archive_look = std::chrono::seconds(5);

void try_to_link(const Folder& folder, const Directory& archive, std::uint64_t history) {
  const std::string name = history_folder_name(history);
  try {
    if (archive.find_child(name)) link_archive(folder.directory(), archive.path() / name);
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): commands then go by the log.
  }
}

// For a standby. A primary's archiver does it, once it has caught up.
void try_to_end_skip(const Folder& folder) try {
  end_skip(folder.directory());
} catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the next look tries again.
}

// A restore then warns, unless it gets that far.
void mark_as_lacking(const Directory& folder, const ArchiveMark& lacked) {
  if (!ArchiveMark::read(folder).covers(lacked)) lacked.write(folder);
}

// Marks the history's folder, if this member can reach it and it `lacks` that.
void try_to_mark(const std::optional<ArchivePlace>& place, std::uint64_t history,
                 const ArchiveMark& mark, const std::function<bool(const Directory&)>& lacks) {
  try {
    if (!place || place->is_new()) return;
    const auto folder = open_archive(*place).find_child(history_folder_name(history));
    if (folder && lacks(*folder)) mark_as_lacking(*folder, mark);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the looks report it.
  }
}

// If it has none, it is marked with `lacked`, unless that is blank.
bool look_for_writer(const Directory& archive, std::uint64_t history, const ArchiveMark& lacked) {
  try {
    const auto folder = archive.find_child(history_folder_name(history));
    if (folder && has_writer(*folder)) return true;
    if (folder && lacked != ArchiveMark()) mark_as_lacking(*folder, lacked);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next look tries again.
  }
  return false;
}

// `archive set` gives a folder the history and an identity before it logs that, and a member learns
// of it later still. If the logged archive is not to be found, that folder may be replacing it.
bool may_be_getting_set(const ArchivePlace& place, std::uint64_t history) try {
  const auto usual = Directory::find(place.usual);
  return Directory(place.path).contains(history_folder_name(history)) &&
         !(usual && has_identity(*usual, place.identity));
} catch (const DiskError&) {
  return false;
}

std::string why_apart(const ArchivePlace& place) {
  return fmt::format(
      "{} is not the folder that the primary writes, so one of the two is a copy, or the mount has "
      "no working locks. Give all members the same archive",
      place.path.string());
}

}  // namespace

ArchiveLookout::Sighting ArchiveLookout::look(const ArchivePlace& place, const Folder& folder,
                                              std::uint64_t history, std::optional<LogOutline> log,
                                              const ArchiveMark& lacked, bool primary_writes) {
  try {
    require_no_other_archive(place, folder);
    if (!log && place.is_new()) return {};
    const Verdict verdict = log ? Verdict::level : Verdict::none;
    const auto archive =
        log ? read_archive(place, FolderOutline::of(folder, history, *std::move(log)))
            : open_archive(place);
    if (!archive || place.is_new()) return {.verdict = verdict};
    try_to_link(folder, *archive, history);
    const bool is_written = look_for_writer(*archive, history, lacked);
    if (is_written && primary_writes) try_to_end_skip(folder);
    return {.verdict = verdict, .has_writer = is_written};
  } catch (const ForeignArchive&) {
    return {.verdict = Verdict::ahead};
  } catch (const WrongFolder& refusal) {
    if (may_be_getting_set(place, history)) return {refusal.what()};
    return {.lack = refusal.what(), .refusal = std::current_exception()};
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

void ArchiveLookout::advance(const cluster::Status& status, const cluster::Address& self,
                             const std::function<std::optional<LogOutline>()>& outline, Time now) {
  const auto primary = serving_primary(status);
  has_seen_service_ |= primary.has_value();
  follow(primary, self);
  const bool log_rests = !primary && has_open_store(status.role);
  if (!log_rests) {
    judges_ = has_judged_ = false;
    verdict_ = Verdict::none;
  }
  const auto place = choice_->place();
  if (!place || place->path != sought_.path || place->identity != sought_.identity) {
    look_.reset();
    marking_.reset();
    verdict_ = Verdict::none;
    began_ = Time::min();
    comparison_ = Comparison::none;
    set_sharing(Sharing::unknown);
    set_lack(std::nullopt);
  }
  if (!place) return;

  if (look_ && look_->ends_within({})) {
    const auto own = std::ranges::find(status.members, self, &cluster::MemberStatus::address);
    take(look_->result(), status.members.size() == 1 || (primary && own != status.members.end() &&
                                                         own->in_sync && own->lag_bytes == 0));
    look_.reset();
  }
  if (look_) {
    if (now > began_ + slow_archive_look) set_lack(place->path.string() + " has not answered");
  } else if (now >= began_ + between_archive_looks || (log_rests && !judges_)) {
    auto log = log_rests ? outline() : std::nullopt;
    if (log_rests && !log && now < began_ + between_archive_looks) return;
    judges_ = log.has_value();
    sought_ = *place;
    began_ = now;
    if (comparison_ == Comparison::told) comparison_ = Comparison::looking;
    look_.emplace("strake-lookout",
                  std::bind_front(look, *place, folder_, choice_->history(), std::move(log),
                                  sharing_ == Sharing::apart ? primarys_ : ArchiveMark(),
                                  comparison_ != Comparison::none));
  }
}

void ArchiveLookout::follow(const std::optional<cluster::Address>& primary,
                            const cluster::Address& self) {
  if (std::exchange(primary_, primary) != primary) comparison_ = Comparison::none;
  if (primary == self && sharing_ == Sharing::apart) set_sharing(Sharing::unknown);
  const MutexLock lock(mutex_);
  is_primary_ = primary == self;
}

void ArchiveLookout::hear(const ArchiveWritten& written) {
  if (!primary_ || written.identity == 0 || written.identity != sought_.identity) {
    comparison_ = Comparison::none;
    return;
  }
  primarys_ = {.revision = written.revision, .feared = written.commit};
  if (comparison_ == Comparison::found_no_writer && sharing_ != Sharing::apart) {
    spdlog::error("{}", why_apart(sought_));
    set_sharing(Sharing::apart);
    began_ = Time::min();  // The next look marks it.
  }
  if (comparison_ != Comparison::looking) comparison_ = Comparison::told;
}

void ArchiveLookout::compare(const Sighting& sighting) {
  if (sighting.lack) set_sharing(Sharing::unknown);
  if (sighting.has_writer) set_sharing(Sharing::shared);
  if (comparison_ == Comparison::none || comparison_ == Comparison::told) return;
  comparison_ =
      sighting.lack || sighting.has_writer ? Comparison::told : Comparison::found_no_writer;
}

void ArchiveLookout::set_sharing(Sharing sharing) {
  sharing_ = sharing;
  const MutexLock lock(mutex_);
  is_apart_ = sharing == Sharing::apart;
}

// The claim leaves a trace that outlasts the primary, so this look may be as late as it likes.
void ArchiveLookout::check(const ArchiveClaimed& claim) {
  check_.emplace("strake-lookout", [claim, place = choice_->place(), history = choice_->history()] {
    try_to_mark(place, history, {.feared = claim.commit + 1},
                [&](const Directory& folder) { return !was_claimed(folder, claim.term); });
    return ArchiveChecked{claim.term};
  });
}

std::optional<ArchiveChecked> ArchiveLookout::take_check() {
  if (!check_ || !check_->ends_within({})) return std::nullopt;
  const ArchiveChecked checked = check_->result();
  check_.reset();
  return checked;
}

std::optional<ArchiveMarked> ArchiveLookout::take_marked() {
  if (marking_ && !marking_->ends_within({})) return std::nullopt;
  const auto marked = marking_ ? std::optional(marking_->result()) : std::nullopt;
  marking_.reset();
  if (const ArchiveMark mark = std::exchange(to_mark_, {}); mark != ArchiveMark()) {
    marking_.emplace("strake-mark", [mark, place = choice_->place(), history = choice_->history()] {
      try_to_mark(place, history, mark, [](const Directory& /*folder*/) { return true; });
      return ArchiveMarked{mark};
    });
  }
  return marked;
}

// A log that is behind may name an archive that the cluster has since left.
void ArchiveLookout::take(const Sighting& sighting, bool log_is_current) {
  if (!sighting.refusal && sought_.identity != 0) was_only_another_ = false;
  if (sighting.refusal && was_only_another_ && log_is_current)
    std::rethrow_exception(sighting.refusal);
  set_lack(sighting.lack);
  compare(sighting);
  has_judged_ = judges_;
  if (judges_) verdict_ = sighting.verdict;
}

void ArchiveLookout::set_lack(std::optional<std::string> lack) {
  lacks_ = lack.has_value();
  const MutexLock lock(mutex_);
  if (lack && lack != lack_) spdlog::error("the archive is out of reach: {}", *lack);
  lack_ = std::move(lack);
}

cluster::ArchiveWait ArchiveLookout::wait() const {
  if (has_seen_service_ || skipped_ || verdict_ == Verdict::level)
    return cluster::ArchiveWait::over;
  return choice_->place() ? cluster::ArchiveWait::pending : cluster::ArchiveWait::none;
}

bool ArchiveLookout::is_awaited(Time now) const {
  return !has_judged_ && look_ && now < began_ + slow_archive_look;
}

void ArchiveLookout::look_for_skip() { skipped_ = is_archive_skipped(folder_.directory()); }

void ArchiveLookout::add_problems_to(std::vector<std::string>& problems) const {
  const auto place = choice_->place();
  const auto problem = choice_->problem();
  const MutexLock lock(mutex_);
  if (is_primary_) return;
  if (lack_) problems.push_back("the archive is out of reach: " + *lack_);
  if (place && is_apart_) problems.push_back(why_apart(*place));
  if (problem) problems.push_back(*problem);
  if (place && place->is_new()) {
    problems.push_back(fmt::format(
        "the setting `archive` names {0}, but the cluster has no archive until this member is the "
        "primary, or `strake archive set DIR {0}` is run",
        place->path.string()));
  }
}

}  // namespace strake::server
