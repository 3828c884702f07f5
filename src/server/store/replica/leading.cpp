// The calls of LogPipeline by which a primary begins its term and heeds its standbys' room.
#include "base/check.hpp"
#include "store/commit/log_pipeline.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t most_wanted_demands = 32;

bool is_within(const Space::Demand& lesser, const Space::Demand& greater) {
  return lesser.effect() == greater.effect() && lesser.log <= greater.log &&
         lesser.pages <= greater.pages && lesser.new_extents <= greater.new_extents &&
         lesser.accounts <= greater.accounts;
}

}  // namespace

std::optional<std::vector<Buffer>> LogPipeline::lead(std::uint64_t epoch, Term term) {
  LogWriter& writer = parts_.writer;
  const MutexLock admitting(parts_.space.admitting);
  const MutexLock lock(mutex_);
  check(!leads_, "a store leads in one term at a time");
  std::vector<LogRecord> records;
  records.emplace_back(EpochRecord{last().epochs, {epoch, last().commit}});
  records.emplace_back(TermRecord{term, parts_.identity.history, halted_});
  if (writing_ || forced_ != last().end ||
      forced_.address + LogWriter::room_for(encoded_size(records)) >
          parts_.segments.writable_end()) {
    return std::nullopt;
  }
  leads_ = true;
  refused_.reset();
  writer.begin_epoch(epoch);
  push(writer.seal_group(std::move(records), parts_.disk.now()), Origin::opening);
  writer.reserve(last().end.address - forced_.address);
  opening_end_ = last().end.address;
  admitted_growth_ = last().growth;

  std::vector<Buffer> groups;
  for (const Pending& pending : pending_) {
    if (pending.group.begin.address >= durable_.address) groups.push_back(pending.group.bytes);
  }
  return groups;
}

bool LogPipeline::is_settled() const {
  const MutexLock lock(mutex_);
  // A record's room is reserved until it has been forced.
  return !writing_ && parts_.writer.reserved() == 0 && visible_ == last().end;
}

bool LogPipeline::stop_leading() {
  if (!is_settled() || !halted_.empty()) return false;
  parts_.tail.forget_follower();
  const MutexLock lock(mutex_);
  check(leads_, "only a primary stops leading");
  leads_ = opened_ = mark_every_force_ = false;
  durable_if_forced_ = durable_.address;
  durable_if_marked_ = opening_end_ = 0;
  credits_.reset();
  wanted_.clear();
  return true;
}

void LogPipeline::halt(const std::string& reason) {
  constexpr std::size_t longest_reason = 512;  // The root has to hold it.
  if (!halted_.empty()) return;
  halted_ = reason.substr(0, longest_reason);
  publishing_ = false;
  const Term term = progress().term;
  const MutexLock admitting(parts_.space.admitting);
  if (parts_.writer.promised() + LogWriter::room_for(0) <= parts_.segments.writable_end()) {
    parts_.writer.append(TermRecord{term, parts_.identity.history, halted_});
  }
}

void LogPipeline::set_standby_rooms(std::vector<StandbyRoom> rooms) {
  const MutexLock lock(mutex_);
  credits_.emplace();
  for (StandbyRoom& standby : rooms) {
    // It is not known how much the log that it lacks would take.
    if (standby.taken < first_.end.address) standby.room = {};
    const std::uint64_t growth = at(standby.taken).growth;
    credits_->push_back({std::move(standby), growth});
  }
}

Admission LogPipeline::admit(const Space::Demand& demand, std::uint64_t growth, Admission own) {
  if (own != Admission::granted) return unless_log_is_held(own);
  const MutexLock lock(mutex_);
  if (last().end.address - visible_.address >= most_groups_waiting * parts_.options.group_bytes) {
    return Admission::later;
  }
  const Admission admission = check_standbys(demand);
  if (admission == Admission::granted) admitted_growth_ += growth;
  return admission;
}

Admission LogPipeline::admit_small(Admission own) {
  if (own != Admission::granted) return unless_log_is_held(own);
  const MutexLock lock(mutex_);
  return check_standbys({.empties = true});
}

Admission LogPipeline::check_standbys(const Space::Demand& demand) {
  if (!credits_) return Admission::later;
  // What a standby has yet to take is among what has yet to be indexed here.
  const std::uint64_t for_revisions = parts_.contents.index.revisions().promised_bytes();
  const auto fits = [&](const Credit& credit) STRAKE_REQUIRES(mutex_) {
    return Space::fits(demand, credit.standby.room, parts_.writer.promised(),
                       admitted_growth_ - credit.growth + for_revisions);
  };
  if (credits_->empty() || std::ranges::any_of(*credits_, fits)) return Admission::granted;

  const auto covered = [&](const Space::Demand& other) { return is_within(other, demand); };
  const auto same = [&](const Space::Demand& other) {
    return covered(other) && is_within(demand, other);
  };
  const bool first = wanted_.empty();
  if (wanted_.size() < most_wanted_demands && std::ranges::none_of(wanted_, same)) {
    wanted_.push_back(demand);
  }
  const bool refused = std::ranges::all_of(*credits_, [&](const Credit& credit) {
    return std::ranges::any_of(credit.standby.refused, covered);
  });
  if (first && !refused) listener_.on_room_wanted();
  return refused ? Admission::disk_full : Admission::later;
}

std::vector<Space::Demand> LogPipeline::take_wanted() {
  const MutexLock lock(mutex_);
  return std::exchange(wanted_, {});
}

}  // namespace strake::storage
