#pragma once
#include <fstream>
#include <map>

#include <nlohmann/json.hpp>

#include "server/commands.hpp"
#include "support/database_test.hpp"

namespace strake::test {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::StartsWith;

// All that a user can see of a database.
using Contents = std::map<std::string, std::string>;

// Of the present, or of a revision.
Contents contents_of(Database& db, const auto&... revision) {
  const auto number = [](auto id) { return std::to_string(static_cast<std::uint64_t>(id)); };
  return db.view(
      [&](View& view) {
        Contents all;
        for (const auto& [name, id] : view.names()) all["name " + std::string(name)] = number(id);
        for (const auto& [name, file] : view.files()) {
          all["file " + std::string(name)] = number(file);
          for (const auto& [id, bytes] : view.scan(file))
            all[number(file) + number(id)] = text_of(bytes);
        }
        for (const auto& [name, index] : view.indexes()) {
          all["index " + std::string(name)] = number(index);
          for (const auto& [key, id] : view.scan(index)) {
            all["key " + number(index) + std::string(key)] = number(id);
          }
        }
        return all;
      },
      revision...);
}

// In place, so that a server which is using the file sees no other change.
inline void flip_byte(const fs::path& path, std::size_t offset) {
  const auto flipped = static_cast<char>(read_file(path).at(offset) ^ 1);
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  EXPECT_TRUE(file.seekp(static_cast<std::streamoff>(offset)).put(flipped).flush());
}

// A server whose database has something of every kind.
class Operations : public testing::Test {
  // What a backup or an archive shows must not rest on the machine.
  [[maybe_unused]] bool is_unanchored_ = (do_without_anchors(), true);

  [[nodiscard]] Command with_archive(Command flags) const {
    flags.insert(flags.end(), {"--archive", archive, "--archive-limit", "16MiB"});
    return flags;
  }

 public:
  explicit Operations(bool archiving = false, const Command& wrapper = {}, Command flags = {})
      : server(
            {.wrapper = wrapper, .flags = archiving ? with_archive(std::move(flags)) : Command{}}) {
    db.update([&](Transaction& tx) {
      parts.clear();  // It runs again if a stall ends the session.
      file = tx.create_file("parts");
      const IndexId index = tx.create_index("by number");
      for (int i = 0; i < 1500; ++i) {
        parts.push_back(tx.create(file, bytes_of("part " + std::to_string(i))));
        tx.bind(index, "P-" + std::to_string(i), parts.back());
      }
      tx.bind("empty", tx.create(tx.create_file("odd \"\n\xff"), {}));
      tx.bind(std::string("gr\xc3\xb6\xc3\x9f"
                          "e\0",
                          8),
              tx.create(file, bytes_of(noise(5000))));
      tx.bind("drawing", tx.create(file, bytes_of(noise(2'500'000))));
      std::ignore = tx.create_index("unused");
    });
  }

  std::string noise(std::size_t size) {
    std::string bytes(size, 0);
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  [[nodiscard]] Database connect(Options options = {}) const {
    return Database::connect(server.url(), std::move(options));
  }
  [[nodiscard]] Ran ask(const Command& command) const { return run_at(server.url(), command); }
  [[nodiscard]] nlohmann::json status() const {
    return nlohmann::json::parse(ask({"status", "--json"}).out);
  }
  [[nodiscard]] std::string get(const std::string& path) const {
    const std::string address = status().at("metrics");
    return run({"curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}",
                address + path})
        .out;
  }

  // Serves what `strake COMMAND DIR` makes, in place of the database.
  void replace_database(Command command) {
    server.stop();
    fs::remove_all(server.folder());
    command.push_back(server.folder());
    EXPECT_THAT(run_strake(command), succeeds());
    server.start();
  }

  // Takes ids in every way, and checks that none is among `used`.
  void expect_fresh_ids(Database& in, const std::vector<ObjectId>& used) {
    in.update([&](Transaction& tx) {
      for (int i = 0; i < 50; ++i) {
        EXPECT_EQ(std::ranges::count(used, tx.create(file, bytes_of("new"))), 0);
        EXPECT_EQ(std::ranges::count(used, tx.create_near(parts[0], bytes_of("new"))), 0);
      }
    });
  }

  // Ids that have been handed out, and of which no page shows a trace.
  std::vector<ObjectId> use_up_ids() {
    Database passing = connect();
    Transaction tx = passing.begin();
    return {tx.create(file, {}), tx.create_near(parts[0], {})};
  }

  TempFolder scratch;
  const fs::path backup = scratch.path() / "backup";
  const fs::path archive = scratch.path() / "archive";
  const fs::path target = scratch.path() / "target";
  ServerProcess server;
  Database db = connect({.label = "first"});
  FileId file{};
  std::vector<ObjectId> parts;

 private:
  std::mt19937 random_{1};
};

}  // namespace strake::test
