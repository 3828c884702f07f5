#pragma once
#include <future>

#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "support/dice.hpp"
#include "support/server_process.hpp"

namespace strake::test {

inline std::string text(View& view, ObjectId id) { return std::string(text_of(view.read(id))); }

inline std::string text(Database& db, ObjectId id) {
  return db.view([&](View& view) { return text(view, id); });
}

inline void set(Database& db, ObjectId id, std::string_view value) {
  db.update([&](Transaction& tx) { tx.write(id, bytes_of(value)); });
}

inline void increment(Transaction& tx, ObjectId id) {
  tx.write(id, bytes_of(std::to_string(std::stoi(text(tx, id)) + 1)));
}

// The E that `f` throws. Anything else fails the test.
template <class E, class F>
E thrown(F f) {
  try {
    f();
  } catch (const E& error) {
    return error;
  }
  throw std::logic_error("nothing was thrown");
}

// Calls f(0) to f(count - 1) at once, and passes on what they throw.
template <class F>
void in_parallel(int count, F f) {
  std::vector<std::future<void>> threads;
  threads.reserve(count);
  for (int i = 0; i < count; ++i) threads.push_back(std::async(std::launch::async, f, i));
  for (auto& thread : threads) thread.get();
}

// A server of its own, two connections to it, and a file.
class DatabaseTest : public testing::Test {
 public:
  [[nodiscard]] Database connect(Options options = {}) const {
    return Database::connect(server.url(), std::move(options));
  }

  ObjectId create(std::string_view value) {
    return db.update([&](Transaction& tx) { return tx.create(file, bytes_of(value)); });
  }

  ServerProcess server;
  Database db = connect({.label = "first"});
  Database other = connect({.label = "second"});
  FileId file = db.update([](Transaction& tx) { return tx.create_file("parts"); });
};

}  // namespace strake::test
