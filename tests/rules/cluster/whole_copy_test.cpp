// A copy of the store is whole, or it waits.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

// `c` is stopped, and too far behind for the log. All three have `cold` in their page files.
class WholeCopy : public ClusterStage {
 protected:
  WholeCopy() : ClusterStage(holding_little_log()) {
    pass(10s);
    drop(c);
    const std::uint64_t enough =
        log_of(a).forced.address + 4 * cluster.options.store.held_log_bytes;
    while (log_of(a).forced.address < enough) write(q, std::string(1500, 'q'));
    pass(10s);
  }
  // Neither has it in memory afterwards.
  void rot_on_the_others() {
    for (Node* node : {&a, &b}) {
      node->stop(Crash::kill);
      auto& images = node->disk().contents("pages/images");
      while (const auto found = std::ranges::search(images, bytes_of(keel))) found.front() = {};
      node->start();
    }
    pass(1s);
    for (Node* node : {&a, &b}) ASSERT_EQ(node->vouch(), std::nullopt);
    ASSERT_TRUE(soon([&] { return anyone_serves(); }));
  }
  // As if the sender could not read those stretches just then.
  void zero_on_the_way(const Node& from, const std::function<bool(const StorePiece&)>& picks) {
    intercept<cluster::Copy>(from, c, [this, name = from.name, picks](cluster::Copy copy) {
      if (!copy.piece || !picks(*copy.piece)) return Fate::pass;
      copy.piece->bytes = Buffer::copy(std::vector<std::byte>(copy.piece->bytes.size()));
      c.process().post(
          [name, copy](auto& member, Time now) { member.on_message(name, copy, now); });
      return Fate::lose;
    });
  }
  void spoil_on_the_way() {
    zero_on_the_way(b, [](const StorePiece& piece) {
      return piece.file == "pages/images" &&
             std::ranges::search(piece.bytes.bytes(), bytes_of(keel));
    });
  }
  void expect_whole_copy() {
    ASSERT_TRUE(soon([&] { return cluster.whole(); }, 30s));
    pass(5s);
    EXPECT_EQ(copies(c), 1);
    EXPECT_NO_THROW(Store::verify(*c.image().disk, [](auto...) {}));
  }

  static constexpr std::string_view keel = "the keel";
  const ObjectId cold = Actor(world, "writer").db.update([](Transaction& txn) {
    return txn.create(txn.create_file("cold"), bytes_of(keel));
  });
};

TEST_F(WholeCopy, KA13WaitsForTheReceiversPageHoweverLateThatComes) {
  rot_on_the_others();
  for (const Node* to : {&a, &b}) {
    intercept<cluster::PageCopies>(c, *to, [](const auto& /*copies*/) { return Fate::lose; });
  }
  c.start();
  pass(30s);
  EXPECT_EQ(copies(c), 0);
  heal();
  expect_whole_copy();
  EXPECT_EQ(truth(cold), keel);
}

TEST_F(WholeCopy, KA13GivesWayIfNobodyCouldServeAndTheReceiverHasNothingToLose) {
  rot_on_the_others();
  c.empty_disk();
  c.start();
  pass(15s);
  EXPECT_EQ(copies(c), 0);
  (serves(a) ? a : b).stop(Crash::power_loss);
  EXPECT_TRUE(soon([&] { return anyone_serves(); }, 20s));
}

TEST_F(WholeCopy, KA13IsMendedIfItsSenderMisreadABlockAfterItsCheck) {
  spoil_on_the_way();
  c.start();
  expect_whole_copy();
  EXPECT_GT(notes(c, "pages mended"), 0);
  heal();
}

TEST_F(WholeCopy, NA7IsSentOnceItsSenderHasReplacedARottedJournal) {
  for (Node* node : {&a, &b}) {
    for (const std::string& name : node->image().disk->list("state")) {
      if (name.starts_with("state/journal")) node->disk().contents(name)[20] ^= std::byte{1};
    }
  }
  c.start();
  expect_whole_copy();
}

TEST_F(WholeCopy, NA2LetsNoMachineBeLostUntilItsReceiverHasReadIt) {
  c.before_disk = [this](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images")
      pass(100ms);
    return false;
  };
  spoil_on_the_way();
  c.start();
  ASSERT_TRUE(soon([&] { return c.process().report().checks_copy; }, 30s));
  EXPECT_TRUE(c.status().members.back().checks_copy);
  while (!a.status().can_lose_one && notes(c, "pages mended") == 0) pass(10ms);
  EXPECT_GT(notes(c, "pages mended"), 0);
  heal();
}

TEST_F(WholeCopy, IsCheckedAgainAfterAnOutageOfItsReceiversDisk) {
  spoil_on_the_way();
  c.before_disk = [this](const SimDisk::Operation& operation) {
    return copies(c) > 0 && operation.kind == SimDisk::Operation::Kind::read &&
           operation.name == "pages/images";
  };
  c.start();
  ASSERT_TRUE(soon([&] { return copies(c) == 1 && c.role() == cluster::Role::standby; }, 30s));
  pass(500ms);
  EXPECT_FALSE(a.status().can_lose_one);
  heal();
  ASSERT_TRUE(soon([&] { return a.status().can_lose_one; }, 30s));
  EXPECT_NO_THROW(Store::verify(*c.image().disk, [](auto...) {}));
}

TEST_F(WholeCopy, HasItsReceiptsMendedHoweverLateItsReceiverCatchesUp) {
  cluster.options.store.receipts_per_file = 50;
  for (Node* node : {&a, &b}) restart(*node);
  pass(3s);
  for (Node* node : {&a, &b}) ASSERT_EQ(node->vouch(), std::nullopt);
  for (int i = 0; i < 100; ++i) write(q, std::string(1500, 'q'));
  pass(10s);
  int zeroed = 0;
  for (const Node* from : {&a, &b}) {
    zero_on_the_way(*from, [&](const StorePiece& piece) {
      return piece.file.starts_with("state/receipts") && ++zeroed > 0;
    });
    intercept<cluster::Append>(
        *from, c, [&](const auto& /*append*/) { return zeroed > 0 ? Fate::lose : Fate::pass; });
  }
  c.start();
  pass(20s);
  heal();
  ASSERT_GT(zeroed, 0);
  expect_whole_copy();
}

TEST_F(WholeCopy, KD13EndsThoughItsSendersRestartAndItsLinksLosePieces) {
  for (const Node* from : {&a, &b}) {
    intercept<cluster::Copy>(*from, c, [&](const cluster::Copy& copy) {
      const bool held_up = copies(c) <= 3 && copy.number > 0;
      return copy.piece && (held_up || c.disk().random() % 7 == 0) ? Fate::lose : Fate::pass;
    });
  }
  c.start();
  for (int begun = 1; begun <= 3; ++begun) {
    ASSERT_TRUE(soon([&] { return copies(c) >= begun; }, 30s));
    pass(2s);
    restart(c.notes.back().ends_with("from a") ? a : b);
  }
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 60s));
  EXPECT_EQ(truth(cold), keel);
  heal();
}

}  // namespace
}  // namespace strake::sim
