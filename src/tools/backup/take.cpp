#include "backup/take.hpp"

#include <list>
#include <thread>

#include <fmt/format.h>

#include "backup/new_folder.hpp"
#include "engine/page_scan.hpp"

namespace strake::backup {
namespace {

constexpr std::uint64_t page_file_bytes = std::uint64_t{1} << 30;

// While others are committing, it rests in proportion to its work: so it takes a bounded share of
// whichever disk, network or server is the slowest, with no rate to configure.
class Pacer {
 public:
  explicit Pacer(client::Client& client) : client_(client) {}

  void after(std::size_t bytes) {
    since_rest_ += bytes;
    if (since_rest_ < step_bytes) return;
    since_rest_ = 0;
    const CommitNumber newest = client_.newest_commit();
    if (std::exchange(newest_, newest) != newest) {
      std::this_thread::sleep_for(
          std::min(rest_per_work * (client_.now() - rested_), longest_rest));
    }
    rested_ = client_.now();
  }

 private:
  static constexpr std::size_t step_bytes = 512 << 10;
  static constexpr int rest_per_work = 3;
  static constexpr Duration longest_rest = std::chrono::milliseconds(200);

  client::Client& client_;
  CommitNumber newest_ = client_.newest_commit();
  Time rested_ = client_.now();
  std::size_t since_rest_ = 0;
};

class PageFiles {
 public:
  explicit PageFiles(std::filesystem::path folder) : folder_(std::move(folder)) { begin(); }

  void add(const PageRecord& record) {
    if (file_->end().offset >= page_file_bytes) {
      end();
      begin();
    }
    file_->add(record);
  }

  [[nodiscard]] std::vector<RecordPoint> finish() {
    end();
    return std::move(ends_);
  }

 private:
  void begin() { file_.emplace(folder_ / page_file_name(ends_.size()), pages_kind); }
  void end() {
    ends_.push_back(file_->end());
    file_->seal();
  }

  std::filesystem::path folder_;
  std::optional<RecordWriter> file_;
  std::vector<RecordPoint> ends_;
};

// A view of one of the states that the backup holds.
struct State {
  explicit State(client::Client& client) : view(client) {}

  client::Work view;
  RevisionEntry revision;  // Of the present state, only the commit.
};

// Those up to `commit`, oldest first. One that is being dropped just now may be left out.
std::list<State> open_revisions(client::Client& client, CommitNumber commit) {
  std::list<State> states;
  for (RevisionEntry& entry : client.revisions().entries) {
    if (entry.commit > commit) break;
    State& state = states.emplace_back(client);
    state.revision = std::move(entry);
    try {
      state.view.join(RevisionName{state.revision.record.name, state.revision.serial});
    } catch (const NotFound&) {
      states.pop_back();
    }
  }
  return states;
}

class Copier {
 public:
  Copier(client::Client& client, const std::filesystem::path& folder, const OnProgress& progress)
      : client_(client), files_(folder), pacer_(client), progress_(progress) {}

  // Copies the first state whole, and of each later one what has changed.
  std::vector<RecordPoint> copy(const std::vector<Extent>& extents, std::list<State>& revisions,
                                State& present) {
    std::vector<PageRun> runs;
    runs.reserve(extents.size());
    for (const Extent& extent : extents) {
      runs.push_back({static_cast<PageId>(runs.size() * extent_pages), extent.pages});
    }
    State* former = nullptr;
    const auto copy_state = [&](State& state) {
      former == nullptr ? copy_pages(state, runs, true) : copy_changes(*former, state);
      former = &state;
    };
    for (State& state : revisions) {
      try {
        copy_state(state);
      } catch (const Corrupt& damage) {
        throw Corrupt(
            fmt::format("{}. If `strake repair` finds nothing, only revision {:?} has "
                        "that page: drop it",
                        damage.what(), state.revision.record.name));
      }
      add_record(state.revision);
    }
    copy_state(present);
    return files_.finish();
  }

 private:
  void copy_pages(State& state, std::span<const PageRun> runs, bool first_state) {
    for (const PageRun run : runs) total_ += run.count;
    client::PageScan scan(state.view, runs);
    for (; auto step = scan.next(); progress_(++done_, total_)) {
      pacer_.after(step->page.size());
      if (step->id != revisions_page && (step->page.count() > 0 || !first_state)) {
        files_.add({step->id, std::move(step->page)});
      }
    }
  }

  void copy_changes(const State& former, State& state) {
    for (PageId first = 0;;) {
      const auto runs =
          client_.changed_pages({former.revision.commit, state.revision.commit, first});
      if (runs.empty()) return;
      copy_pages(state, runs, false);
      first = runs.back().first + runs.back().count;
    }
  }

  void add_record(const RevisionEntry& revision) {
    RedoBuilder builder;
    const Buffer record = encode(revision.record);
    builder.put(object_id(revisions_page, revision.serial), Kind::internal, record.bytes());
    const Redo redo = builder.finish();
    records_ = apply_redo(records_, {&redo.pages().front().records, 1});
    files_.add({revisions_page, records_});
  }

  client::Client& client_;
  PageFiles files_;
  Pacer pacer_;
  const OnProgress& progress_;
  Page records_;  // Of the revisions so far.
  std::uint64_t done_ = 0;
  std::uint64_t total_ = 0;
};

}  // namespace

Manifest take(client::Client& client, const std::filesystem::path& destination,
              const OnProgress& progress) {
  NewFolder folder(destination);
  State present(client);
  Manifest manifest{present.view.inventory(/*credentials=*/true)};
  present.revision.commit = manifest.inventory.commit;
  std::list<State> revisions = open_revisions(client, manifest.inventory.commit);
  manifest.page_files =
      Copier(client, destination, progress).copy(manifest.inventory.extents, revisions, present);
  present.view.verify();  // So all of that came from one session.

  write_manifest(destination, manifest);
  folder.keep();
  try {
    client.report_backup({manifest.inventory.history, manifest.inventory.commit});
  } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch)
    // The backup is whole all the same. At worst, the server goes on asking for one.
  }
  return manifest;
}

}  // namespace strake::backup
