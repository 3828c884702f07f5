// Revisions as an administrator meets them.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class KeptRevisions : public Operations {
 public:
  KeptRevisions() : Operations(/*archiving=*/true) {}

  // Of each revision by its name, id and date, and of the present under "".
  static std::map<std::string, Contents> states_of(Database& database) {
    std::map<std::string, Contents> states{{"", contents_of(database)}};
    for (const RevisionInfo& info : database.revisions()) {
      const auto& [name, id] = info.revision;
      states[name + std::to_string(id) + std::to_string(info.created.time_since_epoch().count())] =
          contents_of(database, info.revision);
    }
    return states;
  }

  void edit(std::size_t round) {
    const std::string drawing = noise(300'000 / round);
    db.update([&](Transaction& tx) {
      for (const ObjectId id : std::span(parts).subspan(round * 300, 300)) tx.erase(id);
      tx.write(parts[0], bytes_of(std::to_string(round)));
      tx.write(tx.lookup("drawing").value(), bytes_of(drawing));
      tx.rebind("newest", tx.create(tx.create_file(std::to_string(round)), bytes_of("new")));
    });
  }

  [[nodiscard]] Database connect_anew() const {
    const std::string line = run_strake({"url", server.folder()}).out;
    return Database::connect(line.substr(0, line.find('\n')));
  }
};

TEST_F(KeptRevisions, BackupsAndArchivesHaveThem) {
  db.create_revision("A");
  db.create_revision("the same");
  edit(1);
  db.create_revision("B");
  edit(2);
  db.create_revision("C");
  edit(3);
  server.restart();
  const auto at_backup = states_of(db);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_THAT(run_strake({"verify", backup}), succeeds());
  db.drop_revision({"B"});
  db.create_revision("D");
  edit(4);
  const auto at_end = states_of(db);

  replace_database({"restore", "--archive", archive, backup});
  Database restored = connect_anew();
  EXPECT_TRUE(states_of(restored) == at_end);
  replace_database({"restore", backup});
  restored = connect_anew();
  EXPECT_TRUE(states_of(restored) == at_backup);
  EXPECT_EQ(restored.update([](Transaction& tx) { return tx.revert("parts", {"A"}); }),
            (Reverted{900, 2, 0}));
}

TEST_F(KeptRevisions, ADumpOfOneLoadsAsThatState) {
  const Contents issued = contents_of(db);
  db.create_revision("A");
  edit(1);
  EXPECT_THAT(ask({"dump", "--revision", "Z"}),
              testing::AllOf(fails(not_found, "does not exist"), testing::Field(&Ran::out, "")));
  std::ofstream(target) << ask({"dump", "--revision", "A"}).out;
  replace_database({"load", target});
  Database loaded = connect_anew();
  EXPECT_TRUE(contents_of(loaded) == issued);
  EXPECT_THAT(loaded.revisions(), testing::IsEmpty());
}

TEST_F(KeptRevisions, CommandsMakeCompareRevertAndDropThem) {
  const std::string name = "B\x1b[2J";
  const std::string part = std::to_string(static_cast<std::uint64_t>(parts[0]));
  EXPECT_THAT(ask({"revision", "create", name}), prints("Created revision B\\x1b[2J\n"));
  EXPECT_THAT(ask({"revision", "create", name}), fails(already_exists, "already"));
  EXPECT_THAT(ask({"revision", "list"}), prints(testing::EndsWith("B\\x1b[2J\n")));
  EXPECT_EQ(nlohmann::json::parse(ask({"revision", "list", "--json"}).out).at(0).at("name"), name);
  db.update([&](Transaction& tx) {
    tx.erase(parts[0]);
    tx.unbind(tx.index("by number").value(), "P-0");
    tx.bind("pump", parts[0]);
  });
  EXPECT_THAT(ask({"revision", "changes", name}), prints("erased " + part + " parts\n"));
  EXPECT_THAT(ask({"revision", "changes", name, name, "--file", "parts"}), prints(""));
  EXPECT_THAT(ask({"revision", "changes", name, "--index", "by number"}),
              prints("unbound " + part + " 0 P-0\n"));
  EXPECT_THAT(ask({"revision", "changes", name, "--names"}), prints("bound 0 " + part + " pump\n"));
  EXPECT_THAT(ask({"revision", "changes", name, "--file", "hull"}), fails(not_found, "hull"));
  EXPECT_THAT(get("/metrics"), HasSubstr("\nstrake_revisions 1\n"));

  db.update([](Transaction& tx) { tx.drop_file("parts"); });
  EXPECT_THAT(ask({"revert", "parts", "--to", name}), prints(HasSubstr("1502 objects revived")));
  EXPECT_EQ(text(db, parts[0]), "part 0");
  EXPECT_THAT(ask({"revision", "drop", name}), succeeds());
  EXPECT_THAT(ask({"revert", "parts", "--to", name}), fails(not_found, "does not exist"));
}

}  // namespace
}  // namespace strake::test
