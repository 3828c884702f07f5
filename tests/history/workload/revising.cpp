// A worker's use of revisions.
#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {
namespace {

constexpr std::size_t usual_revisions = 4;

}  // namespace

std::vector<RevisionInfo> Worker::list_revisions() {
  RevisionCall call{RevisionCall::Kind::list, world_.machine, world_.process, world_.now()};
  std::vector<RevisionInfo> all = viewer().revisions();
  call.end = world_.now();
  // The history knows nothing of what other programs' revisions differ by.
  std::erase_if(all, [](const auto& info) { return !info.revision.name.starts_with("revision "); });
  for (const RevisionInfo& info : all) call.revisions.push_back(info.revision.id);
  world_.record(std::move(call));
  return all;
}

void Worker::use_revisions(Duration begin) {
  if (dice_.percent(25)) return change_spare_file();
  const std::vector<RevisionInfo> all = list_revisions();
  try {
    if (all.empty() || dice_.percent(30)) {
      if (all.size() < dice_.between(1, 2 * usual_revisions)) return create_revision();
      return drop_revision(dice_.pick(all).revision);
    }
    const RevisionInfo& one = dice_.pick(all);
    if (dice_.percent(40)) return read_revision(one, [&](Recording& txn) { steps(txn); });
    if (dice_.percent(50)) return revert_spare_file(one);
    dice_.percent(50) ? compare_revisions(one, dice_.pick(all)) : compare_with_present(one);
  } catch (const NotFound&) {
    // One must have gone, and the checker then wants to know who dropped it.
    const std::vector<RevisionInfo> left = list_revisions();
    if (std::ranges::includes(left, all, {}, &RevisionInfo::commit, &RevisionInfo::commit)) throw;
  } catch (const OutcomeUnknown& doubt) {
    if (doubt.id() == offered_) throw;
    note_doubt(doubt, begin);
  }
}

// Few names, so that workers contend for them, and a dropped one comes back as another.
void Worker::create_revision() {
  const std::string name = fmt::format("revision {}", dice_.below(2 * usual_revisions));
  RevisionCall call{RevisionCall::Kind::create, world_.machine, world_.process, world_.now()};
  try {
    call.revisions = {database_.create_revision(name).id};
  } catch (const AlreadyExists&) {
    return;
  }
  call.end = world_.now();
  world_.record(call);
  for (const RevisionInfo& info : list_revisions()) {
    if (info.revision.id != call.revisions.front()) continue;
    call.commit = info.commit;
    world_.record(call);
  }
}

void Worker::drop_revision(const Revision& revision) {
  RevisionCall call{RevisionCall::Kind::drop, world_.machine, world_.process, world_.now(),
                    Duration::max()};
  call.revisions = {revision.id};
  world_.record(call);
  database_.drop_revision(revision);
  call.end = world_.now();
  world_.record(call);
}

void Worker::read_revision(const RevisionInfo& info, const Body& body) {
  Surroundings past = world_;
  past.record = [&](Event event) {
    if (auto* attempt = std::get_if<Attempt>(&event)) {
      event = Retrospect{world_.process, info.commit, std::exchange(attempt->operations, {})};
    }
    world_.record(std::move(event));
  };
  Database& source = viewer();
  const auto read = [&](View& view) {
    Recording txn(past, view, world_.now());
    body(txn);
    if (&source == &database_ && dice_.percent(10)) grapevine_.snapshots.tell(txn.share());
  };
  source.view(read, info.revision);
}

