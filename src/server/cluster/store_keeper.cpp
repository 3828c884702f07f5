#include "cluster/store_keeper.hpp"

#include "base/check.hpp"

namespace strake::cluster {
namespace {

void make_lasting(std::string& doubt) {
  if (doubt.starts_with(unopened_doubt)) doubt.erase(0, unopened_doubt.size());
}

}  // namespace

void StoreKeeper::advance(Time now) {
  end_copy_if_failed(now);
  if (!parts_.jobs.idle()) return;
  if (phase_ == Phase::to_close) {
    phase_ = Phase::closing;
    parts_.host.close_store();
  }
  if (phase_ == Phase::mending) end_mending_if_over(now);
  if (phase_ == Phase::absent && copy_) {
    if (copy_->stage() == CopyReceiver::Stage::writing) make_lasting(parts_.membership.doubt);
    if (parts_.is_saved()) copy_->write();
    copied_ = copy_->stage() == CopyReceiver::Stage::complete;
    if (copied_) phase_ = Phase::to_open;
  }
  if (phase_ == Phase::absent && !copy_ && now >= reopen_at_) phase_ = Phase::to_open;
  if (phase_ == Phase::to_open && parts_.is_saved()) {
    reopen_at_ = never;
    copy_.reset();
    phase_ = Phase::opening;
    how_.in_doubt = is_lasting(parts_.saved.doubt);
    parts_.host.open_store(how_);
  }
}

void StoreKeeper::heartbeat(Time now) {
  if (copy_) copy_->heartbeat(now);
  if (LogRepairer* repairer = log_repairer()) repairer->heartbeat(now);
  if (!open_) return;
  open_->mirror.heartbeat(now);
  std::erase_if(open_->senders, [now](const auto& entry) { return entry.second.over(now); });
  for (auto& [name, sender] : open_->senders) sender.heartbeat();
  std::erase_if(open_->relays, [now](const auto& entry) { return entry.second.over(now); });

  std::uint64_t oldest = std::numeric_limits<std::uint64_t>::max();
  for (const Address& member : parts_.membership.members) {
    if (member.name == parts_.name()) continue;
    oldest = std::min(oldest, parts_.peers[member.name].report.needs_log_from);
  }
  open_->store.replica().hold_log_from(oldest);
}

void StoreKeeper::release() {
  check(phase_ == Phase::open, "only an open store is let go");
  Replica& replica = open_->store.replica();
  last_needed_ = copy_ ? 0 : replica.recorded_durable();
  last_forced_ = replica.log().progress().forced;
  replica.listen_for_damage(nullptr);
  copied_ = open_->copy_check && !open_->copy_check->has_read_all();
  open_.reset();
  phase_ = Phase::to_close;
}

// Taking a copy

void StoreKeeper::want_copy(bool wanted, const std::optional<Name>& primary, Time now) {
  if (!wanted && open_) {
    copy_.reset();
    lacked_room_ = false;
  }
  if (!wanted || !primary || copy_ || now < next_copy_) return;
  const Names sources = parts_.others(now, [](const Report& it) {
    return it.trusted && it.in_sync && it.hears_you && has_open_store(it.role);
  });
  if (sources.empty()) return;
  // A standby has less to do, and keeps its store open if the primary fails.
  const auto cost = [&](const Name& name) {
    return std::tuple(parts_.peers[name].report.disk_is_out(), name == failed_source_,
                      name == primary);
  };
  copy_.emplace(parts_, disk_, std::ranges::min(sources, {}, cost), now);
  copy_began_ = now;
  // Should this copy fail, a standby is passed over once, and a primary gives way to any standby.
  failed_source_ = copy_->from() == primary ? Name() : copy_->from();
}

bool StoreKeeper::must_make_way() const {
  return open_ && copy_ && copy_->stage() == CopyReceiver::Stage::writing;
}

void StoreKeeper::on_copy(const Name& from, Copy copy, Time now) {
  if (copy_) copy_->on_copy(from, std::move(copy), now);
}

void StoreKeeper::end_copy_if_failed(Time now) {
  constexpr int longer_without_room = 10;
  if (!copy_ || copy_->stage() < CopyReceiver::Stage::failed) return;
  lacked_room_ = copy_->stage() == CopyReceiver::Stage::no_room;
  const Duration least = parts_.settings.copy_retry;
  // Each try has its sender read a whole store.
  next_copy_ =
      now + least +
      (lacked_room_ ? longer_without_room * std::min(now - copy_began_, least) : Duration());
  copy_.reset();
}

// Giving one

void StoreKeeper::on_copy_wanted(const Name& from, const CopyWanted& wanted, bool trusted,
                                 Time now) {
  CopySender* sender = open_ ? find_in(open_->senders, from) : nullptr;
  if (sender == nullptr || sender->request() != wanted.request) {
    if (!open_ || !trusted || wanted.received > 0)
      return parts_.host.send(from, Copy{wanted.request});
    open_->senders.erase(from);
    const auto on_damage = std::bind_front(&LogRepairer::on_damage, &open_->log_repairer);
    sender = &open_->senders
                  .try_emplace(from, parts_, open_->store, open_->repairer, from, wanted.request,
                               on_damage, now)
                  .first->second;
  }
  sender->on_wanted(wanted, now);
}

void StoreKeeper::pump(Time now) {
  if (!open_) return;
  for (auto& [name, sender] : open_->senders) sender.pump(now);
  for (auto& [name, relay] : open_->relays) relay.pump(now);
}

// Opening and closing

bool StoreKeeper::on_opened(Store& store) {
  check(phase_ == Phase::opening, "a store is opened when asked for");
  phase_ = Phase::open;
  how_ = {};
  mended_in_vain_ = false;
  before_reopening_ = {};
  if (!is_lasting(parts_.membership.doubt)) parts_.membership.doubt.clear();
  failed_source_.clear();
  lacked_room_ = false;
  open_.emplace(parts_, disk_, store);
  // The sender's disk may have failed since its check.
  if (std::exchange(copied_, false))
    open_->copy_check.emplace(parts_, store, open_->log_repairer, 0);
  return store.replica().log().progress().forced.address >= last_forced_.address;
}

void StoreKeeper::on_no_store(const std::exception_ptr& error, Time now) {
  check(phase_ == Phase::opening, "a store is looked for when asked for");
  phase_ = Phase::absent;
  try {
    std::rethrow_exception(error);
  } catch (const UnfinishedCopy&) {  // NOLINT(bugprone-empty-catch): it gave up nothing of worth.
  } catch (const NotFound&) {
    if (!newcomer_) doubt_until_opened("its database is missing");
  } catch (const DoubtfulDisk&) {
    doubt(copied_folder_doubt);
    phase_ = Phase::to_open;
  } catch (const DamagedLog& damage) {
    on_damaged_log(damage);
  } catch (const UnreadableJournal& failure) {
    doubt_until_opened(failure.what());
    plan_another_opening(now);
  } catch (const Corrupt& damage) {
    doubt_until_opened(damage.what());
  }
}

// The first comes before any copy, which costs far more.
void StoreKeeper::plan_another_opening(Time now) {
  constexpr int most_rests = 32;
  const Duration rest = parts_.settings.copy_retry;
  if (before_reopening_ == Duration()) next_copy_ = std::max(next_copy_, now + 2 * rest);
  before_reopening_ = std::clamp(2 * before_reopening_, rest, most_rests * rest);
  reopen_at_ = now + before_reopening_;
}

void StoreKeeper::on_damaged_log(const DamagedLog& damage) {
  if (std::exchange(mended_in_vain_, false) && !std::exchange(how_.may_lose_end, true)) {
    doubt(damage.what());
    phase_ = Phase::to_open;
    return;
  }
  if (!how_.may_lose_end) doubt_until_opened(damage.what());
  phase_ = Phase::mending;
  closed_repairer_.emplace(parts_, disk_, nullptr).on_damage(damage.point());
}

// Giving up the log's end leaves a doubt that only a primary ends, and two doubts allow none. So
// that waits for as long as it might be avoided.
bool StoreKeeper::should_keep_end(Time now) const {
  const auto has_no_log = [](const Report& it) {
    return it.trouble == Trouble::log_damaged || it.role == Role::empty || it.role == Role::copying;
  };
  return parts_.others(now, has_no_log).size() + 1 < parts_.membership.members.size();
}

void StoreKeeper::end_mending_if_over(Time now) {
  if (closed_repairer_->busy() && (how_.may_lose_end || should_keep_end(now))) return;
  mended_in_vain_ = !closed_repairer_->has_mended();
  // It is read once more before its end is given up, since the error may have passed.
  phase_ = mended_in_vain_ && how_.may_lose_end ? Phase::absent : Phase::to_open;
  closed_repairer_.reset();
}

void StoreKeeper::doubt(std::string_view reason) {
  parts_.membership.doubt = reason.substr(0, most_doubt_bytes);
  parts_.host.note("this disk is in doubt until it has caught up: " + parts_.membership.doubt);
}

void StoreKeeper::heed_witnesses(Time now) {
  if (!open_ || !parts_.membership.doubt.empty()) return;
  const std::uint64_t end = open_->store.replica().log().progress().appended.address;
  const Names witnesses =
      parts_.others(now, [&](const Report& it) { return it.your_durable > end; });
  if (!witnesses.empty())
    doubt("its disk is older than when " + witnesses.front() + " last heard it");
}

void StoreKeeper::doubt_until_opened(const std::string& reason) {
  doubt(is_lasting(parts_.membership.doubt) ? reason : std::string(unopened_doubt) + reason);
}

void StoreKeeper::on_closed() {
  check(phase_ == Phase::closing, "a store is closed when asked for");
  phase_ = copy_ ? Phase::absent : Phase::to_open;
}

LogRepairer* StoreKeeper::log_repairer() {
  if (open_) return &open_->log_repairer;
  return closed_repairer_ ? &*closed_repairer_ : nullptr;
}

bool StoreKeeper::foreign() const {
  return open_ && open_->store.history() != parts_.membership.history;
}

void StoreKeeper::describe(Report& report) const {
  if (open_) {
    Replica& replica = open_->store.replica();
    const LogProgress progress = replica.log().progress();
    report.role = Role::standby;
    report.rank = progress.rank();
    report.commit = progress.commit;
    report.durable = progress.durable.address;
    report.checks_copy = open_->copy_check && !open_->copy_check->has_read_all();
    report.halted = replica.log().halted();
    report.needs_log_from = replica.recorded_durable();
    if (foreign()) report.trouble = Trouble::other_history;
  } else {
    report.role = Role::recovering;
    if (absent()) report.role = copy_ && copy_->bytes() > 0 ? Role::copying : Role::empty;
    report.trouble = phase_ == Phase::mending ? Trouble::log_damaged : Trouble::no_store;
    report.needs_log_from = last_needed_;
    report.copied_bytes = copy_ ? copy_->bytes() : 0;
  }
  if (lacked_room_ && report.copied_bytes == 0) report.trouble = Trouble::disk_full;
}

}  // namespace strake::cluster
