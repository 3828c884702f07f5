#include "model/address.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Watches : public Stage {
 protected:
  Watches() : Stage({.store = {}}) {}
};

TEST_F(Watches, TellOnceOfAnIdWhoseExtentJoinsAWatchedFileLater) {
  const ObjectId future =
      object_id((extent_of(page_of(objects.many.back())) + 1) * extent_pages, 0);
  Watch watch = a.db.watch({&future, 1}, {&file, 1});
  b.db.update([&](Transaction& txn) {
    for (int i = 0; i < 2000; ++i) {
      if (txn.create(file, bytes_of(std::string(2000, 'x'))) == future) return;
    }
    ADD_FAILURE() << "the id was never created";
  });
  EXPECT_EQ(std::ranges::count(watch.next(1s).changes, future, &Change::object), 1);
}

}  // namespace
}  // namespace strake::sim
