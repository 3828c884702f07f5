#include "following/fixture.hpp"

namespace strake::test {
namespace {

using testing::FieldsAre;
using Authors = TwoConnections;

TEST_F(Authors, EachCommitToOneObjectHasItsOwn) {
  Database ana = Database::connect(server.add_user("ana", "read-write"), {.label = "hull tool"});
  Watch watch = ana.watch(file);
  const auto edit = [&](Transaction& tx) {
    tx.write(bolt, bytes_of("edited"));
    tx.create(file, bytes_of(std::string(3000, 'x')));
  };
  const CommitNumber theirs = writer.update_numbered(edit, {.label = "drag"}).commit.value();
  const CommitNumber mine = ana.update_numbered(edit).commit.value();

  std::vector<Author> authors;
  while (authors.size() < 2) {
    const News news = watch.next(hang_time);
    ASSERT_FALSE(news.changes.empty());
    for (const Change& change : news.changes) {
      EXPECT_EQ(news.author(change).own, change.commit == mine);
    }
    EXPECT_THROW(std::ignore = news.author({mine + 1, bolt}), Misuse);
    authors.insert(authors.end(), news.authors.begin(), news.authors.end());
  }
  EXPECT_THAT(authors, testing::ElementsAre(FieldsAre(theirs, "admin", "drag", false),
                                            FieldsAre(mine, "ana", "hull tool", true)));
}

}  // namespace
}  // namespace strake::test
