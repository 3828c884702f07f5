// A primary that has an archive forces one group for each round of its standbys.
#include "rules/cluster/stage.hpp"
#include "store/commit/log_tail.hpp"

namespace strake::sim {
namespace {

class GroupPace : public ClusterStage, private storage::LogTail::Listener {
 public:
  ~GroupPace() override { a.store()->tail().feed(nullptr); }

 protected:
  GroupPace() {
    a.store()->tail().feed(this);
    wires.set(b.name, a.name, Fate::hold);
    forced_before = a.store()->status().flushes;
  }

  [[nodiscard]] std::uint64_t forces() const { return a.store()->status().flushes - forced_before; }

  Actor& first = client();
  Actor& second = client();
  std::uint64_t forced_before = 0;

 private:
  void on_news() override {}
  void on_force_ended() override {}
};

TEST_F(GroupPace, TheNextGroupBeginsAsTheLastBecomesDurable) {
  auto earlier = first.start_write(p, "1");
  auto later = second.start_write(q, "1");
  pass(moment);
  EXPECT_EQ(forces(), 1);
  heal();
  EXPECT_TRUE(later.done_within(moment));
  earlier.get();
}

TEST_F(GroupPace, OrSoonIfAStandbyHasStalled) {
  auto earlier = first.start_write(p, "1");
  auto later = second.start_write(q, "1");
  EXPECT_TRUE(soon([&] { return forces() == 2; }, 60ms));
  heal();
  earlier.get();
  later.get();
}

}  // namespace
}  // namespace strake::sim
