#include "backup/take.hpp"

#include <deque>
#include <map>
#include <thread>

#include "accounts/accounts.hpp"
#include "backup/new_folder.hpp"
#include "backup/trail_backup.hpp"
#include "engine/writing/page_scan.hpp"

namespace strake::backup {
namespace {

using client::all_pages;

constexpr std::uint64_t page_file_bytes = std::uint64_t{1} << 30;
// It gives up if no view has lasted for a whole lap of the pages within this many laps.
constexpr int most_laps = 5;
constexpr int most_fruitless_views = 3;
constexpr int most_rereads = 4;
constexpr Duration first_pause_after_damage = std::chrono::milliseconds(100);
constexpr Duration longest_pause_after_damage = std::chrono::seconds(1);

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
  explicit PageFiles(NewFolder& folder) : folder_(folder) { begin(); }

  // What follows may replace pages that it has.
  void begin_next() {
    end();
    begin();
  }

  [[nodiscard]] std::size_t ended() const { return ends_.size(); }

  void add(const PageRecord& record) {
    if (file_->end().offset >= page_file_bytes) begin_next();
    file_->add(record);
  }

  [[nodiscard]] std::vector<RecordPoint> ends() const {
    std::vector<RecordPoint> all = ends_;
    all.push_back(file_->end());
    return all;
  }
  void finish() { end(); }

 private:
  void begin() { file_ = folder_.make_file(page_file_name(ends_.size()), pages_kind); }
  void end() {
    ends_.push_back(file_->end());
    file_->seal();
  }

  NewFolder& folder_;
  std::optional<RecordWriter> file_;
  std::vector<RecordPoint> ends_;
};

// Copies the pages in laps. A view that is lost is followed by another, which carries on from there
// and then copies again whatever has changed, so the backup ends as that view's state.
class Copier {
 public:
  Copier(client::Client& client, NewFolder& folder, const OnProgress& progress)
      : pacer_(std::in_place, client), files_(folder), progress_(progress) {}

  // Brings every page up to the view's state, or as many as it can before it throws. Views come in
  // the order of their states.
  void copy(client::Work& view, const protocol::Inventory& state, bool of_revision = false) {
    require_same_history(state);
    if (std::exchange(copied_, false)) files_.begin_next();
    done_ = total_ = 0;
    for (const Extent& extent : state.extents) total_ += extent.pages;
    for (std::size_t left = stretches_.size(); left > 0; --left) {
      Stretch& from = stretches_.front();
      Stretch& to = stretches_.emplace_back(Stretch{from.begin, from.begin, state.commit});
      // There may be a thousand revisions, which must not each take a request for every page.
      const auto runs = of_revision && from.commit
                            ? client::pages_changed_since(view, *from.commit, from.begin, from.end)
                            : all_in(state, from);
      copy_stretch(view, runs, from, to);
      to.end = from.end;
      laps_ += from.end == all_pages ? 1 : 0;
      stretches_.pop_front();
    }
  }

  void require_same_history(const protocol::Inventory& state) {
    if (std::exchange(history_, state.history).value_or(state.history) != state.history) {
      throw HistoryDiscarded("the database was replaced during the backup; take it again");
    }
  }

  // Repeats a copy that meets damage, which may pass. Many revisions can share a damaged page, so
  // it waits only once for each place.
  void despite_bad_reads(const std::function<void()>& copy_state) {
    for (Duration pause = first_pause_after_damage;; pause *= 2) {
      try {
        return copy_state();
      } catch (const Corrupt&) {
        if (++bad_reads_[stretches_.front().begin] > most_rereads) throw;
        std::this_thread::sleep_for(std::min(pause, longest_pause_after_damage));
      }
    }
  }

  // Passes through each revision up to `state` that it has yet to. It leaves out those that are
  // damaged, or dropped before it has them.
  void copy_revisions(client::Client& client, CommitNumber state) {
    auto [all, expiries] = client.revisions();
    expiries_ = std::move(expiries);
    forget_all_but(all);
    for (const RevisionInfo& info : all) {
      if (info.commit <= revised_through_ || info.commit > state) continue;
      try {
        despite_bad_reads([&] { copy_revision(client, info); });
      } catch (const NotFound&) {
        continue;
      } catch (const Corrupt& error) {
        left_out_.push_back({info.revision, error.what()});
      }
      revised_through_ = info.commit;
      laps_ = fruitless_ = 0;
    }
  }
  [[nodiscard]] const std::vector<UnsavedRevision>& left_out() const { return left_out_; }
  [[nodiscard]] const std::vector<SavedRevision>& revisions() const { return revisions_; }
  [[nodiscard]] const std::vector<RevisionExpiry>& expiries() const { return expiries_; }

  // After a view was lost. Says whether another is worth trying.
  [[nodiscard]] bool try_again() {
    fruitless_ = std::exchange(done_, 0) == 0 ? fruitless_ + 1 : 0;
    return laps_ < most_laps && fruitless_ < most_fruitless_views;
  }
  // The server cannot keep old versions for as long as the rests would take.
  void hurry() { pacer_.reset(); }
  void pace(std::size_t bytes) {
    if (pacer_) pacer_->after(bytes);
  }
  [[nodiscard]] std::vector<RecordPoint> ends() const { return files_.ends(); }
  void finish() { files_.finish(); }

 private:
  // Pages that the backup has as they were at one commit.
  struct Stretch {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::optional<CommitNumber> commit;  // Nothing if it has none of them.
  };

