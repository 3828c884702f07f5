// What the members send each other of the log, and who sends it to one that is far behind.
#include "base/codec.hpp"
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

using cluster::Append;
using cluster::RelayedLog;

// `c` is stopped, and lacks many times the window.
class FarBehind : public ClusterStage {
 protected:
  FarBehind() : ClusterStage(options()) {
    drop(c);
    const std::uint64_t before = log_of(a).durable.address;
    for (int i = 0; i < 200; ++i) writer.write({p}, std::to_string(i));
    lacked = log_of(a).durable.address - before;
    intercept<Append>(a, c, [this](const Append& append) {
      for (const Buffer& group : append.groups) from_primary += group.size();
      return Fate::pass;
    });
  }

  static ServerOptions options() {
    ServerOptions options;
    options.store.held_log_bytes = 16 * limits::mib;
    return options;
  }
  void expect_return_with_no_copy() {
    c.start();
    ASSERT_TRUE(soon([&] { return cluster.whole(); }));
    EXPECT_EQ(copies(c), 0);
    EXPECT_TRUE(cluster.converges(10s));
  }

  Actor& writer = client();
  std::uint64_t lacked = 0;
  std::uint64_t from_primary = 0;
};

TEST_F(FarBehind, AMemberGetsTheLogFromTheOtherStandby) {
  expect_return_with_no_copy();
  EXPECT_LT(from_primary, lacked / 10);
}

TEST_F(FarBehind, ItGetsTheRestFromThePrimaryIfThatFallsSilent) {
  int relayed = 0;
  intercept<RelayedLog>(b, c,
                        [&](const auto&) { return ++relayed < 20 ? Fate::pass : Fate::lose; });
  expect_return_with_no_copy();
  EXPECT_GT(from_primary, lacked / 2);
  EXPECT_LT(from_primary, lacked);
}

TEST_F(FarBehind, OrIfSomeIsLost) {
  int relayed = 0;
  intercept<RelayedLog>(b, c,
                        [&](const auto&) { return ++relayed == 20 ? Fate::lose : Fate::pass; });
  expect_return_with_no_copy();
}

using SentLog = ClusterStage;

TEST_F(SentLog, HasNoParityOrPadding) {
  std::size_t largest = 0;
  intercept<Append>(a, b, [&](const Append& append) {
    if (!append.groups.empty()) {
      const Buffer sent = encode(append);
      largest = std::max(largest, sent.size());
      EXPECT_TRUE(std::ranges::equal(decode<Append>(sent.bytes()).groups.back().bytes(),
                                     append.groups.back().bytes()));
    }
    return Fate::pass;
  });
  write(p, "small");
  EXPECT_GT(largest, 0);
  EXPECT_LT(largest, 512);
  for (std::size_t zeros = 3800; zeros < 4300; zeros += 7) write(p, std::string(zeros, '\0'));
}

}  // namespace
}  // namespace strake::sim
