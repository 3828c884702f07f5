// What a limited account may learn through the library.
#include "rights/yard.hpp"

namespace strake::test {
namespace {

class LimitedReading : public Yard {
 public:
  // In a view and in an update.
  void expect_denied(const std::function<void(View&)>& look, const std::string& words) {
    EXPECT_THAT([&] { sub.view(look); }, is_denied(words));
    EXPECT_THAT([&] { sub.update([&](Transaction& tx) { look(tx); }); }, is_denied(words));
  }
};

TEST_F(LimitedReading, AnothersObjectsAndKeysAreDenied) {
  const std::string file = "the account sub may not read the file \"secret\"";
  for (const ObjectId id : {secret.parts[0], secret.sketch, secret.drawing, secret.scan}) {
    expect_denied([&](View& view) { std::ignore = view.read(id); }, file);
    expect_denied([&](View& view) { std::ignore = view.contains(id); }, file);
    expect_denied([&](View& view) { std::ignore = view.size(id); }, file);
  }
  expect_denied([&](View& view) { std::ignore = view.scan(secret.file).begin(); }, file);
  expect_denied([&](View& view) { std::ignore = view.read(total); }, "the file \"totals\"");
  const std::string index = "may not read the index \"secret\"";
  expect_denied([&](View& view) { std::ignore = view.lookup(secret.index, secret.key(5)); }, index);
  expect_denied([&](View& view) { std::ignore = view.scan(secret.index).begin(); }, index);
  EXPECT_THAT([&] { std::ignore = sub.watch(secret.parts[0]); }, is_denied(file));
  EXPECT_THAT([&] { std::ignore = sub.watch(secret.file); }, is_denied(file));
  EXPECT_THAT([&] { std::ignore = sub.status_json(); }, is_denied("the status"));
  EXPECT_THAT(run_at(sub_url, {"dump"}), fails(denied, "dump"));
  EXPECT_THAT(run_at(sub_url, {"get", "secret drawing"}), fails(denied, file));
}

TEST_F(LimitedReading, TheCatalogueIsOpenToIt) {
  admin.update([&](Transaction& tx) {
    for (int i = 0; i < 3000; ++i) tx.bind(fmt::format("name {}", i), total);
  });
  sub.view([&](View& view) {
    EXPECT_EQ(std::ranges::distance(view.names()), 3003);
    EXPECT_EQ(view.file("secret"), secret.file);
    EXPECT_EQ(view.index("secret"), secret.index);
    EXPECT_FALSE(view.contains(ObjectId{}));
  });
}

TEST_F(LimitedReading, ADeniedReadOrAHintLeavesTheUpdateOpen) {
  sub.update([&](Transaction& tx) {
    tx.write(deck.parts[0], bytes_of("first"));
    tx.prefetch(std::array{deck.drawing, secret.parts[1], secret.drawing, deck.parts[900]});
    EXPECT_THROW(std::ignore = tx.read(secret.parts[0]), Denied);
    tx.write(deck.parts[900], bytes_of("second"));
  });
  EXPECT_EQ(read(admin, deck.parts[0]) + read(admin, deck.parts[900]), "firstsecond");
}

TEST_F(LimitedReading, AddWithoutReadNeverFallsBackToAWrite) {
  const ObjectId large = admin.update([&](Transaction& tx) {
    return tx.create_near(total, bytes_of(std::string(sketch_size, '\0')));
  });
  EXPECT_THAT([&] { sub.update([&](Transaction& tx) { tx.add(large, 0, 1); }); },
              is_denied("\"totals\""));
  server.restart();  // The total is only on the disk.
  for (int i = 0; i < 3; ++i) {
    sub.update([&](Transaction& tx) {
      tx.add(total, 0, 2);
      EXPECT_THROW(std::ignore = tx.read(total), Denied);
    });
  }
  EXPECT_EQ(weight(), 6);
}

TEST_F(LimitedReading, ARevisionShowsOnlyWhatItMayReadNow) {
  const Revision before = admin.create_revision("before");
  admin.update([&](Transaction& tx) {
    for (const Block* block : {&deck, &secret}) {
      tx.write(block->parts[0], bytes_of("changed"));
      tx.unbind(block->index, block->key(1));
    }
  });
  EXPECT_THAT(
      [&] { sub.view([&](View& view) { std::ignore = view.read(secret.parts[0]); }, before); },
      is_denied("\"secret\""));
  sub.view([&](View& view) {
    std::vector<ObjectId> changed;
    for (const Difference& difference : view.changes(before)) changed.push_back(difference.object);
    EXPECT_THAT(changed, testing::ElementsAre(deck.parts[0]));
    EXPECT_EQ(std::ranges::distance(view.changed_keys(before, deck.index)), 1);
    EXPECT_THROW(std::ignore = view.changes(before, secret.file).begin(), Denied);
    EXPECT_THROW(std::ignore = view.changed_keys(before, secret.index).begin(), Denied);
  });
}

TEST_F(LimitedReading, AnothersSnapshotLendsItNoRights) {
  View shared = admin.begin_view();
  View joined = sub.begin_view(shared.share());
  EXPECT_EQ(text_of(joined.read(deck.parts[0])), deck.text(100));
  EXPECT_THROW(std::ignore = joined.read(secret.parts[0]), Denied);
}

TEST_F(LimitedReading, OfOthersCheckOutsItSeesOnlyWhatItMayRead) {
  std::ignore = admin.check_out(secret.parts[5], "hidden");
  std::ignore = admin.check_out(std::array{deck.parts[0], secret.parts[0]}, "both");
  const std::vector<CheckOut> seen = sub.check_outs();
  ASSERT_EQ(seen.size(), 1);
  EXPECT_THAT(seen.front().objects, testing::ElementsAre(deck.parts[0]));
}

TEST_F(LimitedReading, OnceUngrantReturnsItsCacheAnswersNoMore) {
  for (int round = 0; round < 2; ++round) {
    must({"grant", "sub", "read", "secret"});
    Watch watch = sub.watch(secret.file);
    for (int i = 0; i < 3; ++i) EXPECT_EQ(read(sub, secret.parts[0]), secret.text(100));
    must({"ungrant", "sub", "read", "secret"});
    EXPECT_THAT([&] { std::ignore = read(sub, secret.parts[0]); }, is_denied("\"secret\""));
    EXPECT_THAT([&] { std::ignore = read(sub, secret.parts[1]); }, is_denied("\"secret\""));
    write(admin, secret.parts[9], "unseen");
    EXPECT_THAT(
        [&] {
          while (true) EXPECT_TRUE(watch.next(hang_time).changes.empty());
        },
        is_denied("\"secret\""));
    everyday_edit(sub);
  }
}

// With no commit in between, its old copies are of the very state that its next views read.
TEST_F(LimitedReading, AfterUngrantAViewThatHasBegunGetsNoOldCopy) {
  const ObjectId hidden = secret.parts[0];
  const std::array<std::function<void(View&)>, 2> openings{
      [&](View& view) { view.prefetch(std::array{hidden}, Follow{.depth = 1}); },
      [&](View& view) { EXPECT_EQ(text_of(view.read(deck.parts[0])), deck.text(100)); }};
  for (const auto& open : openings) {
    must({"grant", "sub", "read", "secret"});
    EXPECT_EQ(read(sub, hidden), secret.text(100));
    must({"ungrant", "sub", "read", "secret"});
    expect_denied(
        [&](View& view) {
          open(view);
          std::ignore = view.read(hidden);
        },
        "\"secret\"");
  }
}

TEST_F(Yard, TheStatusCountsAReadThatIsDenied) {
  EXPECT_THROW(std::ignore = read(sub, secret.parts[0]), Denied);
  EXPECT_THAT(ask({"status"}), prints(HasSubstr("1 denied")));
  EXPECT_THAT(run_at(sub_url, {"ls"}), fails(denied, "sub is limited"));
}

}  // namespace
}  // namespace strake::test
