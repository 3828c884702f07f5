#include <gtest/gtest.h>

#include "model/limits.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

TEST(StorePageLimit, Q4AFullPageTakesWhatDoesNotGrowIt) {
  Rig rig(1);
  const std::string chunk(limits::stored_object, 'c');
  for (Serial serial = 0; serial < 63; ++serial) {
    ASSERT_EQ(rig.commit(Rig::put(object_id(1, serial), chunk)), Admission::granted);
  }
  ASSERT_EQ(rig.commit(Rig::put(object_id(1, 63), chunk)), Admission::page_too_large);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(rig.commit(Rig::put(object_id(1, 0), chunk)), Admission::granted);
    EXPECT_EQ(rig.commit(Rig::put(object_id(1, 1), chunk.substr(round * 64))), Admission::granted);
    EXPECT_EQ(rig.commit(Rig::put(object_id(1, 63), chunk)), Admission::page_too_large);
    rig.restart();
  }
}

}  // namespace
}  // namespace strake::test
