#pragma once
#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {

// With room for any old version.
inline StoreOptions roomy() {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 1 << 30;
  return options;
}

// Gives the page one large object with new bytes.
inline void rewrite(Rig& rig, PageId page) {
  const std::string value(6000, static_cast<char>(rig.draw(256)));
  ASSERT_EQ(rig.commit(Rig::put(object_id(page, 0), value)), Admission::granted);
  rig.store->maintain();
}

}  // namespace strake::test
