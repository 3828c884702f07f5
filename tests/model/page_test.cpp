#include <gtest/gtest.h>

#include "random_data.hpp"

namespace strake::test {
namespace {

TEST(Page, FindsExactlyWhatItWasBuiltFrom) {
  Dice dice(3);
  for (int round = 0; round < 3000; ++round) {
    const PlainPage model = random_page(dice);
    const Page page = Page::parse(build(model).encoded());
    ASSERT_EQ(plain(page), model);
    for (const Serial serial : serials) {
      const auto found = page.find(serial);
      ASSERT_EQ(found.has_value(), model.contains(serial));
      if (!found) continue;
      ASSERT_EQ(text_of(found->bytes), model.at(serial).second);
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(found->bytes.data()) % 8, 0);
    }
  }
}

TEST(Page, SearchesHashedSerialsHoweverTheyAreSpread) {
  Dice dice(9);
  for (int round = 0; round < 200; ++round) {
    const auto random_serial = [&, shift = dice.below(3), flip = dice.one_in(2) ? ~0U : 0U] {
      return static_cast<Serial>(dice.below(1ULL << 32) >> shift) ^ flip;
    };
    PlainPage model;
    for (auto count = dice.below(400); count > 0; --count) model[random_serial()];
    const Page page = build(model);
    for (int probe = 0; probe < 100; ++probe) {
      const Serial serial =
          model.empty() || dice.one_in(2) ? random_serial() : dice.pick(model).first;
      ASSERT_EQ(page.lower_bound(serial), std::distance(model.begin(), model.lower_bound(serial)));
    }
  }
}

TEST(Page, SelectsAndReplacesLikeAMap) {
  Dice dice(4);
  for (int round = 0; round < 3000; ++round) {
    const PlainPage older = random_page(dice);
    const PlainPage newer = random_page(dice);
    const ObjectSet chosen = random_set(dice);
    const auto is_chosen = [&](const auto& object) { return chosen.contains(object.first); };

    PlainPage selected = newer;
    std::erase_if(selected, std::not_fn(is_chosen));
    ASSERT_EQ(plain(build(newer).select(chosen)), selected);

    PlainPage replaced = older;
    std::erase_if(replaced, is_chosen);
    replaced.merge(selected);
    ASSERT_EQ(plain(build(older).replace(chosen, build(newer))), replaced);
  }
}

TEST(Redo, GivesTheSamePageAppliedTogetherOrInTurn) {
  Dice dice(5);
  for (int round = 0; round < 2000; ++round) {
    PlainPage model = random_page(dice);
    const Page base = build(model);
    Page in_turn = base;
    std::vector<Redo> commits;
    std::vector<Bytes> changes;
    for (int commit = 0; commit < 12; ++commit) {
      RedoBuilder builder;
      add_random_changes(dice, 7, builder, model);
      changes.push_back(commits.emplace_back(builder.finish()).pages().front().records);
      in_turn = apply_redo(in_turn, std::span(changes).last(1));
      ASSERT_EQ(plain(in_turn), model);
    }
    ASSERT_EQ(text_of(apply_redo(base, changes).encoded().bytes()),
              text_of(in_turn.encoded().bytes()));
  }
}

TEST(Redo, IsSummarizedAlikeWhenBuiltAndWhenParsed) {
  const auto summary = [](const PageRedo& it) {
    return std::tuple(it.page, text_of(it.records), it.objects, it.growth, it.patches, it.adds,
                      it.erases, it.stubs);
  };
  Dice dice(6);
  for (int round = 0; round < 2000; ++round) {
    const Redo built = random_redo(dice);
    const Redo parsed = Redo::parse(built.encoded());
    ASSERT_TRUE(std::ranges::equal(built.pages(), parsed.pages(), {}, summary, summary));
  }
}

// The lock for an add would not cover the patch.
TEST(Redo, RefusesAnythingButAddsAfterAnAdd) {
  RedoBuilder builder;
  builder.add(object_id(3, 1), 0, 1);
  EXPECT_THROW(builder.patch(object_id(3, 1), 0, bytes_of("x")), Malformed);
}

TEST(Redo, NamesThePagesAndObjectsThatItChanges) {
  RedoBuilder builder;
  builder.put(object_id(3, 1), Kind::plain, bytes_of("abc"));
  builder.erase(object_id(3, 2));
  builder.patch(object_id(9, 5), 1, bytes_of("x"));
  const Redo redo = builder.finish();

  ASSERT_EQ(redo.pages().size(), 2);
  EXPECT_EQ(redo.pages()[0].page, 3);
  EXPECT_EQ(redo.pages()[0].objects, ObjectSet::parse({{1, 2}}));
  EXPECT_EQ(redo.pages()[0].growth, Page::footprint(3));
  EXPECT_EQ(redo.pages()[1].page, 9);
  EXPECT_EQ(redo.pages()[1].objects, ObjectSet(5));
  EXPECT_EQ(redo.pages()[1].growth, 0);
}

}  // namespace
}  // namespace strake::test
