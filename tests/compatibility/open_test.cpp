// Opens what earlier versions wrote. See README.md.
#include "compatibility/listings.hpp"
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

  // From format 6 the database remembers its archive, which has moved with it.
  void take_database() {
    fs::rename(copy.path() / "database", server.folder());
    if (GetParam() >= "format-6") server.set_flags({"--archive", copy.path() / "archive"});
  }

  // With a URL that was handed out when the fixture was made.
  [[nodiscard]] std::string url_of(const std::string& which = "url") const {
    std::string url = expected.at(which);
    const std::string address = expected.at("address");
    return url.replace(url.find(address), address.size(), server.port().address());
  }
  [[nodiscard]] Database connect(const std::string& which = "url") const {
    return Database::connect(url_of(which));
  }

  static void expect_contents(const Contents& found, const Contents& wanted) {
    EXPECT_EQ(found.size(), wanted.size());
    for (const auto& [item, value] : wanted) {
      EXPECT_TRUE(found.contains(item) && found.at(item) == value) << item;
    }
  }

  void expect_state(const std::string& state) const {
    Database db = connect("reader_url");
    const nlohmann::json& wanted = expected.at(state);
    expect_contents(contents_of(db), wanted.at("contents"));
    // Formats 1 and 3 have neither.
    EXPECT_EQ(check_outs_of(db), wanted.value("check_outs", nlohmann::json::array()));
    EXPECT_EQ(revisions_of(db), wanted.value("revisions", nlohmann::json::array()));
    for (const RevisionInfo& one : db.revisions()) {
      expect_contents(contents_of(db, one.revision),
                      expected.at("revision_contents").at(one.revision.name));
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
  take_database();
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  if (GetParam() != "format-1") {
    ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  }
  server.start();
  expect_state("database");
  expect_verdicts();
  if (expected.contains("revoked_url")) {
    EXPECT_THROW(std::ignore = connect("revoked_url"), Denied);
  }
  expect_to_carry_on("database");
}

TEST_P(Compatibility, TheFirstGrantFindsTheOwnersOfItsChunksAndTrees) {
  take_database();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  server.start();
  Database sub = Database::connect(server.add_user("sub", "limited"));
  const auto grant = [&](Command words) {
    words.insert(words.begin(), {"grant", "sub"});
    const Ran ran = run_at(url_of(), words);
    EXPECT_THAT(ran, succeeds());
    return ran.err;
  };
  // One chunk is now only in a revision.
  Database editor = Database::connect(server.add_user("editor", "read-write"));
  const Revision upgraded = editor.create_revision("upgraded");
  editor.update([](Transaction& tx) { tx.erase(tx.lookup("old of 5000").value()); });

  const bool lacks_owners = GetParam() < "format-6";
  if (lacks_owners) {
    EXPECT_THAT(run_at(url_of(), {"ls"}), prints(HasSubstr("--survey")));
  }
  EXPECT_EQ(grant({"write", "old"}).find("the first grant reads all of it") != std::string::npos,
            lacks_owners);
  EXPECT_THAT(run_at(url_of(), {"ls", "--survey"}), prints(testing::Not(HasSubstr("--survey"))));
  server.restart();
  EXPECT_THAT(grant({"write", "--index", "old"}), testing::Not(HasSubstr("the first grant")));
  const auto old_block = [](View& view) {
    Contents all;
    for (const auto& [id, bytes] : view.scan(view.file("old").value())) {
      all[std::to_string(static_cast<std::uint64_t>(id))] = text_of(bytes);
    }
    for (const auto& [key, id] : view.scan(view.index("old").value())) all[std::string(key)];
    return all;
  };
  expect_contents(sub.view(old_block), editor.view(old_block));
  for (const RevisionInfo& one : sub.revisions()) {
    expect_contents(sub.view(old_block, one.revision), editor.view(old_block, one.revision));
  }

  const auto change = [&](const std::string& age) {
    sub.update([&](Transaction& tx) {
      tx.patch(tx.lookup(age + " upload").value(), 4'400'000, bytes_of("later"));
      tx.erase(tx.lookup(age + " of 300000").value());
      for (int i = 100; i < 1500; ++i)
        tx.unbind(tx.index(age).value(), age + " part " + std::to_string(i));
    });
  };
  change("old");
  EXPECT_THAT([&] { change("new"); }, testing::ThrowsMessage<Denied>(HasSubstr("\"new\"")));
  expect_to_carry_on("database");
}

TEST_P(Compatibility, ARevisionKeepsThePagesThatTheOlderReleaseWrote) {
  take_database();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  server.start();
  const Contents wanted = expected.at("database").at("contents");
  const Revision upgraded = connect().create_revision("upgraded");
  // The administrator's broken check-out would stop its own saves.
  const std::string editor = server.add_user("editor", "read-write");
  Database::connect(editor).update([](Transaction& tx) { tx.drop_file("old"); });
  server.restart();
  Database db = Database::connect(editor);
  EXPECT_FALSE(contents_of(db) == wanted);
  EXPECT_TRUE(contents_of(db, upgraded) == wanted);
  db.update([&](Transaction& tx) { tx.revert("old", upgraded); });
  connect().drop_revision(upgraded);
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

INSTANTIATE_TEST_SUITE_P(Formats, Compatibility,
                         testing::Values("format-1", "format-3", "format-4", "format-5",
                                         "format-6"));

// The archives of earlier formats have fixtures of their own.
using ArchiveCompatibility = Compatibility;

TEST_P(ArchiveCompatibility, CarriesTheBackupToTheLastCommit) {
  const fs::path archive = copy.path() / "archive";
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  ASSERT_THAT(
      run_strake({"restore", copy.path() / "backup", server.folder(), "--archive", archive}),
      succeeds());
  server.start();
  expect_state("database");
  EXPECT_THROW(std::ignore = connect("revoked_url"), Denied);
  expect_to_carry_on("database");
}

TEST_P(ArchiveCompatibility, CarriesTheBackupAcrossTheUpgrade) {
  const fs::path archive = copy.path() / "archive";
  take_database();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  server.set_flags({"--archive", archive});
  server.start();
  connect().update([](Transaction& tx) {
    tx.bind("upgraded", tx.create(tx.file("old").value(), bytes_of("later")));
  });
  const auto contents = [&] {
    Database db = connect();
    return contents_of(db);
  };
  const Contents wanted = contents();
  ASSERT_TRUE(eventually([&] {
    const auto status = nlohmann::json::parse(connect().status_json());
    return status.at("archive").at("commit") == status.at("commit");
  }));
  server.stop();
  fs::remove_all(server.folder());

  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  ASSERT_THAT(
      run_strake({"restore", copy.path() / "backup", server.folder(), "--archive", archive}),
      succeeds());
  server.start();
  expect_contents(contents(), wanted);
}

INSTANTIATE_TEST_SUITE_P(Formats, ArchiveCompatibility,
                         testing::Values("format-4", "format-5", "format-6"));

}  // namespace
}  // namespace strake::test
