#include <thread>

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

TEST(Redo, GivesTheSameBytesInPlaceAndLeavesSharersAlone) {
  Dice dice(6);
  int in_place = 0;
  for (int round = 0; round < 2000; ++round) {
    PlainPage model = random_page(dice);
    Page page = build(model);
    for (int commit = 0; commit < 12; ++commit) {
      const PlainPage before = model;
      const Page sharer = dice.one_in(3) ? page : build(model);
      const std::byte* const image = page.encoded().data();
      RedoBuilder builder;
      add_random_changes(dice, 7, builder, model);
      const Redo redo = builder.finish();
      apply_redo_to(page, {&redo.pages().front().records, 1});
      ASSERT_EQ(text_of(page.encoded().bytes()), text_of(build(model).encoded().bytes()));
      ASSERT_EQ(page.has_stubs(), build(model).has_stubs());
      ASSERT_EQ(plain(sharer), before);
      if (model != before && page.encoded().data() == image) ++in_place;
    }
  }
  EXPECT_GT(in_place, 20);
}

// Only the count of owners orders the reader's loads before the writer's stores.
TEST(Redo, ChangesAPageInPlaceOnlyOnceAnotherThreadHasLetGo) {
  const ObjectId id = object_id(7, 1);
  const std::string first(100, 'a');
  for (int round = 0; round < 50; ++round) {
    Page page = Page::build(std::array{Object{1, Kind::plain, bytes_of(first)}});
    const std::byte* const image = page.encoded().data();
    std::atomic<bool> has_let_go = false;
    const std::jthread reader([&, own = page]() mutable {
      EXPECT_EQ(text_of(own[0].bytes), first);
      own = {};
      has_let_go.store(true, std::memory_order_relaxed);
    });
    const bool waits = round % 2 == 0;
    while (waits && !has_let_go.load(std::memory_order_relaxed)) std::this_thread::yield();
    RedoBuilder builder;
    builder.put(id, Kind::plain, bytes_of(std::string(100, 'b')));
    const Redo redo = builder.finish();
    apply_redo_to(page, {&redo.pages().front().records, 1});
    ASSERT_EQ(text_of(page[0].bytes), std::string(100, 'b'));
    ASSERT_TRUE(!waits || page.encoded().data() == image);
  }
}

TEST(Page, JoinsLikeAMapAndLeavesSharersAlone) {
  Dice dice(7);
  for (int round = 0; round < 3000; ++round) {
    const PlainPage older = random_page(dice);
    PlainPage newer = random_page(dice);
    if (dice.one_in(2)) {  // Objects that keep their sizes are changed in place.
      newer = older;
      for (auto& [serial, object] : newer) std::ranges::fill(object.second, 'n');
    }
    const ObjectSet theirs = random_set(dice);
    const ObjectSet own = (dice.one_in(2) ? ObjectSet::all() : random_set(dice)).without(theirs);
    PlainPage joined;
    for (const auto& object : older) {
      if (own.contains(object.first)) joined.insert(object);
    }
    for (const auto& object : newer) {
      if (theirs.contains(object.first)) joined.insert(object);
    }
    Page page = build(older);
    const Page sharer = dice.one_in(3) ? page : build(older);
    page.join(own, build(newer), theirs);
    ASSERT_EQ(text_of(page.encoded().bytes()), text_of(build(joined).encoded().bytes()));
    ASSERT_EQ(plain(sharer), older);
  }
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