  // One that was copied for a view that has been lost may have been dropped before this view began.
  void forget_all_but(std::span<const RevisionInfo> all) {
    const auto gone = [&](const Revision& revision) {
      return std::ranges::count(all, revision, &RevisionInfo::revision) == 0;
    };
    std::erase_if(revisions_, [&](const SavedRevision& it) { return gone(it.record.revision); });
    std::erase_if(left_out_, [&](const UnsavedRevision& it) { return gone(it.revision); });
  }

  void copy_revision(client::Client& client, const RevisionInfo& info) {
    client::Work view(client);
    view.participant().join(info.revision);
    copy(view, view.inventory(/*credentials=*/false), /*of_revision=*/true);
    revisions_.push_back(
        {{info.revision, info.account, info.created}, files_.ended() + (copied_ ? 1 : 0)});
  }

  static std::vector<PageRun> all_in(const protocol::Inventory& state, const Stretch& from) {
    std::vector<PageRun> runs;
    for (std::uint64_t first = 0; const Extent& extent : state.extents) {
      const std::uint64_t begin = std::max(first, from.begin);
      const std::uint64_t end = std::min(first + extent.pages, from.end);
      if (begin < end)
        runs.push_back({static_cast<PageId>(begin), static_cast<PageId>(end - begin)});
      first += extent_pages;
    }
    return runs;
  }

  void copy_stretch(client::Work& view, std::span<const PageRun> runs, Stretch& from, Stretch& to) {
    client::PageScan scan(view, runs, from.commit);
    scan.allow_queueing(std::chrono::milliseconds(500));
    while (auto step = scan.next()) {
      pace(step->page.size());
      // This throws Corrupt for a damaged page, which no restore could use.
      const bool empty = step->page.count() == 0;
      // An empty page is recorded only if it may replace another.
      if (step->changed && (from.commit || !empty)) {
        files_.add({step->id, std::move(step->page)});
        copied_ = true;
      }
      to.end = from.begin = std::uint64_t{step->id} + 1;
      progress_(++done_, total_);
    }
  }

  std::optional<Pacer> pacer_;
  PageFiles files_;
  const OnProgress& progress_;
  std::deque<Stretch> stretches_{{0, all_pages}};  // They cover every page, the stalest first.
  std::optional<std::uint64_t> history_;
  std::vector<SavedRevision> revisions_;
  std::vector<RevisionExpiry> expiries_;
  std::vector<UnsavedRevision> left_out_;
  CommitNumber revised_through_ = 0;        // The last of those.
  bool copied_ = false;                     // Into the present file.
  std::map<std::uint64_t, int> bad_reads_;  // By the page at which copying stopped.
  std::uint64_t done_ = 0;
  std::uint64_t total_ = 0;
  int laps_ = 0;
  int fruitless_ = 0;
};

// The archive then begins a file, so that no damage in its older ones can stop this backup.
void announce(client::Client& client) {
  client::Work(client).note_backup(protocol::BackupStage::coming);
}

Taken take_in(client::Client& primary, client::Client& client, Copier& copier, TrailCopier& trail,
              NewFolder& folder) {
  client::Work view(client);
  Manifest manifest{view.inventory(/*credentials=*/true)};
  const protocol::BackupDate date = view.note_backup(protocol::BackupStage::begun);
  manifest.taken = date.time;
  copier.copy_revisions(client, manifest.inventory.commit);
  copier.despite_bad_reads([&] { copier.copy(view, manifest.inventory); });
  trail.copy_through(manifest.inventory, std::bind_front(&Copier::pace, &copier));
  manifest.page_files = copier.ends();

  folder.directory().remove(draft_of(manifest_name));  // Of a try that lost its server.
  RecordWriter file = folder.make_file(draft_of(manifest_name), manifest_kind);
  file.add(manifest);
  file.add(date.epoch);
  file.add(copier.revisions());
  file.add(copier.left_out());
  file.add(copier.expiries());
  file.add(trail.end());
  client.list_owners({.known = true}, [&](const protocol::Owners& some) {
    for (const ExtentOwners& of_extent : some.known) file.add(of_extent);
  });
  copier.require_same_history(client::Work(client).inventory(/*credentials=*/false));
  copier.finish();
  trail.finish();
  file.seal();
  // The name marks a whole backup, which no later one clears away.
  folder.expect({manifest_name});
  folder.directory().rename(draft_of(manifest_name), manifest_name);
  folder.directory().force();
  folder.keep();
  // The server goes on asking for a whole one, and holding its archive to the last.
  if (!copier.left_out().empty()) return {std::move(manifest), copier.left_out()};
  try {
    // It then no longer holds its archive to an earlier backup.
    primary.note_finished({manifest.inventory.history, manifest.inventory.commit, date.epoch});
  } catch (const Error& error) {
    return {std::move(manifest), {}, error.what()};
  }
  return {std::move(manifest)};
}

}  // namespace

Taken take(client::Client& primary, client::Client& source,
           const std::filesystem::path& destination, const OnProgress& progress) {
  NewFolder folder(destination);
  Copier copier(source, folder, progress);
  TrailCopier trail(source, folder);
  for (;;) {
    try {
      announce(primary);
      Taken taken = take_in(primary, source, copier, trail, folder);
      taken.gaps_in_trail = trail.gaps();
      return taken;
    } catch (const SnapshotExpired&) {
      if (!copier.try_again()) {
        throw SnapshotExpired(
            "the backup lost its snapshot each time that it tried, so it has no one state. Unless "
            "an administrator ended them, pages change faster than it copies them, and the server "
            "lacks the disk or memory to keep their old versions. Give it more, or back up over a "
            "faster link or at a quieter time");
      }
      copier.hurry();
    } catch (const Unavailable&) {
      if (primary.timed_out() || source.timed_out() || !copier.try_again()) throw;
    }
  }
}

}  // namespace strake::backup
