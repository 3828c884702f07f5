#include "disk/sqlite.hpp"

#include <sqlite3.h>

namespace strake::disk {
namespace {

void expect_ok(int code) {
  if (code != SQLITE_OK) throw SqliteError(code);
}

}  // namespace

SqliteError::SqliteError(int code) : std::runtime_error(sqlite3_errstr(code)), code_(code) {}

// The statements are fixed, so one that is refused has met a damaged schema or header.
bool SqliteError::is_damage() const {
  return code_ == SQLITE_CORRUPT || code_ == SQLITE_NOTADB || code_ == SQLITE_ERROR ||
         code_ == SQLITE_CONSTRAINT || code_ == SQLITE_MISMATCH || code_ == SQLITE_TOOBIG ||
         code_ == SQLITE_READONLY;
}

bool SqliteError::is_busy() const { return code_ == SQLITE_BUSY; }

Query::~Query() {
  sqlite3_reset(statement_);
  sqlite3_clear_bindings(statement_);
}

void Query::bind(int index, std::uint64_t number) {
  expect_ok(sqlite3_bind_int64(statement_, index, static_cast<sqlite3_int64>(number)));
}

void Query::bind(int index, Bytes bytes) {
  expect_ok(sqlite3_bind_blob64(statement_, index, bytes.data(), bytes.size(), SQLITE_STATIC));
}

bool Query::next() {
  const int code = sqlite3_step(statement_);
  if (code != SQLITE_ROW && code != SQLITE_DONE) throw SqliteError(code);
  return code == SQLITE_ROW;
}

std::uint64_t Query::number(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_, column));
}

Bytes Query::bytes(int column) const {
  const auto* data = static_cast<const std::byte*>(sqlite3_column_blob(statement_, column));
  return {data,
          static_cast<std::size_t>(data != nullptr ? sqlite3_column_bytes(statement_, column) : 0)};
}

Sqlite::Sqlite(const std::filesystem::path& file, std::chrono::milliseconds patience)
    : connection_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(
      file.c_str(), &opened,
      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_PRIVATECACHE,
      nullptr);
  connection_.reset(opened);
  expect_ok(code);
  expect_ok(sqlite3_busy_timeout(opened, static_cast<int>(patience.count())));
  // Closing then neither writes nor deletes anything, so it is quick enough to precede a fork.
  expect_ok(sqlite3_db_config(opened, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
  expect_ok(sqlite3_db_config(opened, SQLITE_DBCONFIG_TRUSTED_SCHEMA, 0, nullptr));
  expect_ok(sqlite3_db_config(opened, SQLITE_DBCONFIG_DEFENSIVE, 1, nullptr));
  // A mapped file turns a failed read into a signal.
  run_script("PRAGMA cell_size_check = ON; PRAGMA mmap_size = 0; PRAGMA temp_store = MEMORY");
}

void Sqlite::run_script(const std::string& sql) {
  expect_ok(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

bool Sqlite::has_moved() const {
  int moved = 0;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &moved);
  return moved != 0;
}

sqlite3_stmt* Sqlite::statement(const char* sql) {
  auto& kept = statements_.try_emplace(sql, nullptr, sqlite3_finalize).first->second;
  if (!kept) {
    sqlite3_stmt* compiled = nullptr;
    expect_ok(sqlite3_prepare_v3(connection_.get(), sql, -1, SQLITE_PREPARE_PERSISTENT, &compiled,
                                 nullptr));
    kept.reset(compiled);
  }
  return kept.get();
}

}  // namespace strake::disk
