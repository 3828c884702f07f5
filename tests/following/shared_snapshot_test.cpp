#include "following/fixture.hpp"

namespace strake::test {
namespace {

class SharedSnapshots : public TwoConnections {
 protected:
  std::string read(ObjectId id) {
    return reader.view([&](View& view) { return std::string(text_of(view.read(id))); });
  }
  std::string read(ObjectId id, std::string_view token) {
    return reader.view([&](View& view) { return std::string(text_of(view.read(id))); }, token);
  }
};

TEST_F(SharedSnapshots, OldAndNewStatesShareACacheWithoutMixing) {
  EXPECT_EQ(read(bolt), "bolt");
  write(bolt, "shared");
  View check = writer.begin_view();
  const std::string token = check.share();
  write(bolt, "newest");
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(read(bolt, token), "shared");
    EXPECT_EQ(read(bolt), "newest");
  }
}

TEST_F(SharedSnapshots, IsTheStateThatTheViewHadAlreadyRead) {
  EXPECT_EQ(read(bolt), "bolt");
  View check = reader.begin_view();
  EXPECT_EQ(text_of(check.read(bolt)), "bolt");
  write(nut, "changed");
  View joined = writer.begin_view(check.share());
  EXPECT_EQ(text_of(joined.read(nut)), "nut");
}

TEST_F(SharedSnapshots, ScansAndNamesAreOfThatState) {
  View check = writer.begin_view();
  const std::string token = check.share();
  commit([&](Transaction& tx) {
    tx.erase(nut);
    for (int i = 0; i < 1000; ++i) tx.create(file, bytes_of("rivet"));
    tx.bind("bolt", bolt);
  });
  View joined = reader.begin_view(" " + token + "\n");
  std::vector<ObjectId> ids;
  for (const Entry& entry : joined.scan(file)) ids.push_back(entry.id);
  EXPECT_THAT(ids, testing::ElementsAre(bolt, nut));
  EXPECT_FALSE(joined.lookup("bolt"));
}

TEST_F(SharedSnapshots, AJoinedViewOutlastsTheTokenAndCanShareInTurn) {
  std::optional<View> check = writer.begin_view();
  const std::string token = check->share();
  std::optional<View> joined = reader.begin_view(token);
  check.reset();
  write(bolt, "newest");
  EXPECT_THROW(read(bolt, token), SnapshotExpired);
  EXPECT_EQ(read(bolt, joined->share()), "bolt");
  joined.reset();
  std::ignore = reader.status_json();
  EXPECT_TRUE(status()["snapshots"].empty());
}

TEST_F(SharedSnapshots, ATokenDiesWithItsServer) {
  View check = writer.begin_view();
  const std::string token = check.share();
  server.restart();
  EXPECT_THROW(read(bolt, token), SnapshotExpired);
}

TEST_F(SharedSnapshots, RefusesForeignAndMistypedTokens) {
  const ServerProcess other;
  View foreign = Database::connect(other.url()).begin_view();
  EXPECT_THROW(read(bolt, foreign.share()), HistoryDiscarded);

  View check = writer.begin_view();
  const std::string token = check.share();
  for (std::size_t at = 0; at < token.size(); ++at) {
    std::string mistyped = token;
    mistyped[at] = token[at] == '0' ? '1' : '0';
    EXPECT_THROW(read(bolt, mistyped), Misuse);
    EXPECT_THROW(read(bolt, token.substr(0, at)), Misuse);
  }
  EXPECT_THROW(read(bolt, token + "zz"), Misuse);
  EXPECT_THROW(std::ignore = writer.begin().share(), Misuse);
}

}  // namespace
}  // namespace strake::test
