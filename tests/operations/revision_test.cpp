// Revisions through the commands, and through backups, archives and repairs.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using testing::IsEmpty;
using testing::Not;

class RevisedOperations : public Operations {
 public:
  RevisedOperations() : Operations(/*archiving=*/true) {}

  // Changes something of every kind, and empties some pages.
  void edit() {
    const std::string tag = std::to_string(++edits_);
    db.update([&](Transaction& tx) {
      tx.write(parts[edits_], bytes_of("edit " + tag));
      tx.patch(tx.lookup("drawing").value(), edits_ * 70'000, bytes_of(tag));
      for (int i = 0; i < 300; ++i) {
        tx.erase(parts.back());
        parts.pop_back();
      }
      tx.bind("name " + tag, tx.create(tx.create_file("file " + tag), bytes_of(noise(9000))));
    });
  }

  void revise(const std::string& name) {
    expected[name] = contents_of(db);
    db.create_revision(name);
    edit();
  }

  std::vector<Difference> differences(const std::string& from, const std::string& to) {
    std::vector<Difference> all;
    for (const Difference& difference : db.changes(from, to)) all.push_back(difference);
    return all;
  }

  void expect_revisions() {
    std::map<std::string, Contents> found;
    for (const Revision& revision : db.revisions()) {
      View view = db.begin_view(revision);
      found[revision.name] = contents_of(view);
    }
    EXPECT_TRUE(found == expected) << found.size() << " revisions, of " << expected.size();
  }

  void await_archive() const {
    const CommitNumber commit = status().at("commit");
    ASSERT_TRUE(eventually([&] { return status().at("archive").at("commit") >= commit; }));
  }

  std::map<std::string, Contents> expected;

 private:
  std::size_t edits_ = 0;
};

TEST_F(RevisedOperations, ABackupKeepsRevisionsAtTheCostOfWhatDiffers) {
  ASSERT_THAT(ask({"backup", target}), succeeds());
  revise("A");
  db.create_revision("dropped");
  expected["same"] = contents_of(db);
  db.create_revision("same");
  revise("B");
  db.drop_revision("dropped");
  const Contents present = contents_of(db);
  const Revision a = db.revision("A");
  const auto changes = differences("A", "B");
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_LT(fs::file_size(backup / "pages-000000"),
            fs::file_size(target / "pages-000000") + 300'000);
  EXPECT_THAT(run_strake({"verify", backup}), succeeds());

  replace_database({"restore", backup});
  EXPECT_TRUE(contents_of(db) == present);
  expect_revisions();
  EXPECT_TRUE(differences("A", "B") == changes);
  EXPECT_THAT(differences("same", "B"), IsEmpty());
  const Revision restored = db.revision("A");
  EXPECT_EQ(std::tie(restored.id, restored.created, restored.account),
            std::tie(a.id, a.created, a.account));
  EXPECT_LT(restored.bytes, 300'000);

  db.drop_revision(a);
  expected.erase("A");
  revise("C");
  server.restart();
  expect_revisions();
}

TEST_F(RevisedOperations, TheArchiveCarriesThemForward) {
  revise("before");
  revise("regretted");
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  revise("after");
  const std::string good = status().at("commit").dump();
  db.drop_revision("regretted");
  await_archive();

  const fs::path old_archive = scratch.path() / "old";
  server.stop();
  fs::copy(archive, old_archive, fs::copy_options::recursive);
  server.start();
  replace_database({"restore", "--archive", old_archive, "--until", good, backup});
  expect_revisions();
  replace_database({"restore", "--archive", old_archive, backup});
  expected.erase("regretted");
  expect_revisions();
}

TEST_F(RevisedOperations, CommandsMakeListCompareAndDropThem) {
  const std::string odd = "B\x1b[2J\n";
  EXPECT_EQ(ask({"revision", "list"}).out, "There are no revisions\n");
  db.update([&](Transaction& tx) { tx.bind("part", parts[0]); });
  EXPECT_THAT(ask({"revision", "create", "A"}), succeeds());
  set(db, parts[0], "changed");
  EXPECT_THAT(ask({"revision", "create", odd}).out, HasSubstr("B\\x1b[2J\\x0a at commit"));
  EXPECT_THAT(ask({"revision", "create", odd}).err,
              testing::AllOf(HasSubstr("already"), Not(HasSubstr("\x1b"))));

  EXPECT_THAT(ask({"revision", "list"}).out,
              testing::AllOf(HasSubstr(" A\n"), HasSubstr("KiB"), Not(HasSubstr("\x1b"))));
  const auto listed = nlohmann::json::parse(ask({"revision", "list", "--json"}).out);
  EXPECT_EQ(listed.at(1).at("name"), odd);
  EXPECT_GT(listed.at(0).at("bytes"), 0);
  EXPECT_EQ(status().at("store").at("revision_bytes"), listed.at(0).at("bytes"));
  EXPECT_THAT(ask({"status"}).out, HasSubstr("revisions"));
  EXPECT_THAT(get("/metrics"), HasSubstr("strake_revisions 2\n"));
  EXPECT_EQ(ask({"revision", "changes", "A", odd}).out,
            "changed " + std::to_string(static_cast<std::uint64_t>(parts[0])) + " in file " +
                std::to_string(static_cast<std::uint32_t>(file)) + "\n");
  EXPECT_EQ(ask({"get", "part", "--revision", "A"}).out, "part 0");
  EXPECT_THAT(ask({"dump"}).err, HasSubstr("leaves out the revisions"));

  EXPECT_THAT(ask({"revision", "drop", "A"}), succeeds());
  EXPECT_THAT(ask({"revision", "drop", "A"}).err, HasSubstr("does not exist"));
}

TEST(RevisionLimit, WarnsThenRefusesNewOnesAndNeverStopsASave) {
  ServerProcess server({.flags = {"--revision-limit", "16MiB"}});
  Database db = Database::connect(server.url());
  const auto problems = [&] { return nlohmann::json::parse(db.status_json()).at("problems"); };
  const auto mesh = [](char fill) { return std::string(1 << 20, fill); };
  std::vector<ObjectId> meshes(20);
  db.update([&](Transaction& tx) {
    const FileId file = tx.create_file("meshes");
    for (ObjectId& id : meshes) id = tx.create(file, bytes_of(mesh('a')));
  });
  const Revision first = db.create_revision("first");
  const auto rewrite = [&](std::size_t from, std::size_t until) {
    for (; from < until; ++from) set(db, meshes[from], mesh('b'));
  };

  rewrite(0, 12);
  EXPECT_THAT(problems(), IsEmpty());
  rewrite(12, 14);
  EXPECT_THAT(problems().dump(), HasSubstr("revisions keep 14 MiB of the 16 MiB"));
  db.create_revision("second");
  rewrite(14, 20);
  EXPECT_THAT(thrown<LimitExceeded>([&] { db.create_revision("third"); }).what(),
              HasSubstr("revision-limit"));
  server.restart();
  EXPECT_THROW(db.create_revision("third"), LimitExceeded);
  EXPECT_TRUE(db.view([&](View& view) { return text(view, meshes[19]); }, first) == mesh('a'));

  db.drop_revision(first);
  EXPECT_THAT(problems(), IsEmpty());
  db.create_revision("third");
}

}  // namespace
}  // namespace strake::test
