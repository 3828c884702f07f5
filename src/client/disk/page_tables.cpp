#include "disk/page_tables.hpp"

#include <sqlite3.h>

#include <algorithm>

#include "model/limits.hpp"

namespace strake::disk {
namespace {

namespace fs = std::filesystem;

// Two of Strake's pages fit one of SQLite's.
constexpr std::uint64_t sqlite_page_bytes = 16 * limits::kib;
constexpr std::uint64_t log_index_bytes = 32 * limits::kib;

// The bodies are apart, so that listing and touching read and write little.
constexpr const char* schema = R"(
  CREATE TABLE bodies (id INTEGER PRIMARY KEY, sealed BLOB);
  CREATE TABLE entries (scope INTEGER, page INTEGER, version INTEGER, epoch INTEGER, used INTEGER,
                        body INTEGER, PRIMARY KEY (scope, page)) WITHOUT ROWID;
  CREATE INDEX by_use ON entries (used);
  PRAGMA user_version = 1;
)";

std::uint64_t as_number(Scope scope) { return static_cast<std::uint64_t>(scope); }

fs::path beside(fs::path file, const char* suffix) { return file += suffix; }

}  // namespace

Budget::Budget(std::uint64_t folder_bytes)
    : log(std::min<std::uint64_t>(folder_bytes / 4, 32 * limits::mib)),
      batch(log / 16),
      tables(folder_bytes - log - log_index_bytes) {}

PageTables::PageTables(fs::path file, bool remote, std::chrono::milliseconds patience)
    : file_(std::move(file)), remote_(remote), sqlite_(file_, patience) {
  std::error_code ignored;  // Its folder is private anyway. SQLite's other files take its mode.
  fs::permissions(file_, fs::perms::owner_read | fs::perms::owner_write, ignored);
}

// The tables go last, or a new file could meet an old log.
void PageTables::discard(const fs::path& file) {
  std::error_code ignored;
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) {
    fs::remove(beside(file, suffix), ignored);
  }
}

bool PageTables::has_tables() {
  return has_tables_ = has_tables_ || sqlite_.run("PRAGMA user_version") == 1;
}

std::vector<PageTables::Found> PageTables::load(Scope scope, std::span<const PageId> pages,
                                                std::uint64_t& damaged) {
  std::vector<Found> found;
  if (!has_tables()) return found;
  sqlite_.run("BEGIN");
  for (const PageId page : pages) {
    if (auto one = find(scope, page, damaged)) found.push_back(std::move(*one));
  }
  sqlite_.run("COMMIT");
  return found;
}

std::optional<PageTables::Found> PageTables::find(Scope scope, PageId page,
                                                  std::uint64_t& damaged) {
  std::optional<Found> found;
  const auto take = [&](const Query& row) {
    auto stored = StoredPage::unseal(scope, page, row.bytes(0));
    if (stored) found = {std::move(*stored), row.number(1)};
    damaged += stored ? 0 : 1;
  };
  sqlite_.for_each(
      take,
      "SELECT sealed, used FROM entries JOIN bodies ON id = body WHERE scope = ? AND page = ?",
      as_number(scope), page);
  return found;
}

std::vector<PageStamp> PageTables::list(Scope scope, PageId around) {
  std::vector<PageStamp> stamps;
  if (!has_tables()) return stamps;
  const auto take = [&](const Query& row) {
    stamps.push_back({static_cast<PageId>(row.number(0)), row.number(1), row.number(2)});
  };
  for (const char* side : {"SELECT page, version, epoch FROM entries WHERE scope = ? AND page >= ? "
                           "ORDER BY page LIMIT ?",
                           "SELECT page, version, epoch FROM entries WHERE scope = ? AND page < ? "
                           "ORDER BY page DESC LIMIT ?"}) {
    sqlite_.for_each(take, side, as_number(scope), around, client::CacheStore::most_listed);
  }
  return stamps;
}

