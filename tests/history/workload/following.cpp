// The worker's use of watches and shared snapshots.
#include <algorithm>

#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {
namespace {

using namespace std::chrono_literals;

// Longer than any session can last without hearing from the server.
constexpr auto time_for_news = 10s;

// One for each commit, in order.
bool has_its_authors(const News& news) {
  std::set<CommitNumber> commits;
  for (const Change& change : news.changes) commits.insert(change.commit);
  return std::ranges::equal(commits, news.authors, {}, {}, &Author::commit);
}

}  // namespace

void Worker::note_authors(const News& news, Telling& telling) {
  if (!has_its_authors(news)) {
    world_.record(Complaint{fmt::format("a watch of process {} lacked authors", world_.process)});
  }
  for (const Author& author : news.authors) {
    const std::optional<Process> process = process_in(author.label);
    if (process) telling.authors.emplace_back(author.commit, *process);
  }
}

void Worker::watch() {
  std::vector<Layout::Fixture> fixtures(dice_.scale(1, 12));
  std::ranges::generate(fixtures, [&] { return steps_.any_fixture(); });
  if (shape_.totals > 0) fixtures.push_back(dice_.pick(steps_.layout().totals));
  Telling telling{world_.machine, world_.process};
  for (const Layout::Fixture& fixture : fixtures) telling.watched.push_back(fixture.id);
  std::vector<FileId> files;
  if (dice_.percent(40)) files.push_back(fixtures[0].file);
  // With a file, its objects are watched through it alone.
  std::vector<ObjectId> objects;
  for (const Layout::Fixture& fixture : fixtures) {
    if (std::ranges::count(files, fixture.file) == 0) objects.push_back(fixture.id);
  }

  WatchOptions options;
  if (dice_.percent(50)) options.within = std::chrono::milliseconds(dice_.below(3) * 20);
  Watch watch = database_.watch(objects, files, options);
  telling.begin = world_.now();
  const auto listen = [&](std::chrono::milliseconds wait) {
    const News news = watch.next(wait);
    if (news.reread) telling = {world_.machine, world_.process, world_.now(), telling.watched};
    for (const auto [commit, object] : news.changes) {
      if (!files.empty() && std::ranges::count(telling.watched, object) == 0) continue;
      telling.changes.emplace_back(commit, object);
    }
    note_authors(news, telling);
    if (!news.changes.empty()) world_.record(telling);
    return static_cast<bool>(news);
  };
  for (auto left = dice_.below(4); left > 0; --left) {
    if (dice_.percent(30)) steps_.think();
    listen(std::chrono::milliseconds(dice_.below(200)));
  }

  // A last change of its own shows that the watch has not fallen silent.
  update([&](Recording& txn) { txn.write(fixtures[0].id, steps_.fresh_bytes(fixtures[0].file)); });
  const std::uint64_t session = database_.counters().sessions;
  if (listen(time_for_news)) return;
  std::ignore = database_.status_json();
  if (!listen(0ms) && database_.counters().sessions == session) {
    world_.record(Complaint{fmt::format("a watch of process {} fell silent", world_.process)});
  }
}

void Worker::share_snapshot() {
  view(database_, [&](Recording& txn) {
    if (dice_.percent(70)) steps(txn);
    grapevine_.snapshots.tell(txn.share());
    steps_.think();
  });
}

void Worker::join_snapshot() {
  const std::optional<SharedView> shared = grapevine_.snapshots.hear(dice_);
  if (!shared) return;
  try {
    database_.view(
        [&](View& view) {
          Recording txn(world_, view, *shared);
          steps(txn);
          if (dice_.percent(30)) grapevine_.snapshots.tell(txn.share());
        },
        shared->token);
  } catch (const SnapshotExpired&) {
    return;  // Most tokens are dead by the time that they are heard.
  }
}

}  // namespace strake::history
