#include <random>

#include <boost/algorithm/string.hpp>

#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using boost::algorithm::replace_all_copy;
using Dump = Operations;

Database connect_to_loaded(const ServerProcess& server) {
  return Database::connect(run_strake({"url", server.folder()}).out);
}

TEST_F(Dump, KeepsIdsNamesAndIndexesAndReusesNoId) {
  const std::vector<ObjectId> used = use_up_ids();
  const Contents before = contents_of(db);
  const Ran dumped = run_at(server.add_user("viewer", "read-only"), {"dump"});
  ASSERT_THAT(dumped, succeeds());
  write_file(backup, dumped.out);
  replace_database({"load", backup});
  Database loaded = connect_to_loaded(server);
  EXPECT_EQ(contents_of(loaded), before);
  expect_fresh_ids(loaded, used);
}

TEST_F(Dump, ThatHasLostOrChangedALineIsRefused) {
  const std::string sound = ask({"dump"}).out;
  const std::size_t line = sound.find(R"({"type":"key")");
  for (const std::string& damaged : {sound.substr(0, line) + sound.substr(sound.find('\n', line)),
                                     replace_all_copy(sound, "P-14", "Q-14")}) {
    EXPECT_THAT(run_strake({"load", "-", target}, damaged), fails(bad_dump, "checksum"));
  }
  EXPECT_THAT(run_strake({"load", "-", target}, sound.substr(0, line)),
              fails(bad_dump, "stops here"));
  EXPECT_FALSE(fs::exists(target));
}

std::string sample(const std::string& from, const std::string& to) {
  const std::string text = read_file(STRAKE_SOURCE "/tests/operations/sample.jsonl");
  EXPECT_THAT(text, HasSubstr(from));
  return replace_all_copy(text, from, to);
}

TEST_F(Dump, LoadsTheSameHoweverItIsSpelt) {
  const auto load = [&](const std::string& text) {
    write_file(backup, text);
    replace_database({"load", backup});
    Database loaded = connect_to_loaded(server);
    return contents_of(loaded);
  };
  const Contents expected = load(sample("\n", "\n"));
  EXPECT_EQ(expected.at("22199023255553"), "frame 7");
  EXPECT_EQ(expected.at("name hull/Spant-Größe"), "2199023255553");
  for (const std::string& variant :
       {"\xEF\xBB\xBF" + sample("\n", "\r\n \r\n"), sample("\n", "\r"),
        sample("end\"}\n", "end\"}"), sample(R"("2199023255553")", "2199023255553"),
        sample(":16,", ": 16.0, \"note\": null, "), sample("ö", "\\u00f6"),
        sample(":16,", R"(:16,"a\"":1e400,"b":[18446744073709551616,-1E+999,true,"1e400"],)"),
        sample(R"("bytes_base64":"ZnJhbWUgNw==")", R"("bytes":"frame 7")")}) {
    EXPECT_EQ(load(variant), expected) << variant;
  }
}

// Enough for many batches, in which small objects and the rest take turns.
TEST_F(Dump, LoadsMixedObjectsInAnyOrder) {
  db.update([](Transaction& tx) {
    const FileId file = tx.create_file("mixed");
    for (int i = 0; i < 10'000; ++i) {
      tx.create(file, bytes_of(std::to_string(i) + std::string(i % 500 == 0 ? 9000 : 900, 'x')));
    }
  });
  const Contents before = contents_of(db);
  std::vector<std::string> lines;
  boost::algorithm::split(lines, ask({"dump"}).out, [](char c) { return c == '\n'; });
  const auto first = 1 + std::ranges::find_if(lines, testing::Matches(HasSubstr("\"mixed\"")));
  for (int round = 0; round < 2; ++round) {
    write_file(backup, boost::algorithm::join(lines, "\n"));
    replace_database({"load", backup});
    Database loaded = connect_to_loaded(server);
    EXPECT_TRUE(contents_of(loaded) == before);
    std::shuffle(first, first + 10'000, std::mt19937(1));
  }
  lines[9000] = "{";
  EXPECT_THAT(run_strake({"load", "-", target}, boost::algorithm::join(lines, "\n")),
              fails(bad_dump, "line 9001: it is not one whole JSON object"));
}

TEST_F(Dump, MayGiveEvenASmallObjectInPieces) {
  write_file(backup, sample(R"({"type":"name")",
                            R"({"type":"more","id":"2199023255553","offset":7,"bytes":"b"})"
                            "\n{\"type\":\"name\""));
  replace_database({"load", backup});
  Database loaded = connect_to_loaded(server);
  EXPECT_EQ(contents_of(loaded).at("22199023255553"), "frame 7b");
}

TEST(Load, NamesABadLineAndLeavesNothing) {
  const TempFolder folder;
  const std::string object = R"({"type":"object","file":2,"id":"2199023255553","bytes":""})";
  const std::vector<std::array<std::string, 3>> cases = {
      {R"("version":1)", R"("version":2)", "line 1: the dump has version 2"},
      {R"("extent":1)", R"("extent":5)", "line 3: extent 1 must come next"},
      {R"("pages":1,)", R"("pages":257,)", "line 4: \"pages\" must"},
      {R"("file":2,"name")", R"("file":4294967298,"name")", "line 5: \"file\" must"},
      {R"("parts"})", R"("parts")", "line 5: it is not one whole JSON object"},
      {R"("pages":1,)", R"("pages":1e400,)", "line 4: \"pages\" must"},
      {R"("pages":1,)", R"("pages":1,"a":01e400,)", "line 4: it is not one whole JSON object"},
      {"Nw==", "N=w=", "line 6: \"bytes_base64\" is not"},
      {R"("2199023255553","bytes)", R"("9","bytes)", "line 6: id 9 lies in no extent"},
      {R"({"type":"name")", object + "\n{\"type\":\"name\"",
       "line 7: object 2199023255553 comes twice"},
      {"ö", "\xf6", "line 7: it is not UTF-8"},
      {R"("type":"index")", R"("type":"indx")", "line 8: there is no type"},
      {"P-7", std::string(2000, 'k'), "line 9: "},
      {R"("key":"P-7",)", "", "line 9: it lacks \"key\""},
      {R"({"type":"end"})", "{\"type\":\"end\"}\n" + object, "line 11: it follows"}};
  for (const auto& [from, to, complaint] : cases) {
    EXPECT_THAT(run_strake({"load", "-", folder.path()}, sample(from, to)),
                fails(bad_dump, complaint));
    EXPECT_TRUE(fs::is_empty(folder.path()));
  }
}

}  // namespace
}  // namespace strake::test
