#include "disk/folder_store.hpp"

#include <unistd.h>

#include <condition_variable>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/containers.hpp"
#include "disk/file_access.hpp"
#include "model/limits.hpp"
#include "net/threads.hpp"

namespace strake::disk {
namespace {

using namespace std::chrono_literals;

// A fast link outruns the disk. Beyond this, pages are dropped rather than hold up the reader.
constexpr std::size_t most_waiting_bytes = 128 * limits::mib;
constexpr std::size_t most_waiting_touches = 256 * 1024;
constexpr std::size_t touches_at_once = 1024;
// Pages that come or change again within this time are written together, and once.
constexpr auto gathering_time = 100ms;
// A process that is suspended with the file locked must not slow every read.
constexpr auto readers_rest = 30s;
// A page's use is recorded once by each process, and then this seldom.
constexpr std::chrono::microseconds between_touches = 1h;

// Of the day, since it is compared between processes. It only decides what is dropped first.
std::uint64_t microseconds_now() {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

std::size_t weight_of(const StoredPage& page) { return 2 * sizeof page + page.part.image.size(); }

class FolderStore final : public client::CacheStore {
 public:
  FolderStore(const std::filesystem::path& folder, std::uint64_t bytes)
      : folder_(folder), budget_(bytes) {}
  FolderStore(const FolderStore&) = delete;
  FolderStore& operator=(const FolderStore&) = delete;
  ~FolderStore() override {
    const std::scoped_lock lock(mutex_);
    closing_ = true;
    work_.notify_one();
  }

  std::vector<StoredPage> load(Scope scope, std::span<const PageId> pages) override;
  std::vector<PageStamp> list(Scope scope, PageId around) override;
  void save(Scope scope, StoredPage page) override;
  [[nodiscard]] std::uint64_t failures() const override { return failures_; }

 private:
  using Pages = std::map<PageKey, StoredPage>;
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] std::vector<StoredPage> unwritten(Scope scope, std::span<const PageId> pages);
  void touch(Scope scope, std::span<const PageTables::Found> found);
  void write_until_closed();
  [[nodiscard]] bool write_batch(Lock& lock);

  const PrivateFolder folder_;
  const Budget budget_;
  const std::uint64_t opened_ = microseconds_now();
  std::atomic<std::uint64_t> failures_ = 0;
  FileAccess reading_{folder_, failures_, readers_rest};
  FileAccess writing_{folder_, failures_, {}};

  std::mutex mutex_;  // Guards the rest, and is never held while waiting for the disk.
  std::condition_variable work_;
  Pages waiting_;
  Pages taken_;  // By the writer, which removes each once it is written.
  std::size_t unwritten_bytes_ = 0;
  std::vector<PageKey> touched_;
  bool closing_ = false;

  std::jthread writer_ = net::start_thread("strake-cache", [this] { write_until_closed(); });
};

// What is unwritten is looked at first, or a page could move to the file unseen.
std::vector<StoredPage> FolderStore::load(Scope scope, std::span<const PageId> pages) {
  std::vector<StoredPage> newer = unwritten(scope, pages);
  std::vector<PageTables::Found> found;
  std::uint64_t damaged = 0;
  reading_.use([&](PageTables& tables) { found = tables.load(scope, pages, damaged); });
  failures_ += damaged;
  touch(scope, found);

  std::vector<StoredPage> loaded;
  auto next_found = found.begin();
  auto next_newer = newer.begin();
  for (const PageId page : pages) {
    const bool on_disk = next_found != found.end() && next_found->page.stamp.page == page;
    if (on_disk) loaded.push_back(std::move(next_found++->page));
    if (next_newer == newer.end() || next_newer->stamp.page != page) continue;
    on_disk ? loaded.back().absorb(std::move(*next_newer++))
            : loaded.push_back(std::move(*next_newer++));
  }
  return loaded;
}

std::vector<StoredPage> FolderStore::unwritten(Scope scope, std::span<const PageId> pages) {
  const std::scoped_lock lock(mutex_);
  std::vector<StoredPage> found;
  for (const PageId page : pages) {
    const StoredPage* older = find_in(taken_, {scope, page});
    const StoredPage* newer = find_in(waiting_, {scope, page});
    if (older != nullptr) found.push_back(*older);
    if (newer != nullptr) older != nullptr ? found.back().absorb(*newer) : found.push_back(*newer);
  }
  return found;
}

void FolderStore::touch(Scope scope, std::span<const PageTables::Found> found) {
  const std::uint64_t recent = std::max(opened_, microseconds_now() - between_touches.count());
  const std::scoped_lock lock(mutex_);
  for (const auto& [page, used] : found) {
    if (used >= recent || touched_.size() == most_waiting_touches) continue;
    if (touched_.empty()) work_.notify_one();
    touched_.push_back({scope, page.stamp.page});
  }
}

std::vector<PageStamp> FolderStore::list(Scope scope, PageId around) {
  std::vector<PageStamp> stamps;
  reading_.use([&](PageTables& tables) { stamps = tables.list(scope, around); });
  return stamps;
}

void FolderStore::save(Scope scope, StoredPage page) {
  if (page.part.image.size() > budget_.log / 4) return;
  const std::scoped_lock lock(mutex_);
  if (unwritten_bytes_ > most_waiting_bytes) return;
  if (waiting_.empty()) work_.notify_one();
  const auto [kept, added] = waiting_.try_emplace({scope, page.stamp.page}, page);
  if (!added) {
    unwritten_bytes_ -= weight_of(kept->second);
    kept->second.absorb(std::move(page));
  }
  unwritten_bytes_ += weight_of(kept->second);
}

void FolderStore::write_until_closed() {
  const auto has_work = [&] { return !waiting_.empty() || !touched_.empty(); };
  bool wrote = false;
  Lock lock(mutex_);
  while (!closing_ || has_work()) {
    work_.wait(lock, [&] { return closing_ || has_work(); });
    if (unwritten_bytes_ < budget_.batch) {
      work_.wait_for(lock, gathering_time, [&] { return closing_; });
    }
    taken_.swap(waiting_);
    while (!taken_.empty() || (!touched_.empty() && waiting_.empty())) {
      wrote = write_batch(lock);
      if (!wrote && closing_) return;
    }
  }
  lock.unlock();
  if (wrote) writing_.use([](PageTables& tables) { tables.empty_log(); });
}

// What cannot be written is dropped.
bool FolderStore::write_batch(Lock& lock) {
  std::vector<PageTables::Saving> pages;
  std::size_t bytes = 0;
  auto end = taken_.begin();
  for (; end != taken_.end() && bytes < budget_.batch; ++end) {
    pages.push_back({end->first.scope, end->second});
    bytes += weight_of(end->second);
  }
  const auto last = std::span(touched_).last(std::min(touched_.size(), touches_at_once));
  const std::vector touched(last.begin(), last.end());
  touched_.resize(touched_.size() - touched.size());
  lock.unlock();
  const bool wrote = writing_.use(
      [&](PageTables& tables) { tables.write(pages, touched, microseconds_now(), budget_); });
  lock.lock();
  taken_.erase(taken_.begin(), end);
  unwritten_bytes_ -= bytes;
  return wrote;
}

}  // namespace

std::shared_ptr<client::CacheStore> open_store(const std::filesystem::path& folder,
                                               std::uint64_t bytes) try {
  if (bytes < least_folder_bytes) {
    throw Misuse(fmt::format("Options::cache_folder_bytes must be at least {} MiB",
                             least_folder_bytes / limits::mib));
  }
  // A forked child has no writer to wait for, and the store's mutex may be held for good.
  const auto destroy = [owner = getpid()](FolderStore* store) {
    if (getpid() == owner) delete store;
  };
  return std::shared_ptr<FolderStore>(new FolderStore(folder, bytes), destroy);
} catch (const std::system_error& error) {
  throw LimitExceeded(
      fmt::format("cannot start the thread that writes the cache: {}", error.code().message()));
}

}  // namespace strake::disk
