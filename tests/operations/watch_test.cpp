#include "core/commit/hot_pages.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ContainsRegex;
using testing::Not;
using Watching = Operations;

TEST_F(Watching, NamesHotPagesAndClaimsWithoutObeyingLabels) {
  Database writer = connect({.label = "clear\x1b[2J"});
  for (int i = 0; i < 5; ++i) {
    std::ignore = text(db, parts[0]);
    set(writer, parts[0], std::to_string(i));
  }
  const Claim claim = db.claim(parts[1], "rudder");
  const auto hottest = status().at("hot_pages").at(0);
  EXPECT_EQ(hottest.at("page"), page_of(parts[0]));
  EXPECT_EQ(hottest.at("writes"), 5);
  const auto shown = AllOf(HasSubstr("hot pages: 1"), HasSubstr("admin (\"rudder\")"),
                           HasSubstr("clear\\x1b"), Not(HasSubstr("\x1b")));
  EXPECT_THAT(ask({"status"}), prints(AllOf(shown, ContainsRegex("log flush +half within"))));
  EXPECT_THAT(ask({"top", "--count", "2", "--interval", "0.1"}),
              prints(AllOf(shown, HasSubstr("0/s commits"))));
}

TEST_F(Watching, AdministratorEndsASnapshot) {
  View view = db.begin_view();
  std::ignore = view.share();
  const auto oldest = status().at("snapshots").at(0);
  EXPECT_EQ(oldest.at("holder"), "admin (\"first\")");
  const Command end = {"end", oldest.at("session").dump(), "--snapshot",
                       oldest.at("snapshot").dump()};
  EXPECT_THAT(run_at(server.add_user("anna", "read-write"), end), fails(denied, "administrator"));
  EXPECT_THAT(ask(end), succeeds());
  EXPECT_THAT(ask(end), fails(not_found, "not open"));
  EXPECT_TRUE(status().at("snapshots").empty());
  EXPECT_THAT(thrown<SnapshotExpired>([&] { std::ignore = view.scan(file).next(); }).what(),
              HasSubstr("administrator"));
  EXPECT_EQ(text(db, parts[0]), "part 0");
}

TEST_F(Watching, E16AnEmptyNumberEndsNothing) {
  const Claim claim = db.claim(parts[0]);
  const std::string session = status().at("claims").at(0).at("session").dump();
  EXPECT_THAT(ask({"end", session, "--snapshot", ""}), fails(misuse, "--snapshot"));
  EXPECT_THAT(ask({"end", "--snapshot=", session}), fails(misuse, "--snapshot"));
  EXPECT_THAT(ask({"end", ""}), fails(misuse, "SESSION"));
  EXPECT_TRUE(claim.held());
}

TEST_F(Watching, AdministratorEndsASessionAndItsClaims) {
  const Claim claim = db.claim(parts[0]);
  Transaction open = db.begin();
  open.write(parts[1], bytes_of("unsaved"));
  Database other = connect();
  EXPECT_THROW(set(other, parts[0], "mine"), Claimed);
  EXPECT_THAT(ask({"end", status().at("claims").at(0).at("session").dump()}), succeeds());
  set(other, parts[0], "mine");
  ASSERT_TRUE(eventually([&] { return db.counters().sessions == 2; }));
  EXPECT_THAT(thrown<Unavailable>([&] { open.commit(); }).what(), HasSubstr("administrator"));
  EXPECT_EQ(text(db, parts[0]), "mine");
  EXPECT_EQ(text(db, parts[1]), "part 1");
}

TEST_F(Watching, MetricsAndHealthAreOnLoopback) {
  const ServerProcess second;
  EXPECT_THAT(status().at("metrics").get<std::string>(), StartsWith("127.0.0.1:"));
  EXPECT_EQ(get("/health"), "ok\n200");
  EXPECT_THAT(get("/"), testing::EndsWith("404"));
  EXPECT_THAT(get("/metrics"),
              AllOf(HasSubstr("\nstrake_commits_total " + status().at("commit").dump() + '\n'),
                    ContainsRegex("\nstrake_log_flush_seconds_count [1-9]")));
}

TEST_F(Watching, MetricsCountWhatTheStatusLists) {
  const Claim claim = db.claim(parts[0], "editing");
  std::ignore = db.check_out(parts[1]);
  View view = db.begin_view();
  std::ignore = view.share();
  const auto listed = status();
  for (const char* rows : {"claims", "check_outs", "snapshots"}) {
    EXPECT_EQ(listed.at(rows).size(), 1U) << rows;
    EXPECT_EQ(listed.at("totals").at(rows), 1) << rows;
  }
  EXPECT_EQ(listed.at("totals").at("sessions"), listed.at("sessions").size());
  EXPECT_THAT(get("/metrics"),
              AllOf(HasSubstr("\nstrake_claims 1\n"), HasSubstr("\nstrake_check_outs 1\n"),
                    HasSubstr("\nstrake_snapshots 1\n"), ContainsRegex("\nstrake_sessions [1-9]"),
                    ContainsRegex("\nstrake_oldest_snapshot_seconds [0.]*[1-9]")));
}

TEST(HotPages, OutlastTheirNeighboursAndThenFade) {
  core::HotPages pages;
  const Time now(100s);
  for (PageId quiet = 1000; quiet < 20'000; ++quiet) {
    if (quiet % 100 == 0) pages.note(7, 1, 50, now);
    pages.note(quiet, 2, 1, now);
  }
  const auto hottest = pages.hottest(1, now + core::HotPages::period).at(0);
  EXPECT_EQ(hottest.page, 7);
  EXPECT_EQ(hottest.writes, 190);
  EXPECT_TRUE(pages.hottest(1, now + (2 * core::HotPages::period)).empty());
}

TEST(Configuration, SavedOnWindowsWorksAndFlagsOverrideIt) {
  const TempFolder folder;
  const ReservedPort metrics;
  const fs::path file = folder.path() / "strake.toml";
  write_file(file, "\xEF\xBB\xBF# Größe\r\nlisten = 'not used'\r\nmetrics = \"" +
                       metrics.address() + "\"\r\n");
  const ServerProcess server({.flags = {"--config", file}});
  EXPECT_THAT(server.log(), HasSubstr(metrics.address()));
}

TEST(Configuration, LE6AFractionNeedsNoQuotes) {
  const TempFolder folder;
  const fs::path file = folder.path() / "strake.toml";
  write_file(file, "scrub-days = 0.5\n");
  EXPECT_THAT(ServerProcess({.flags = {"--config", file}}).log(), HasSubstr("ready on"));
  write_file(file, "scrub-days = 365.5\n");
  EXPECT_THAT(run_strake({"serve", folder.path(), "--config", file}), fails(misuse, "365"));
}

TEST(Configuration, MistakeIsNamed) {
  const TempFolder folder;
  const fs::path file = folder.path() / "strake.toml";
  for (const auto& [text, complaint] : std::map<std::string, std::string>{
           {"\nmemroy = '1GiB'", "line 2: there is no setting \"memroy\"; there are archive"},
           {"[server]", "line 1: there is no setting \"server\""},
           {"memory = 8", "line 1: cannot use memory"},
           {"memory = 'lots'", "line 1: cannot use memory"},
           {"archive = true", "line 1: cannot use archive"},
           {"\n\nmemory = 8GiB", "line 3: "}}) {
    write_file(file, text);
    EXPECT_THAT(run_strake({"serve", folder.path(), "--config", file}), fails(misuse, complaint));
  }
}

}  // namespace
}  // namespace strake::test
