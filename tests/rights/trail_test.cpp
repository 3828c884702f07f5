// What the trail tells a limited account.
#include "rights/yard.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using LimitedTrail = Yard;

TEST_F(LimitedTrail, HasOnlyWhatTheAccountMayRead) {
  const TrailPosition before = sub.position();
  const auto change = [&](const std::string& label, const std::function<void(Transaction&)>& f) {
    admin.update(f, {.label = label});
  };
  change("hidden", [&](Transaction& tx) {
    tx.write(secret.parts[0], bytes_of("new"));
    tx.bind("a name that all may see", secret.parts[0]);
  });
  change("hidden", [&](Transaction& tx) { tx.add(total, 0, 1); });
  admin.check_in(admin.check_out(secret.file, "hidden"));
  must({"grant", "sub", "add", "secret"});
  change("both", [&](Transaction& tx) {
    for (const Block* block : {&deck, &secret}) {
      tx.write(block->parts[1], bytes_of("new"));
      tx.unbind(block->index, block->key(1));
    }
  });
  change("with a drop", [&](Transaction& tx) {
    tx.drop_file("secret");
    tx.drop_index("secret");
    tx.erase(deck.parts[1]);
  });

  std::vector<TrailEntry> entries = sub.commits(before).entries;
  // The leaves of its own index may still be splitting.
  std::erase_if(entries, [&](const TrailEntry& entry) {
    return entry.objects.empty() && entry.indexes == std::vector{deck.index};
  });
  ASSERT_EQ(entries.size(), 2);
  EXPECT_THAT(entries[0].objects, ElementsAre(deck.parts[1]));
  EXPECT_THAT(entries[0].indexes, ElementsAre(deck.index));
  for (const TrailEntry& drop : {entries[1], sub.history(deck.parts[1]).entries.at(0)}) {
    EXPECT_EQ(drop.label, "with a drop");
    EXPECT_THAT(drop.objects, ElementsAre(deck.parts[1]));
    EXPECT_THAT(drop.dropped_files, IsEmpty());
    EXPECT_THAT(drop.emptied_files, IsEmpty());
    EXPECT_THAT(drop.dropped_indexes, IsEmpty());
  }
}

TEST_F(LimitedTrail, DeniesWhatNamesAnotherBlock) {
  EXPECT_THAT([&] { return sub.history(secret.parts[0]); }, is_denied("secret"));
  EXPECT_THAT([&] { return sub.history(total); }, is_denied("totals"));
  EXPECT_THAT([&] { return sub.commits({}, {&secret.file, 1}); }, is_denied("secret"));
  EXPECT_THAT([&] { return sub.watch(secret.parts[0], {.after = sub.position()}); },
              is_denied("secret"));
}

}  // namespace
}  // namespace strake::test
