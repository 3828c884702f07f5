// The worker's use of revisions.
#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {
namespace {

constexpr std::size_t usual_revisions = 4;

}  // namespace

std::vector<Revision> Worker::list_revisions() {
  RevisionCall call{RevisionCall::Kind::list, world_.machine, world_.process, world_.now()};
  std::vector<Revision> revisions = database_.revisions();
  call.end = world_.now();
  for (const Revision& revision : revisions) call.revisions.push_back(revision.commit);
  world_.record(std::move(call));
  return revisions;
}

void Worker::use_revisions() {
  const std::vector<Revision> revisions = list_revisions();
  try {
    if (revisions.empty() || dice_.percent(25)) {
      revisions.size() < dice_.between(1, 2 * usual_revisions)
          ? create_revision()
          : drop_revision(dice_.pick(revisions));
    } else if (dice_.percent(70)) {
      read_revision(dice_.pick(revisions), [&](Recording& txn) { steps(txn); });
    } else {
      const Revision& from = dice_.pick(revisions);
      compare_revisions(from, dice_.pick(revisions));
    }
  } catch (const NotFound&) {
    std::ignore = list_revisions();  // The checker then wants to know who dropped it.
  } catch (const OutcomeUnknown&) {
    return;  // The id is the library's own, so the history has no attempt for it.
  }
}

// Few names, so that workers contend for them, and a dropped one comes back as another.
void Worker::create_revision() {
  const std::string name = fmt::format("revision {}", dice_.below(2 * usual_revisions));
  const Duration begin = world_.now();
  try {
    const CommitNumber commit = database_.create_revision(name).commit;
    world_.record(RevisionCall{
        RevisionCall::Kind::create, world_.machine, world_.process, begin, world_.now(), {commit}});
  } catch (const AlreadyExists&) {
    return;
  } catch (const LimitExceeded&) {
    return;  // The disk is full.
  }
}

void Worker::drop_revision(const Revision& revision) {
  RevisionCall call{RevisionCall::Kind::drop, world_.machine,   world_.process, world_.now(),
                    Duration::max(),          {revision.commit}};
  world_.record(call);
  try {
    database_.drop_revision(revision);
  } catch (const Denied&) {
    return;
  }
  call.end = world_.now();
  world_.record(call);
}

void Worker::read_revision(const Revision& revision, const Body& body) {
  Surroundings past = world_;
  past.record = [&](Event event) {
    if (auto* attempt = std::get_if<Attempt>(&event)) {
      event = Retrospect{world_.process, revision.commit, std::exchange(attempt->operations, {})};
    }
    world_.record(std::move(event));
  };
  database_.view(
      [&](View& view) {
        Recording txn(past, view, world_.now());
        body(txn);
        if (dice_.percent(10)) grapevine_.snapshots.tell(txn.share());
      },
      revision);
}

void Worker::compare_revisions(const Revision& from, const Revision& to) {
  Comparison comparison{world_.process, from.commit, to.commit};
  for (const Difference& difference : database_.changes(from, to)) {
    comparison.listed.emplace_back(difference.object, difference.kind);
  }
  world_.record(std::move(comparison));
}

void Worker::audit_revisions() {
  const std::vector<Revision> revisions = list_revisions();
  for (const Revision& revision : revisions) {
    read_revision(revision, [&](Recording& txn) { steps_.read_everything(txn); });
    compare_revisions(revisions.front(), revision);
  }
}

}  // namespace strake::history