// With a write-ahead log no read waits for a write, but its index is shared memory, which other
// machines would not see. Nothing is forced, so no lock is held while a busy disk catches up. At
// worst a power cut then damages the file.
void PageTables::prepare_to_write() {
  if (std::exchange(writing_, true)) return;
  sqlite_.run_script("PRAGMA synchronous = OFF");
  if (!has_tables()) sqlite_.run_script("PRAGMA page_size = 16384; PRAGMA auto_vacuum = FULL");
  sqlite_.run_script(remote_ ? "PRAGMA journal_mode = TRUNCATE" : "PRAGMA journal_mode = WAL");
  sqlite_.run_script(
      "PRAGMA wal_autocheckpoint = 0; PRAGMA secure_delete = FAST;"
      "PRAGMA cache_size = -4096");
  if (has_tables()) return;
  sqlite_.run("BEGIN IMMEDIATE");
  if (!has_tables()) sqlite_.run_script(schema);
  sqlite_.run("COMMIT");
}

// A process that is suspended in a read keeps the log from being emptied. Then nothing is written.
void PageTables::bound_log(const Budget& budget) {
  std::error_code none;
  const std::uintmax_t size = fs::file_size(beside(file_, "-wal"), none);
  if (none || size <= budget.log / 2) return;
  if (sqlite_.run("PRAGMA wal_checkpoint(TRUNCATE)") != 0) throw SqliteError(SQLITE_BUSY);
}

void PageTables::empty_log() {
  sqlite_.run_script("PRAGMA busy_timeout = 0; PRAGMA wal_checkpoint(TRUNCATE)");
}

void PageTables::write(std::span<const Saving> pages, std::span<const PageKey> touched,
                       std::uint64_t now, const Budget& budget) {
  prepare_to_write();
  const auto in_transaction = [&](auto body) {
    bound_log(budget);
    sqlite_.run("BEGIN IMMEDIATE");
    body();
    sqlite_.run("COMMIT");
  };
  while (bytes_in_use() > budget.tables + budget.batch) {  // The bound has been lowered.
    in_transaction([&] { evict_to(std::max(bytes_in_use(), budget.batch) - budget.batch); });
  }
  in_transaction([&] {
    for (const PageKey key : touched) {
      sqlite_.run("UPDATE entries SET used = ? WHERE scope = ? AND page = ?", now,
                  as_number(key.scope), key.page);
    }
    for (const Saving& saving : pages) put(saving, now);
    evict_to(budget.tables);
  });
}

void PageTables::put(const Saving& saving, std::uint64_t now) {
  const PageKey key{saving.scope, saving.page.stamp.page};
  StoredPage kept = saving.page;
  std::uint64_t damaged = 0;
  if (auto old = find(key.scope, key.page, damaged)) {
    old->page.absorb(std::move(kept));
    kept = std::move(old->page);
  }
  erase(key);
  const Buffer sealed = kept.seal(key.scope);
  sqlite_.run("INSERT INTO bodies (sealed) VALUES (?)", sealed.bytes());
  sqlite_.run("INSERT INTO entries VALUES (?, ?, ?, ?, ?, last_insert_rowid())",
              as_number(key.scope), key.page, kept.stamp.version, kept.stamp.epoch, now);
}

void PageTables::erase(PageKey key) {
  sqlite_.run(
      "DELETE FROM bodies WHERE id = (SELECT body FROM entries WHERE scope = ? AND page = ?)",
      as_number(key.scope), key.page);
  sqlite_.run("DELETE FROM entries WHERE scope = ? AND page = ?", as_number(key.scope), key.page);
}

std::uint64_t PageTables::bytes_in_use() {
  return (sqlite_.run("PRAGMA page_count") - sqlite_.run("PRAGMA freelist_count")) *
         sqlite_page_bytes;
}

void PageTables::evict_to(std::uint64_t bytes) {
  std::optional<PageKey> last;
  while (bytes_in_use() > bytes) {
    std::optional<PageKey> oldest;
    const auto take = [&](const Query& row) {
      oldest = {Scope{row.number(0)}, static_cast<PageId>(row.number(1))};
    };
    sqlite_.for_each(take, "SELECT scope, page FROM entries ORDER BY used LIMIT 1");
    // Only damage leaves bodies with no entry, or an entry that cannot be erased.
    if (!oldest || oldest == std::exchange(last, oldest)) throw SqliteError(SQLITE_CORRUPT);
    erase(*oldest);
  }
}

}  // namespace strake::disk