void Worker::compare_revisions(const RevisionInfo& from, const RevisionInfo& to) {
  // Names and keys begin with their numbers.
  const auto record_keys = [&](Key::Space space, Scan<KeyDifference> scan) {
    Comparison keys{world_.process, from.commit, to.commit, space};
    Retrospect before{world_.process, from.commit};
    Retrospect after{world_.process, to.commit};
    for (const KeyDifference& change : scan) {
      const Key key{space,
                    std::stoull(space == Key::Space::name ? change.key : change.key.substr(0, 8))};
      keys.listed.emplace_back(key.index, Difference::Kind::changed);
      before.reads.push_back({Operation::Kind::read, key, fmt::underlying(change.before)});
      after.reads.push_back({Operation::Kind::read, key, fmt::underlying(change.after)});
    }
    std::ranges::sort(keys.listed);
    world_.record(std::move(keys));
    world_.record(std::move(before));
    world_.record(std::move(after));
  };
  std::array<std::optional<IndexId>, 2> indexes;
  read_revision(from, [&](Recording& txn) { indexes[0] = txn.index(); });
  read_revision(to, [&](Recording& txn) { indexes[1] = txn.index(); });
  const auto compare = [&](View& view) {
    Comparison objects{world_.process, from.commit, to.commit};
    for (const Difference& change : view.changes(from.revision)) {
      objects.listed.emplace_back(fmt::underlying(change.object), change.kind);
    }
    world_.record(std::move(objects));
    record_keys(Key::Space::name, view.changed_names(from.revision));
    const auto [lesser, index] = std::minmax(indexes[0], indexes[1]);
    if (index && lesser.value_or(*index) == index) {
      record_keys(Key::Space::index_key, view.changed_keys(from.revision, *index));
    }
  };
  viewer().view(compare, to.revision);
}

// No client knows the number of the present state. So it reads both, and compares them itself.
void Worker::compare_with_present(const RevisionInfo& from) {
  const FileId file = dice_.pick(steps_.layout().files);
  const auto contents = [&](Recording& txn) {
    std::set<std::pair<ObjectId, Value>> all;
    for (const ObjectId id : txn.scan(file)) all.emplace(id, value_of(txn.find(id)));
    return all;
  };
  std::set<std::pair<ObjectId, Value>> old;
  read_revision(from, [&](Recording& txn) { old = contents(txn); });
  Duration begin = world_.now();
  viewer().view([&](View& view) {
    Recording txn(world_, view, std::exchange(begin, world_.now()));
    txn.find(steps_.any_fixture().id);  // Perhaps from the cache, with no snapshot yet.
    std::set<ObjectId> listed;
    for (const Difference& change : view.changes(from.revision, file)) listed.insert(change.object);
    std::vector<std::pair<ObjectId, Value>> differing;
    std::ranges::set_symmetric_difference(old, contents(txn), std::back_inserter(differing));
    for (const auto& [id, value] : differing) {
      if (listed.contains(id)) continue;
      world_.record(Complaint{
          fmt::format("the changes since commit {} miss o{:x}", from.commit, fmt::underlying(id))});
    }
  });
}

void Worker::change_spare_file() {
  const std::uint64_t name = steps_.any_spare_name();
  update([&](Recording& txn) {
    std::optional<FileId> file = txn.file(name);
    if (file && dice_.percent(10)) return txn.drop_file(name, *file);
    if (!file) file = txn.create_file(name);
    for (const ObjectId id : txn.scan(file.value())) {
      if (dice_.percent(50)) continue;
      dice_.percent(50) ? txn.erase(id, *file) : txn.write(id, steps_.fresh_bytes(*file));
    }
    txn.create(*file, steps_.fresh_bytes(*file, dice_.scale(100, 10'000)));
  });
}

void Worker::revert_spare_file(const RevisionInfo& to) {
  const std::uint64_t name = steps_.any_spare_name();
  std::optional<FileId> file;
  std::map<ObjectId, Value> objects;
  read_revision(to, [&](Recording& txn) {
    file = txn.file(name);
    if (!file) return;
    for (const ObjectId id : txn.scan(*file)) objects[id] = value_of(txn.find(id));
  });
  if (file) update([&](Recording& txn) { txn.revert(name, *file, to.revision, objects); });
}

void Worker::audit_revisions() {
  const std::vector<RevisionInfo> all = list_revisions();
  for (const RevisionInfo& info : all) {
    read_revision(info, [&](Recording& txn) { steps_.read_everything(txn); });
    compare_revisions(all.front(), info);
  }
}

}  // namespace strake::history
