// Grants and the owners of pages last through restarts, backups and restores.
#include "rights/yard.hpp"

namespace strake::test {
namespace {

class LastingRights : public Yard {
 public:
  LastingRights() : Yard(/*archiving=*/true) {}

  void expect_rights_kept() {
    Database fresh = Database::connect(sub_url);
    everyday_edit(fresh);
    EXPECT_THAT([&] { write(fresh, secret.parts[0], "mine"); }, is_denied("secret"));
    // The first grant would name any owners that were lost.
    EXPECT_EQ(ask({"grant", "sub", "add", "totals"}).err.find("earlier release"),
              std::string::npos);
  }

  [[nodiscard]] Ran restore(Command options) {
    server.stop();
    std::filesystem::remove_all(server.folder());
    options.insert(options.begin(),
                   {"restore", backup, server.folder(), "--archive", home.path() / "archive"});
    const Ran ran = run_strake(options);
    EXPECT_THAT(ran, succeeds());
    server.start();
    return ran;
  }

  const std::filesystem::path backup = home.path() / "backup";
};

TEST_F(LastingRights, TheyOutlastACrashAndACheckpoint) {
  everyday_edit(sub);
  server.restart();
  expect_rights_kept();
  // A clean stop leaves no log to replay.
  for (int stops = 0; stops < 2; ++stops) {
    server.stop();
    server.start();
    expect_rights_kept();
  }
}

TEST_F(LastingRights, ARestoreHasThoseOfTheBackupAndOfTheArchive) {
  std::ignore = admin.create_revision("first");
  everyday_edit(sub);
  must({"backup", backup});
  everyday_edit(sub);
  must({"group", "add", "welders", "sub"});
  const std::string listed = ask({"grants"}).out + ask({"group", "list"}).out;
  std::ignore = restore({});
  EXPECT_EQ(ask({"grants"}).out + ask({"group", "list"}).out, listed);
  expect_rights_kept();

  // This history draws its ids.
  const IndexId later = admin.update([](Transaction& tx) { return tx.create_index("later"); });
  const auto binding = [&] { sub.update([&](Transaction& tx) { tx.bind(later, "key", total); }); };
  EXPECT_THAT(binding, is_denied("the index \"later\""));
  must({"grant", "sub", "write", "--index", "later"});
  binding();
}

TEST_F(LastingRights, ARestoreUndoesNoUngrant) {
  must({"grant", "sub", "write", "secret"});
  must({"group", "add", "welders", "sub"});
  must({"grant", "welders", "write", "secret"});
  must({"backup", backup});
  const auto until = admin.update_numbered([&](Transaction& tx) { tx.add(total, 0, 1); }).commit;
  everyday_edit(sub);
  must({"ungrant", "sub", "write", "secret"});
  must({"group", "remove", "welders", "sub"});
  must({"grant", "sub", "write", "totals"});

  const Ran ran = restore({"--until", std::to_string(until.value())});
  EXPECT_THAT(ran.out + ran.err,
              testing::AllOf(HasSubstr("kept: sub lost write on file"),
                             HasSubstr("sub left the group welders"),
                             HasSubstr("undone: sub was granted write on file")));
  expect_rights_kept();
}

}  // namespace
}  // namespace strake::test
