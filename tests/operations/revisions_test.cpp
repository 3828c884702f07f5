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
  server.set_flags({});  // That backup knows nothing of the history that has the archive now.
  replace_database({"restore", backup});
  restored = connect_anew();
  EXPECT_TRUE(states_of(restored) == at_backup);
  EXPECT_EQ(restored.update([](Transaction& tx) { return tx.revert("parts", {"A"}); }),
            (Reverted{900, 2, 0}));
}

TEST_F(KeptRevisions, ARestoreUntilACommitHasThoseThatThereWereThen) {
  db.create_revision("A");
  edit(1);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  edit(2);
  db.create_revision("B");
  const auto at_b = states_of(db);
  const CommitNumber made = db.revisions().back().commit;
  db.drop_revision({"A"});
  db.drop_revision({"B"});
  edit(3);

  replace_database({"restore", "--archive", archive, "--until", std::to_string(made), backup});
  Database restored = connect_anew();
  EXPECT_TRUE(states_of(restored) == at_b);
  replace_database({"restore", "--archive", archive, "--until", std::to_string(made - 1), backup});
  EXPECT_EQ(connect_anew().revisions().size(), 1);
}

// The parameter says which of three states has rotted. Two revisions share each.
class RottedRevision : public testing::TestWithParam<int> {};

TEST_P(RottedRevision, IsReportedAndBackupsHaveAllElse) {
  ServerProcess server({.memory = "16MiB"});
  const auto ask = [&](const Command& command, const std::string& input = {}) {
    return run_at(server.url(), command, input);
  };
  const auto mark = [](int state) { return "the mark of state " + std::to_string(state); };
  for (int state = 0; state < 4; ++state) {
    for (const std::string name : {"before", "marked", "after"}) {
      ASSERT_THAT(ask({"put", name}, std::string(3000, '.') + name + mark(state)), succeeds());
    }
    ASSERT_THAT(ask({"put", "small"}, "marked" + mark(state)), succeeds());
    if (state == 3) break;
    for (const char* twin : {"a", "b"}) {
      ASSERT_THAT(ask({"revision", "create", std::to_string(state) + twin}), succeeds());
    }
  }
  // More than the server's memory holds, so that the rest is folded.
  ASSERT_THAT(ask({"put", "filler"}, std::string(48 << 20, 'x')), succeeds());
  Database db = Database::connect(server.url());
  auto sound = KeptRevisions::states_of(db);
  const std::string rotten = std::to_string(GetParam());
  ASSERT_EQ(std::erase_if(sound, [&](const auto& it) { return it.first.starts_with(rotten); }), 2);

  server.stop();
  const fs::path pages = server.folder() / "pages/images";
  for (std::size_t at = 0;
       (at = read_file(pages).find("marked" + mark(GetParam()))) != std::string::npos;) {
    flip_byte(pages, at);
  }
  server.start();

  const TempFolder backup;
  const auto names_both = testing::AllOf(HasSubstr("revision \"" + rotten + "a\""),
                                         HasSubstr("revision \"" + rotten + "b\""));
  const Ran taken = ask({"backup", backup.path()});
  ASSERT_THAT(taken, fails(incomplete, "keep your earlier ones"));
  EXPECT_THAT(taken.err, names_both);
  EXPECT_THAT(ask({"status"}), prints(HasSubstr("PROBLEM: revision \"" + rotten + "a\"")));
  EXPECT_THAT(ask({"revision", "changes", rotten + "a"}), fails(corrupt, pages));
  const Ran lost = ask({"lost"});
  EXPECT_THAT(lost, fails(corrupt, "revision drop"));
  EXPECT_THAT(lost.out, names_both);
  EXPECT_EQ(std::ranges::count(lost.out, '\n'), 2);
  for (const char* twin : {"a", "b"})
    EXPECT_THAT(ask({"revision", "drop", rotten + twin}), succeeds());
  EXPECT_THAT(ask({"lost"}), prints("No page is damaged\n"));
  EXPECT_THAT(ask({"status"}), prints(testing::Not(HasSubstr("is damaged"))));

  EXPECT_THAT(run_strake({"verify", backup.path()}), prints(names_both));
  server.stop();
  fs::remove_all(server.folder());
  EXPECT_THAT(run_strake({"restore", backup.path(), server.folder()}).err, names_both);
  server.start();
  db = Database::connect(server.url());
  EXPECT_TRUE(KeptRevisions::states_of(db) == sound);
}
INSTANTIATE_TEST_SUITE_P(KeptRevisions, RottedRevision, testing::Range(0, 3));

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
