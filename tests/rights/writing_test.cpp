// What a limited account may change through the library.
#include "rights/yard.hpp"

namespace strake::test {
namespace {

class LimitedWriting : public Yard {
 public:
  [[nodiscard]] auto updating(std::function<void(Transaction&)> body) {
    return [this, body = std::move(body)] { sub.update(body); };
  }
};

TEST_F(LimitedWriting, TheEverydayEditWorks) {
  everyday_edit(sub);
  everyday_edit(sub);
}

TEST_F(LimitedWriting, AnEditTakesNoMoreRoundTripsThanAnEngineers) {
  const auto round_trips = [&](const std::string& url, int first) {
    Database db = Database::connect(url);
    for (int part = first; part < first + 3; ++part) {
      db.update([&](Transaction& tx) {
        tx.write(deck.parts[part], bytes_of("changed"));
        tx.add(total, 0, 1);
      });
      EXPECT_TRUE(part > first || db.counters().round_trips == 3);  // Two pages and the commit.
    }
    return db.counters().round_trips;
  };
  // The later edits take only their commits, given a page that is retained and a lease that runs.
  // A stall can end the lease, or leave the last writer's session there to prevent the retaining.
  const std::string ann_url = server.add_user("ann", "read-write");
  EXPECT_TRUE(eventually([&] { return round_trips(sub_url, 0) == 5; }));
  EXPECT_TRUE(eventually([&] { return round_trips(ann_url, 500) == 5; }));
}

TEST_F(LimitedWriting, ItsIndexSplitsAndMerges) {
  constexpr int count = 40'000;  // The root gets branches below it.
  const auto key = [](int i) { return fmt::format("{:0200}", i); };
  for (int first = 0; first < count; first += 5000) {
    sub.update([&](Transaction& tx) {
      for (int i = first; i < first + 5000; ++i) tx.bind(deck.index, key(i), deck.parts[0]);
    });
  }
  sub.update([&](Transaction& tx) {
    for (int i = 1; i < count; ++i) tx.unbind(deck.index, key(i));
  });
  sub.view([&](View& view) {
    EXPECT_EQ(std::ranges::distance(view.scan(deck.index)), Block::part_count + 1);
  });
}

TEST_F(LimitedWriting, AnUploadOutlastsARestartAndIsPublishedOnlyWhereItMayWrite) {
  must({"grant", "sub", "read", "secret"});
  const std::string bytes = deck.text(7'000'000);
  Upload upload = sub.upload();
  upload.append(bytes_of(std::string_view(bytes).substr(0, 3'000'000)));
  server.restart();
  upload.append(bytes_of(std::string_view(bytes).substr(3'000'000)));
  EXPECT_THAT(updating([&](Transaction& tx) { tx.write(secret.sketch, upload); }),
              is_denied("the file \"secret\""));
  sub.update([&](Transaction& tx) { tx.write(deck.sketch, upload); });
  sub.update([&](Transaction& tx) { tx.patch(deck.sketch, 0, bytes_of("deck")); });
  EXPECT_TRUE(read(admin, deck.sketch) == bytes);
  sub.update([&](Transaction& tx) { tx.erase(deck.sketch); });
  expect_secret_unchanged();
}

TEST_F(LimitedWriting, ABlockThatItMayOnlyReadStaysAsItIs) {
  must({"grant", "sub", "read", "secret"});
  must({"grant", "sub", "read", "--index", "secret"});
  const std::vector<std::function<void(Transaction&)>> changes = {
      [&](Transaction& tx) { tx.write(secret.parts[0], bytes_of("mine")); },
      [&](Transaction& tx) { tx.write(secret.parts[0], bytes_of(deck.text(drawing_size))); },
      [&](Transaction& tx) { tx.erase(secret.parts[0]); },
      [&](Transaction& tx) { tx.erase(secret.drawing); },
      [&](Transaction& tx) { tx.patch(secret.scan, 10, bytes_of("mine")); },
      [&](Transaction& tx) { tx.add(secret.parts[0], 0, 1); },
      [&](Transaction& tx) { tx.create(secret.file, bytes_of("mine")); },
      [&](Transaction& tx) { tx.create_near(secret.parts[0], bytes_of("mine")); },
      [&](Transaction& tx) { std::ignore = tx.reserve(secret.file, 10); },
  };
  for (const auto& change : changes) {
    const auto with_its_own = [&](Transaction& tx) {
      tx.write(deck.parts[0], bytes_of("half"));
      change(tx);
    };
    EXPECT_THAT(updating(with_its_own), is_denied("the file \"secret\""));
  }
  EXPECT_THAT(updating([&](Transaction& tx) { tx.bind(secret.index, "mine", deck.parts[0]); }),
              is_denied("the account sub may not change the index \"secret\""));
  EXPECT_THAT(updating([&](Transaction& tx) { tx.unbind(secret.index, secret.key(900)); }),
              is_denied("the index \"secret\""));
  EXPECT_THAT([&] { std::ignore = sub.claim(secret.parts[0]); }, is_denied("\"secret\""));
  EXPECT_THAT([&] { std::ignore = sub.check_out(secret.parts[0]); }, is_denied("\"secret\""));
  EXPECT_THAT([&] { std::ignore = sub.check_out(secret.file); }, is_denied("\"secret\""));
  EXPECT_EQ(read(admin, deck.parts[0]), deck.text(100));
  expect_secret_unchanged();
}

TEST_F(LimitedWriting, ALargeCommitIsDeniedForAnyOfItsParts) {
  must({"grant", "sub", "read", "secret"});
  const auto large = [&](Transaction& tx) {
    tx.write(secret.parts[0], bytes_of("mine"));
    for (int i = 0; i < 8; ++i) tx.create(deck.file, bytes_of(deck.text(drawing_size)));
  };
  EXPECT_THAT(updating(large), is_denied("the file \"secret\""));
  expect_secret_unchanged();
}

TEST_F(LimitedWriting, TheCatalogueIsNotItsToChange) {
  const std::vector<std::function<void(Transaction&)>> changes = {
      [&](Transaction& tx) { tx.create_file("mine"); },
      [&](Transaction& tx) { tx.create_index("mine"); },
      [&](Transaction& tx) { tx.drop_file("deck"); },
      [&](Transaction& tx) { tx.drop_index("deck"); },
      [&](Transaction& tx) { tx.bind("mine", deck.parts[0]); },
      [&](Transaction& tx) { tx.rebind("weight", deck.parts[0]); },
      [&](Transaction& tx) { tx.unbind("weight"); },
  };
  for (const auto& change : changes) EXPECT_THAT(updating(change), is_denied("sub is limited"));
  EXPECT_THAT([&] { sub.create_revision("mine"); }, is_denied("revisions"));
  everyday_edit(sub);
}

TEST_F(LimitedWriting, AddAllowsOnlyAdds) {
  must({"grant", "sub", "read", "totals"});
  sub.update([&](Transaction& tx) {
    std::ignore = tx.read(total);  // An engineer's add would now be sent as a write.
    tx.add(total, 0, 7);
    EXPECT_EQ(tx.read(total)[0], std::byte{7});
  });
  EXPECT_THAT(updating([&](Transaction& tx) { tx.patch(total, 0, bytes_of("x")); }),
              is_denied("may not change the file \"totals\""));
  EXPECT_THAT(updating([&](Transaction& tx) { tx.erase(total); }), is_denied("\"totals\""));
  EXPECT_THROW(sub.update([&](Transaction& tx) { tx.add(total, 12, 1); }), Misuse);
  EXPECT_EQ(weight(), 7);
}

TEST_F(LimitedWriting, ItClaimsChecksOutAndRevertsItsOwnBlock) {
  const Revision before = admin.create_revision("before");
  {
    const Claim claim = sub.claim(deck.parts[0]);
    EXPECT_THROW(write(admin, deck.parts[0], "late"), Claimed);
  }
  const CheckOutNumber number = sub.check_out(deck.file);
  EXPECT_THROW(write(admin, deck.parts[1], "late"), Claimed);
  everyday_edit(sub);
  sub.update([&](Transaction& tx) { std::ignore = tx.revert("deck", before); });
  sub.check_in(number);
  EXPECT_TRUE(read(admin, deck.drawing) == deck.text(drawing_size));
  EXPECT_TRUE(read(admin, deck.scan) == deck.text(scan_size));
}

TEST_F(LimitedWriting, AnUngrantStopsAnUpdateThatHasBegun) {
  must({"grant", "sub", "read", "deck"});
  Transaction open = sub.begin();
  open.write(deck.parts[0], bytes_of("late"));
  must({"ungrant", "sub", "write", "deck"});
  EXPECT_THROW(open.commit(), Unavailable);
  EXPECT_THAT([&] { write(sub, deck.parts[0], "later"); }, is_denied("change the file \"deck\""));
  EXPECT_EQ(read(sub, deck.parts[0]), deck.text(100));
}

TEST_F(LimitedWriting, AGrantCountsAtOnceAndEndsNoSession) {
  Transaction open = sub.begin();
  open.write(deck.parts[0], bytes_of("kept"));
  must({"grant", "sub", "write", "secret"});
  open.write(secret.parts[0], bytes_of("allowed"));
  open.commit();
  EXPECT_EQ(read(admin, secret.parts[0]), "allowed");
}

}  // namespace
}  // namespace strake::test
