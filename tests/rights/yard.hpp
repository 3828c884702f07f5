#pragma once
#include <fmt/format.h>
#include <strake/strake.hpp>

#include "server/commands.hpp"

namespace strake::test {

using testing::HasSubstr;

// Matches a function that throws Denied with those words.
[[nodiscard]] inline auto is_denied(const std::string& words) {
  return testing::ThrowsMessage<Denied>(HasSubstr(words));
}

// One block of a vessel: a file of parts, an index of them, and drawings of three sizes.
struct Block {
  static constexpr int part_count = 1500;  // Their index has several leaves.

  std::string name;
  FileId file{};
  IndexId index{};
  std::vector<ObjectId> parts{};
  ObjectId sketch{};   // One chunk.
  ObjectId drawing{};  // Several.
  ObjectId scan{};     // It was uploaded, and its chunks are listed in another.

  [[nodiscard]] std::string key(int part) const { return fmt::format("{}-key-{:05}", name, part); }
  [[nodiscard]] std::string text(std::size_t size) const {
    std::string bytes;
    while (bytes.size() < size) bytes += fmt::format("{}-text-{} ", name, bytes.size());
    return bytes.substr(0, size);
  }
};

// A subcontractor, `sub`, may write the block "deck" and its index, and add to the totals. It has
// no right to the block "secret".
class Yard : public testing::Test {
 public:
  static constexpr std::size_t sketch_size = 5000;
  static constexpr std::size_t drawing_size = 300'000;
  static constexpr std::size_t scan_size = 4'500'000;

  explicit Yard(bool archiving = false)
      : server({.flags = archiving ? Command{"--archive", home.path() / "archive"} : Command{}}) {
    total = admin.update([](Transaction& tx) {
      const ObjectId id = tx.create(tx.create_file("totals"), bytes_of(std::string(16, '\0')));
      tx.bind("weight", id);
      return id;
    });
    must({"grant", "sub", "write", "deck"});
    must({"grant", "sub", "write", "--index", "deck"});
    must({"grant", "sub", "add", "totals"});
  }

  [[nodiscard]] Ran ask(const Command& command) const { return run_at(server.url(), command); }
  void must(const Command& command) const { EXPECT_THAT(ask(command), succeeds()); }

  [[nodiscard]] static std::string read(Database& db, ObjectId id) {
    return db.view([&](View& view) { return std::string(text_of(view.read(id))); });
  }
  static void write(Database& db, ObjectId id, std::string_view text) {
    db.update([&](Transaction& tx) { tx.write(id, bytes_of(text)); });
  }
  [[nodiscard]] std::int64_t weight() {
    std::int64_t sum = 0;
    std::memcpy(&sum, read(admin, total).data(), sizeof sum);
    return sum;
  }

  // It looks up a name, changes and creates parts and large objects, binds a key and adds to a
  // total.
  void everyday_edit(Database& db) {
    const std::int64_t before = weight();
    const std::string key = fmt::format("new part {}", ++edits_);
    const std::string drawn = deck.text(drawing_size + 70'000 * edits_);
    db.update([&](Transaction& tx) {
      const IndexId index = tx.index("deck").value();
      tx.write(tx.lookup(index, deck.key(1400)).value(), bytes_of(key));
      tx.bind(index, key, tx.create(tx.file("deck").value(), bytes_of(drawn)));
      tx.create_near(deck.parts[3], bytes_of("bracket"));
      tx.write(tx.lookup("deck drawing").value(), bytes_of(drawn));
      tx.patch(deck.scan, 4'400'000, bytes_of("revised"));
      tx.add(tx.lookup("weight").value(), 0, 25);
    });
    EXPECT_EQ(weight(), before + 25);
    EXPECT_EQ(read(admin, deck.parts[1400]), key);
    EXPECT_TRUE(read(admin, deck.drawing) == drawn);
    const ObjectId made = db.view([&](View& view) { return view.lookup(deck.index, key).value(); });
    EXPECT_TRUE(read(db, made) == drawn);
  }

  void expect_secret_unchanged() {
    EXPECT_EQ(read(admin, secret.parts[0]), secret.text(100));
    EXPECT_TRUE(read(admin, secret.sketch) == secret.text(sketch_size));
    EXPECT_TRUE(read(admin, secret.drawing) == secret.text(drawing_size));
    EXPECT_TRUE(read(admin, secret.scan) == secret.text(scan_size));
    admin.view([&](View& view) {
      int count = 0;
      for (const auto& [key, id] : view.scan(secret.index)) EXPECT_EQ(key, secret.key(count++));
      EXPECT_EQ(count, Block::part_count);
    });
  }

  TempFolder home;
  ServerProcess server;
  Database admin = Database::connect(server.url());
  const Block deck = make_block("deck");
  const Block secret = make_block("secret");
  ObjectId total{};
  const std::string sub_url = server.add_user("sub", "limited");
  Database sub = Database::connect(sub_url);

 private:
  [[nodiscard]] Block make_block(const std::string& name) {
    Upload upload = admin.upload();
    upload.append(bytes_of(Block{name}.text(scan_size)));
    return admin.update([&](Transaction& tx) {
      Block block{name, tx.create_file(name), tx.create_index(name)};
      for (int i = 0; i < Block::part_count; ++i) {
        block.parts.push_back(tx.create(block.file, bytes_of(block.text(100))));
        tx.bind(block.index, block.key(i), block.parts.back());
      }
      block.sketch = tx.create(block.file, bytes_of(block.text(sketch_size)));
      block.drawing = tx.create(block.file, bytes_of(block.text(drawing_size)));
      block.scan = tx.create(block.file, upload);
      tx.bind(name + " drawing", block.drawing);
      return block;
    });
  }

  std::size_t edits_ = 0;
};

}  // namespace strake::test
