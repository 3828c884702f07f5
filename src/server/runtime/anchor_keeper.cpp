#include "runtime/anchor_keeper.hpp"

#include <spdlog/spdlog.h>

#include "folder/lineage_file.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

// A kill loses what was not written, and a power cut what was not forced.
constexpr Duration between_anchor_writes = std::chrono::milliseconds(50);
constexpr Duration between_anchor_forces = std::chrono::seconds(1);
constexpr Duration between_anchor_tries = std::chrono::seconds(2);

// A member that restarts does not know at once how much of its log is durable.
bool falls_short(const Position& position, const Position& recorded) {
  return position.history == recorded.history &&
         (position.commit < recorded.commit ||
          position.accounts_revision < recorded.accounts_revision);
}

}  // namespace

std::optional<DurablePosition> durable_position(const Store& store,
                                                const std::function<std::vector<Epoch>()>& epochs) {
  const CommitNumber commit = store.newest().commit();
  const std::vector<Epoch> runs = epochs();  // Second, so that they include the commit's.
  const std::optional<Accounts> accounts = store.accounts();
  if (!accounts || runs.empty()) return std::nullopt;
  return DurablePosition{accounts->server.origin,
                         {.history = store.history(),
                          .commit = commit,
                          .commit_epoch = epoch_of(commit, runs),
                          .accounts_revision = accounts->revision,
                          .served_epoch = runs.back().id}};
}

AnchorKeeper::Running::Running(AnchorKeeper& keeper, Sampler sampler) : keeper_(keeper) {
  keeper.sampler_ = std::move(sampler);
  keeper.record(/*is_last=*/false);
  thread_ = net::start_thread("strake-anchor", [&keeper] { keeper.run(); });
}

AnchorKeeper::Running::~Running() {
  keeper_.stopping_.close();
  keeper_.wanted_.close();
}

AnchorKeeper::AnchorKeeper(const Folder& folder, net::Address address)
    : folder_(folder), address_(std::move(address)), lineage_(lineage_of(folder.directory())) {}

std::optional<AnchorObjection> AnchorKeeper::judge(std::uint64_t history, const LogOutline& log) {
  if (has_served_) return std::nullopt;
  const Anchors anchors(log.accounts ? log.accounts->server.origin : folder_.origin(),
                        folder_.directory());
  const CopyState copy = copy_state(folder_.directory(), history, log);
  auto objection = objection_at(address_, anchors, folder_, copy);
  if (objection) was_refused_ = true;
  return objection;
}

void AnchorKeeper::run() {
  for (Time due = LeaseClock::now(); wanted_.wait_until(due);) {
    has_news_ = false;
    const std::optional<Position> before = recorded_;
    due = record(/*is_last=*/false);
    const bool must_rest = recorded_ != before || !file_;
    if (must_rest && !stopping_.wait_until(LeaseClock::now() + between_anchor_writes)) break;
  }
  record(/*is_last=*/true);
}

Time AnchorKeeper::record(bool is_last) {
  const Time now = LeaseClock::now();
  if (now < retry_at_ && !is_last) return retry_at_;
  try {
    if (const auto durable = sampler_()) write(*durable);
    if (!file_) return now + between_anchor_writes;
    if (is_forced_) return never;
    if (now < force_at_ && !is_last) return force_at_;
    file_->force();
    is_forced_ = true;
    force_at_ = now + between_anchor_forces;
    return never;
  } catch (const std::exception& error) {
    file_.reset();
    retry_at_ = now + between_anchor_tries;
    set_note(fmt::format(
        "this machine cannot remember what it serves, so an old disk may pass for the current one "
        "({}). Set STRAKE_ANCHORS to a folder of the server's user, which it can write",
        error.what()));
    return retry_at_;
  }
}

void AnchorKeeper::write(const DurablePosition& durable) {
  const Position& position = durable.position;
  if (recorded_ && falls_short(position, *recorded_)) return;
  if (file_) {
    if (std::exchange(recorded_, position) == position) return;
    file_->write(position);
    is_forced_ = false;
    return;
  }
  const Anchors anchors(durable.origin, folder_.directory());
  for (const Anchor& earlier : anchors.at(address_)) {
    if (!was_refused_ && falls_short(position, earlier.evidence.position)) return;
  }
  has_served_ = true;
  file_.emplace(anchors.begin(address_, {lineage_, position}));
  recorded_ = position;
  is_forced_ = true;
  force_at_ = LeaseClock::now() + between_anchor_forces;
  set_note(file_->shares_disk_with(folder_.directory())
               ? fmt::format("{} is on the database's disk, so it cannot show that this disk has "
                             "gone back",
                             file_->path().string())
               : "");
}

void AnchorKeeper::set_note(std::string note) {
  const MutexLock lock(mutex_);
  if (note != note_ && !file_) spdlog::warn("{}", note);
  note_ = std::move(note);
}

void AnchorKeeper::add_to(core::HostReport& report) const {
  const MutexLock lock(mutex_);
  if (!note_.empty()) report.notes.push_back(note_);
}

}  // namespace strake::server
