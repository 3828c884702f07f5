// Pages that commits have set aside.
#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

TEST(StoreAside, KeepsEachVersionAcrossCleaningAndPowerLosses) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    std::map<std::pair<PageId, CommitNumber>, Page> expected;
    for (int round = 0; round < 30; ++round) {
      rig.churn(static_cast<int>(rig.draw(40)));
      rig.flush_all();
      if (rig.draw(10) == 0) {
        ASSERT_EQ(rig.commit(Rig::erase(object_id(give_up_orders, 0))), Admission::granted);
        expected.clear();
      }
      const PageId page = Rig::nth_page(rig.draw(Rig::page_count));
      const Page before = rig.store->read(page, rig.store->newest(), /*bulk=*/true);
      Rig::Transaction erasing = Rig::erase(order_to_set_aside(page));
      RedoBuilder redo;
      redo.clear(page);
      erasing.parts.insert(erasing.parts.begin(), redo.finish());  // The order is in the last.
      for (const Object& object : before.objects()) erasing.writes[object_id(page, object.serial)];
      erasing.writes[object_id(page, 0)];
      ASSERT_EQ(rig.commit(erasing), Admission::granted);
      expected[{page, rig.acknowledged()}] = before;
      rig.churn(static_cast<int>(rig.draw(10)));
      if (rig.draw(3) == 0) rig.restart();

      ASSERT_EQ(rig.store->read_aside({}).pages.size(), expected.size());
      for (const auto& [key, image] : expected) {
        const std::vector<AsidePage> kept = rig.store->read_aside(key.first).pages;
        const auto found = std::ranges::find(kept, key.second, &AsidePage::commit);
        ASSERT_TRUE(found != kept.end() && found->objects);
        ASSERT_TRUE(std::ranges::equal(found->objects->encoded().bytes(), image.encoded().bytes()));
      }
    }
  }
}

}  // namespace
}  // namespace strake::test
