#include "c/fixture.hpp"

namespace strake::test {
namespace {

using CTrail = CTest;

TEST_F(CTrail, IsListedAndWatchedFromAPosition) {
  char* position = nullptr;
  EXPECT_OK(strake_position(c_db, &position));
  const std::unique_ptr<char, decltype(&strake_free)> owned(position, strake_free);
  db.update([&](Transaction& tx) { tx.write(ObjectId{bolt}, bytes_of("longer")); },
            {.label = "M8"});

  strake_trail_page* page = nullptr;
  const strake_trail_entry* entry = nullptr;
  const strake_trail_info* info = nullptr;
  EXPECT_OK(strake_commits(c_db, position, &parts, 1, 0, &page));
  EXPECT_OK(strake_trail_page_next(keep(page), &entry));
  EXPECT_OK(strake_trail_page_info(page, &info));
  ASSERT_NE(entry, nullptr);
  EXPECT_STREQ(entry->label, "M8");
  EXPECT_THAT(std::vector(entry->objects, entry->objects + entry->object_count),
              testing::ElementsAre(bolt));
  EXPECT_STREQ(info->next, entry->position);
  EXPECT_EQ(info->more, 0);
  EXPECT_OK(strake_trail_page_next(page, &entry));
  EXPECT_EQ(entry, nullptr);

  EXPECT_OK(strake_history(c_db, bolt, info->next, 0, &page));
  EXPECT_OK(strake_trail_page_next(keep(page), &entry));
  ASSERT_NE(entry, nullptr);
  EXPECT_STRNE(entry->label, "M8");
  EXPECT_FAILS(strake_history(c_db, bolt, "7", 0, &page), STRAKE_MISUSE, "not a position");

  const strake_watch_options options{
      .size = sizeof options, .objects = &bolt, .object_count = 1, .after = position};
  strake_watch* watch = nullptr;
  const strake_news* news = nullptr;
  EXPECT_OK(strake_begin_watch(c_db, &options, &watch));
  EXPECT_OK(strake_watch_next(keep(watch), 60'000, &news));
  EXPECT_EQ(news->count, 1);
  EXPECT_STREQ(news->position, info->next);
}

}  // namespace
}  // namespace strake::test
