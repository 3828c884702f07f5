#include "sim/seeds/mirrors.hpp"

#include <fmt/format.h>

#include "sim/seeds/trail_audit.hpp"

namespace strake::sim {
namespace {

std::optional<std::string> fault_in(const Mirror::Stretch& stretch, const ObjectsByCommit& made) {
  for (const auto& [commit, objects] : made) {
    if (commit <= stretch.from.commit || commit > stretch.to.commit) continue;
    for (const ObjectId id : objects) {
      if (stretch.known.contains(id) && !stretch.told.contains({commit, id}))
        return fmt::format("missed o{:x} in commit {}", fmt::underlying(id), commit);
    }
  }
  for (const auto& [commit, id] : stretch.told) {
    if (made.contains(commit) && !made.at(commit).contains(id))
      return fmt::format("was told wrongly of o{:x} in commit {}", fmt::underlying(id), commit);
  }
  return std::nullopt;
}

// The trail cannot name what that erased.
bool has_emptied_a_page(Database& database) {
  const auto empties = [](const TrailEntry& entry) { return !entry.emptied_files.empty(); };
  for (TrailPage page{.more = true}; page.more;) {
    page = database.commits(page.next);
    if (std::ranges::any_of(page.entries, empties)) return true;
  }
  return false;
}

}  // namespace

void Mirrors::start() {
  Dice& dice = world_.scheduler().dice();
  for (unsigned i = 0; i < plan_.mirrors; ++i) {
    const bool watches = i % 2 == 1;  // A standby has no watches.
    const Mirror::Habits habits{.watches = watches,
                                .prefers_standby = !watches && plan_.reads_from_standbys,
                                .longest_pause = dice.scale(20ms, 1s)};
    mirrors_.emplace_back(world_, fmt::format("mirror{}", i), habits);
  }
  follow_while([this] { return crew_.has_work(); });
}

void Mirrors::follow_while(const std::function<bool()>& goes_on) {
  for (Mirror& mirror : mirrors_) {
    ++running_;
    world_.scheduler().spawn(mirror.machine(), [this, &mirror, goes_on] {
      mirror.follow_while(goes_on);
      --running_;
    });
  }
}

void Mirrors::await_end() {
  if (running_ > 0 && !world_.scheduler().wait_until([this] { return running_ == 0; }, 10min))
    complain("a mirror hangs though the faults are over");
}

void Mirrors::audit(Database& database, bool may_have_gaps) {
  if (mirrors_.empty()) return;
  catch_up(database, "after the faults");
  const bool may_reread = may_have_gaps || plan_.trims_trail() || has_emptied_a_page(database);
  const ObjectsByCommit made = objects_by_commit(crew_.history());
  for (Mirror& mirror : mirrors_) {
    const std::string& name = mirror.machine().name();
    if (mirror.forced_rereads > 0 && !may_reread) complain(name + " had to read everything again");
    for (const Mirror::Stretch& stretch : mirror.stretches) {
      if (const auto fault = fault_in(stretch, made)) complain(fmt::format("{} {}", name, *fault));
    }
  }
}

void Mirrors::audit_a_restore(Database& database, const Action& keep_disk, const Action& go_back) {
  const std::vector<ObjectId> parts = make_parts(database);
  // It expires as this ends, even by an exception.
  auto editing = std::make_shared<bool>();
  follow_while([alive = std::weak_ptr(editing)] { return !alive.expired(); });
  edit_for_a_while(database, parts);
  const TrailPosition kept = database.position();
  keep_disk();
  edit_for_a_while(database, parts);
  go_back();
  world_.scheduler().sleep(plan_.server.core.read_lease);
  edit_for_a_while(database, make_parts(database));
  editing.reset();
  await_end();
  catch_up(database, "after a restore");
  try {
    std::ignore = database.history(ObjectId{1}, kept);
  } catch (const TrailGap&) {  // NOLINT(bugprone-empty-catch): the position itself is known.
  } catch (const HistoryDiscarded& error) {
    if (!plan_.trims_trail()) complain(fmt::format("a kept commit has moved: {}", error.what()));
  }
}

// A mirror reads ahead of its position only if the same objects change again and again.
std::vector<ObjectId> Mirrors::make_parts(Database& database) {
  std::vector<FileId> files = database.view([](View& view) {
    std::vector<FileId> all;
    for (const auto& [name, file] : view.files()) all.push_back(file);
    return all;
  });
  std::vector<ObjectId> parts;
  for (const FileId file : files) try {
      parts.push_back(database.update([&](Transaction& txn) { return txn.create(file, {}); }));
    } catch (const Claimed& error) {  // The crew has left the file checked out.
      world_.scheduler().trace("the auditor is refused: {}", error.what());
    }
  return parts;
}

void Mirrors::edit_for_a_while(Database& database, const std::vector<ObjectId>& parts) {
  Dice& dice = world_.scheduler().dice();
  const Duration longest_rest = dice.scale(10ms, 300ms);
  for (auto left = parts.empty() ? 0 : dice.between(2, 12); left > 0; --left) {
    const std::string text = std::to_string(dice.next());
    database.update([&](Transaction& txn) { txn.write(dice.pick(parts), bytes_of(text)); });
    world_.scheduler().sleep(dice.scale(longest_rest / 10, longest_rest));
  }
}

void Mirrors::catch_up(Database& database, const char* when) {
  for (Mirror& mirror : mirrors_) {
    mirror.catch_up(database);
    for (const std::string& text : std::exchange(mirror.complaints, {}))
      complain(fmt::format("{}, {} {}", when, mirror.machine().name(), text));
  }
}

void Mirrors::complain(std::string text) {
  crew_.history().emplace_back(history::Complaint{std::move(text)});
}

}  // namespace strake::sim
