#include "backup/take.hpp"

#include <thread>

#include "backup/new_folder.hpp"
#include "client/page_scan.hpp"
#include "folder/accounts.hpp"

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
  explicit PageFiles(NewFolder& folder) : folder_(folder) { begin(); }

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
  void begin() { file_ = folder_.make_file(page_file_name(ends_.size()), pages_kind); }
  void end() {
    ends_.push_back(file_->end());
    file_->seal();
  }

  NewFolder& folder_;
  std::optional<RecordWriter> file_;
  std::vector<RecordPoint> ends_;
};

}  // namespace

Manifest take(client::Client& client, const std::filesystem::path& destination,
              const OnProgress& progress) {
  NewFolder folder(destination);
  client::Work view(client);
  Manifest manifest{view.inventory(/*credentials=*/true)};
  if (has_first_format(manifest.inventory.credentials.value().keys)) {
    throw Denied("the server is of an earlier release; back it up with its own `strake`");
  }
  const protocol::BackupDate date = view.note_backup(/*finished=*/false);
  manifest.taken = date.time;

  std::vector<PageRun> runs;
  std::uint64_t total = 0;
  for (const Extent& extent : manifest.inventory.extents) {
    runs.push_back({static_cast<PageId>(runs.size() * extent_pages), extent.pages});
    total += extent.pages;
  }
  PageFiles files(folder);
  Pacer pacer(client);
  client::PageScan scan(view, runs);
  for (std::uint64_t done = 0; auto step = scan.next(); progress(++done, total)) {
    pacer.after(step->page.size());
    if (step->page.count() > 0) files.add({step->id, std::move(step->page)});
  }
  manifest.page_files = files.finish();

  RecordWriter file = folder.make_file(manifest_name, manifest_kind);
  file.add(manifest);
  file.add(date.epoch);
  file.seal();
  folder.keep();
  try {
    view.note_backup(/*finished=*/true);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // The backup is whole. The server goes on holding its archive to an earlier one.
  }
  return manifest;
}

}  // namespace strake::backup
