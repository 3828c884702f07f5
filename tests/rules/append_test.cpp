#include <set>

#include "engine/writing/write_set.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Appends : public Stage {
 protected:
  static void append(Transaction& txn, ObjectId id, std::string_view text) {
    txn.patch(id, txn.size(id), bytes_of(text));
  }

  const std::string line = std::string(100, 'a');
};

TEST_F(Appends, G5SendAboutWhatTheyAdd) {
  std::string model(50'000, 'x');
  a.write({p}, model);
  b.read(p);
  std::size_t sent = 0;
  Connection::Receiver& receiver = a.station.route.connection()->receivers[to_server];
  receiver = [&sent, plain = receiver](Connection& connection, const Packet& packet) {
    sent += packet.frame.size();
    plain(connection, packet);
  };
  for (int i = 0; i < 200; ++i, model += line) {
    a.db.update([&](Transaction& txn) { append(txn, p, line); });
  }
  EXPECT_LT(sent / 200, 10 * line.size());
  a.reset(to_client);
  for (Actor* reader : {&a, &b}) EXPECT_TRUE(reader->read(p) == model);
  restart_server();
  EXPECT_TRUE(truth(p) == model);
}

TEST_F(Appends, G5KeepFewCopiesOfAChunkHoweverManyVersionsAreKept) {
  client::WriteSet writes;
  std::string chunk(1000, 'x');
  std::set<const std::byte*> copies;
  while (chunk.size() + line.size() <= limits::stored_object) {
    const std::size_t end = std::exchange(chunk, chunk + line).size();
    writes.set(page_of(p), writes.patched(p, end, bytes_of(chunk), end, chunk.size()), {});
    copies.insert(writes.find(p)->bytes.data());
  }
  EXPECT_LT(copies.size(), 12U);
  writes.roll_back({.writes = 3});
  EXPECT_EQ(text_of(writes.find(p)->bytes.bytes()), line + line + line);
}

TEST_F(Appends, MixWithPatchesSavepointsAndScansAsAModelDoes) {
  Dice dice(1);
  std::string model(3000, 'x');
  a.write({p}, model);
  for (int round = 0; round < 40; ++round) {
    Transaction txn = a.db.begin();
    std::vector<std::pair<Savepoint, std::string>> saved;
    std::vector<std::pair<Bytes, std::string>> lent;
    for (auto steps = dice.between(1, 30); steps > 0; --steps) {
      const std::string text(dice.scale(1, 9000), static_cast<char>('a' + dice.below(26)));
      if (dice.percent(20)) saved.emplace_back(txn.savepoint(), model);
      if (dice.percent(15) && !saved.empty()) {
        saved.resize(dice.between(1, saved.size()));
        txn.roll_back(saved.back().first);
        model = saved.back().second;
      } else if (dice.percent(3)) {
        set(txn, p, model = text + text);
      } else {
        const std::size_t at = model.size() - (dice.percent(70) ? 0 : dice.below(model.size()));
        txn.patch(p, at, bytes_of(text));
        model.replace(at, text.size(), text);
      }
      lent.emplace_back(txn.read(p), model);
      for (const auto& [id, bytes] : txn.scan(file))
        ASSERT_TRUE(id != p || text_of(bytes) == model);
    }
    for (const auto& [bytes, then] : lent) ASSERT_TRUE(text_of(bytes) == then);
    txn.commit();
    ASSERT_TRUE(a.read(p) == model && b.read(p) == model);
  }
}

}  // namespace
}  // namespace strake::sim
