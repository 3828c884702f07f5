// Opens what earlier versions wrote. See README.md.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class Compatibility : public testing::TestWithParam<std::string> {
 public:
  void SetUp() override {
    const fs::path packed = fs::path(STRAKE_FIXTURES) / (GetParam() + ".tar.xz");
    ASSERT_THAT(
        run({STRAKE_CMAKE, "-E", "chdir", copy.path(), STRAKE_CMAKE, "-E", "tar", "xf", packed}),
        succeeds());
    expected = nlohmann::json::parse(read_file(copy.path() / "expected.json"));
    server.stop();
    fs::remove_all(server.folder());
  }

  // With a URL that was handed out when the fixture was made.
  [[nodiscard]] Database connect(const std::string& which = "url") const {
    std::string url = expected.at(which);
    const std::string address = expected.at("address");
    return Database::connect(
        url.replace(url.find(address), address.size(), server.port().address()));
  }

  void expect_state(const std::string& state) const {
    Database db = connect("reader_url");
    const Contents found = contents_of(db);
    const Contents wanted = expected.at(state).at("contents");
    EXPECT_EQ(found.size(), wanted.size());
    for (const auto& [item, value] : wanted) {
      EXPECT_TRUE(found.contains(item) && found.at(item) == value) << item;
    }
    View view = db.begin_view();
    for (const ObjectId id : erased_in(state)) EXPECT_FALSE(view.contains(id));
  }

  void expect_verdicts() const {
    Database db = connect();
    for (const auto& [id, commit] : committed()) {
      const Verdict verdict = db.outcome(TransactionId::parse(id));
      EXPECT_EQ(verdict.outcome, Outcome::committed) << id;
      EXPECT_EQ(verdict.commit.value_or(commit), commit) << id;  // It may expire after a day.
    }
    for (const std::string id : expected.at("aborted")) {
      EXPECT_EQ(db.outcome(TransactionId::parse(id)).outcome, Outcome::aborted) << id;
    }
  }

  // The database takes a commit, reuses no erased id, and is sound afterwards.
  void expect_to_carry_on(const std::string& state) {
    const ObjectId id = connect().update(
        [](Transaction& tx) { return tx.create(tx.file("old").value(), bytes_of("later")); });
    EXPECT_THAT(erased_in(state), testing::Not(testing::Contains(id)));
    server.restart();
    EXPECT_TRUE(connect().view([&](View& view) { return text_of(view.read(id)) == "later"; }));
    server.stop();
    EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  }

  [[nodiscard]] std::vector<ObjectId> erased_in(const std::string& state) const {
    return expected.at(state).at("erased");
  }
  [[nodiscard]] std::map<std::string, CommitNumber> committed() const {
    return expected.at("committed");
  }

  TempFolder copy;
  nlohmann::json expected;
  ServerProcess server;
};

TEST_P(Compatibility, AKilledServersDatabaseOpensWhole) {
  fs::rename(copy.path() / "database", server.folder());
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  if (GetParam() != "format-1") {
    ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  }
  server.start();
  expect_state("database");
  expect_verdicts();
  expect_to_carry_on("database");
}

TEST_P(Compatibility, ARevisionKeepsThePagesThatTheOlderReleaseWrote) {
  fs::rename(copy.path() / "database", server.folder());
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  server.start();
  const Contents wanted = expected.at("database").at("contents");
  const Revision upgraded = connect().create_revision("upgraded");
  connect().update([](Transaction& tx) { tx.drop_file("old"); });
  server.restart();
  Database db = connect();
  EXPECT_FALSE(contents_of(db) == wanted);
  EXPECT_TRUE(contents_of(db, upgraded) == wanted);
  db.update([&](Transaction& tx) { tx.revert("old", upgraded); });
  expect_state("database");
  expect_to_carry_on("database");
}

TEST_P(Compatibility, ABackupRestoresWhole) {
  EXPECT_THAT(run_strake({"verify", copy.path() / "backup"}), succeeds());
  ASSERT_THAT(run_strake({"restore", copy.path() / "backup", server.folder()}), succeeds());
  server.start();
  expect_state("backup");
  const auto earlier = TransactionId::parse(committed().begin()->first);
  EXPECT_THROW(connect().outcome(earlier), HistoryDiscarded);
  expect_to_carry_on("backup");
}

INSTANTIATE_TEST_SUITE_P(Formats, Compatibility, testing::Values("format-1", "format-3"));

}  // namespace
}  // namespace strake::test
