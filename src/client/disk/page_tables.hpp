#pragma once
#include <compare>

#include "disk/sqlite.hpp"
#include "engine/cache_store.hpp"

namespace strake::disk {

using client::PageStamp;
using client::Scope;
using client::StoredPage;

struct PageKey {
  Scope scope{};
  PageId page = 0;
  auto operator<=>(const PageKey&) const = default;
};

// How a bound on the folder is shared out between SQLite's files.
struct Budget {
  explicit Budget(std::uint64_t folder_bytes);

  std::uint64_t log;    // The log is emptied when it is half of this.
  std::uint64_t batch;  // Of pages, in one transaction.
  std::uint64_t tables;
};

// One connection to the file of cached pages, which other threads and processes share. Nothing
// that it reads is trusted without its seal. Calls throw SqliteError, after which it is of no use.
class PageTables {
 public:
  struct Found {
    StoredPage page;
    std::uint64_t used = 0;  // When it was last saved or touched, in the caller's own unit.
  };
  struct Saving {
    Scope scope{};
    StoredPage page;
  };

  // It writes nothing until it is asked to.
  PageTables(std::filesystem::path file, bool remote, std::chrono::milliseconds patience);
  // Deletes all of the file. Its other users notice, and go over to the next.
  static void discard(const std::filesystem::path& file);
  [[nodiscard]] bool has_moved() const { return sqlite_.has_moved(); }

  // Adds one to `damaged` for each page whose seal is broken.
  [[nodiscard]] std::vector<Found> load(Scope scope, std::span<const PageId> pages,
                                        std::uint64_t& damaged);
  [[nodiscard]] std::vector<PageStamp> list(Scope scope, PageId around);

  // Makes room by dropping the least recently used.
  void write(std::span<const Saving> pages, std::span<const PageKey> touched, std::uint64_t now,
             const Budget& budget);
  // So that the next process need not read it. It waits for no one.
  void empty_log();

 private:
  [[nodiscard]] bool has_tables();
  void prepare_to_write();
  void bound_log(const Budget& budget);
  [[nodiscard]] std::optional<Found> find(Scope scope, PageId page, std::uint64_t& damaged);
  void put(const Saving& saving, std::uint64_t now);
  void erase(PageKey key);
  [[nodiscard]] std::uint64_t bytes_in_use();
  void evict_to(std::uint64_t bytes);

  const std::filesystem::path file_;
  const bool remote_;
  Sqlite sqlite_;
  bool has_tables_ = false;
  bool writing_ = false;
};

}  // namespace strake::disk
