#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

TEST(StoreDescriptors, AnIdleStoreOutlastsALackOfThem) {
  int refusals = 0;
  Rig rig(1);
  rig.churn(3);
  rig.idle();
  rig.disk.clock = [later = rig.disk.steady_now() + std::chrono::seconds(2)] { return later; };
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind != SimDisk::Operation::Kind::examine ||
        !(operation.name.starts_with("log/segment-") || operation.name == "state/root")) {
      return false;
    }
    ++refusals;
    throw NoDescriptors("too many open files");
  };
  rig.settle();
  EXPECT_GE(refusals, 1);
  rig.disk.before = nullptr;
  rig.churn(3);
  rig.restart();
}

}  // namespace
}  // namespace strake::test
