// What an administrator asks each day: what is in the database, and whether all is well.
#include <regex>

#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::Gt;
using testing::Lt;

class AdministratorsDay : public Operations {
 public:
  [[nodiscard]] json listed(const char* kind, const std::string& name) const {
    const json all = json::parse(ask({"ls", "--json"}).out);
    const auto found = std::ranges::find(
        all.at(kind), name, [](const json& row) { return row.at("name").get<std::string>(); });
    return found != all.at(kind).end() ? *found : json();
  }
  [[nodiscard]] std::string metrics() const {
    const std::string reply = get("/metrics");
    return reply.substr(0, reply.rfind('\n') + 1);
  }
  [[nodiscard]] double metric(const std::string& name) const {
    const std::string all = metrics();
    return std::stod(all.substr(all.find("\nstrake_" + name + ' ') + name.size() + 9));
  }
};

TEST_F(AdministratorsDay, LsGivesSizesWithoutFetchingObjects) {
  const auto expect_sizes = [&] {
    const json row = listed("files", "parts");
    EXPECT_THAT(row.at("large_bytes").get<int>(), AllOf(Gt(2'505'000), Lt(2'515'000)));
    EXPECT_THAT(row.at("bytes").get<int>() - row.at("large_bytes").get<int>(),
                AllOf(Gt(1500 * 16), Lt(1500 * 32)));
    EXPECT_THAT(listed("indexes", "by number").at("bytes").get<int>(),
                AllOf(Gt(1500 * 16), Lt(1500 * 40)));
  };
  expect_sizes();
  server.stop();
  server.start();
  expect_sizes();
  EXPECT_LT(status().at("counters").at("pages_sent"), 20);
  EXPECT_THAT(ask({"ls"}), prints(AllOf(HasSubstr("2.4 MiB"), HasSubstr("odd \"\\"))));

  db.update([&](Transaction& tx) {
    tx.erase(tx.lookup("drawing").value());
    tx.drop_index("by number");
  });
  EXPECT_LT(listed("files", "parts").at("large_bytes"), 6000);
  EXPECT_TRUE(listed("indexes", "by number").is_null());
  EXPECT_LT(json::parse(ask({"ls", "--json"}).out).at("total_bytes"), 60'000);
}

TEST_F(AdministratorsDay, LsCoversMoreFilesThanOneReply) {
  db.update([&](Transaction& tx) {
    for (int i = 0; i < 1100; ++i) tx.create(tx.create_file(std::to_string(i)), bytes_of("one"));
  });
  const json all = json::parse(ask({"ls", "--json"}).out);
  EXPECT_EQ(std::ranges::count(all.at("files"), 1,
                               [](const json& row) { return row.at("pages").get<int>(); }),
            1101);
}

TEST_F(AdministratorsDay, TheAgeOfTheLastBackupOutlastsARestart) {
  EXPECT_THAT(metrics(), HasSubstr("\nstrake_backup_age_seconds +Inf\n"));
  EXPECT_THAT(ask({"status"}), prints(HasSubstr("none from this server")));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  server.restart();
  EXPECT_LT(metric("backup_age_seconds"), 3600);

  server.stop();
  std::ofstream(server.folder() / "last-backup") << "rot";
  server.start();
  EXPECT_TRUE(status().at("backup_age_seconds").is_null());
}

TEST_F(AdministratorsDay, MetricsTellOfMemoryDisksCommitsAndTheRelease) {
  EXPECT_GT(metric("resident_bytes"), 1e6);
  EXPECT_GT(metric("disk_free_bytes{folder=\"log\"}"), 1e6);
  EXPECT_GT(metric("disk_free_bytes{folder=\"pages\"}"), 1e6);
  EXPECT_EQ(metric("commit_seconds_count"), metric("commits_total"));
  EXPECT_EQ(metric("build_info{release=" + status().at("release").dump() + '}'), 1);
  EXPECT_THROW(db.drop_revision({"none"}), NotFound);
  EXPECT_EQ(metric("failures_total{cause=\"not_found\"}"), 1);
}

TEST_F(AdministratorsDay, PrometheusTakesTheMetricsAndTheAlertsNameOnlyThose) {
  const std::string all = metrics();
  EXPECT_THAT(run({"promtool", "check", "metrics"}, all), succeeds());
  const std::string rules = read_file(STRAKE_SOURCE "/packaging/alerts.yml");
  const std::regex name("strake_(?!cluster_)[a-z_]+");
  int named = 0;
  for (std::sregex_iterator it(rules.begin(), rules.end(), name), end; it != end; ++it, ++named) {
    EXPECT_THAT(all, testing::ContainsRegex('\n' + it->str() + "[ {]"));
  }
  EXPECT_GT(named, 10);
}

TEST_F(AdministratorsDay, ErrorsAndTheStatusNameFiles) {
  std::ignore = db.check_out(file);
  const Claim claim = db.claim(parts[0]);
  Database ben = Database::connect(server.add_user("ben", "read-write"));
  const auto edit = [&] { ben.update([&](Transaction& tx) { tx.write(parts[1], {}); }); };
  EXPECT_THAT(edit,
              testing::ThrowsMessage<Claimed>(HasSubstr("the file \"parts\" is checked out")));
  EXPECT_EQ(status().at("claims").at(0).at("in"), "the file \"parts\"");
}

TEST_F(AdministratorsDay, AnExpiryWithALeadingZeroIsDecimal) {
  ASSERT_THAT(ask({"revision", "create", "plain", "--expires-after", "29d"}), succeeds());
  ASSERT_THAT(ask({"revision", "create", "padded", "--expires-after", "030d"}), succeeds());
  const json rows = json::parse(ask({"revision", "list", "--json"}).out);
  EXPECT_LT(rows.at(0).at("expires"), rows.at(1).at("expires"));
}

TEST_F(AdministratorsDay, ARevisionsExpiryIsListedAndIsRestored) {
  EXPECT_THAT(ask({"revision", "create", "soon", "--expires-after", "7"}), fails(misuse, "unit"));
  EXPECT_THAT(ask({"revision", "create", "soon", "--expires-after", "7d"}), succeeds());
  db.create_revision("for good");
  const auto expiries = [&] {
    std::vector<json> times;
    for (const json& row : json::parse(ask({"revision", "list", "--json"}).out)) {
      times.push_back(row.at("expires"));
    }
    return times;
  };
  const std::vector<json> before = expiries();
  EXPECT_TRUE(before.at(0).is_string() && before.at(1).is_null());
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  replace_database({"restore", backup});
  EXPECT_EQ(expiries(), before);
  server.stop();
  server.start();
  EXPECT_EQ(expiries(), before);
}

}  // namespace
}  // namespace strake::test
