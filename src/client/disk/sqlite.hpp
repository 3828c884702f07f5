#pragma once
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include <strake/ids.hpp>

struct sqlite3;
struct sqlite3_stmt;

// As much of SQLite as the cache needs, with ownership and exceptions. One thread at a time.
namespace strake::disk {

class SqliteError : public std::runtime_error {
 public:
  explicit SqliteError(int code);

  // Whether the file's contents are at fault, and not the system, a lock or a lack of room.
  [[nodiscard]] bool is_damage() const;
  [[nodiscard]] bool is_busy() const;

 private:
  int code_;
};

// One run of a statement, which ends with this object.
class Query {
 public:
  explicit Query(sqlite3_stmt* statement) : statement_(statement) {}
  Query(const Query&) = delete;
  Query& operator=(const Query&) = delete;
  ~Query();

  // Parameters count from 1, and columns from 0. Bytes must outlive the query.
  void bind(int index, std::uint64_t number);
  void bind(int index, Bytes bytes);
  // Says whether there is another row.
  [[nodiscard]] bool next();
  [[nodiscard]] std::uint64_t number(int column) const;
  [[nodiscard]] Bytes bytes(int column) const;  // Until next().

 private:
  sqlite3_stmt* statement_;
};

class Sqlite {
 public:
  // Makes the file if there is none. It waits at most `patience` for each lock.
  Sqlite(const std::filesystem::path& file, std::chrono::milliseconds patience);

  // Calls `each(const Query&)` for every row. `sql` is a literal, and is compiled once.
  template <class Each, class... Parameters>
  void for_each(Each each, const char* sql, const Parameters&... parameters) {
    Query query(statement(sql));
    [[maybe_unused]] int index = 0;
    (query.bind(++index, parameters), ...);
    while (query.next()) each(std::as_const(query));
  }
  // Gives the first column of the last row, or zero.
  template <class... Parameters>
  std::uint64_t run(const char* sql, const Parameters&... parameters) {
    std::uint64_t result = 0;
    for_each([&](const Query& row) { result = row.number(0); }, sql, parameters...);
    return result;
  }
  void run_script(const std::string& sql);
  // Whether the file has been deleted or replaced since it was opened.
  [[nodiscard]] bool has_moved() const;

 private:
  [[nodiscard]] sqlite3_stmt* statement(const char* sql);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace strake::disk
