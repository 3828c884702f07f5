// A copy of the store destroys no page that is set aside and that only its receiver can read.
#include "lost/aside.hpp"
#include "lost/passes.hpp"
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

// `c` is stopped, and too far behind for the log.
class SetAsideOnAll : public ClusterStage {
 protected:
  SetAsideOnAll() : ClusterStage(holding_little_log()) {
    pass(10s);
    stop_all();
    for (Node& node : members()) {
      replace_in_images(node, sound, rotten);
      node.start();
    }
    EXPECT_TRUE(soon([&] { return cluster.whole(); }, 30s));
    lost::find_losses(*connect(), /*erase=*/true, [](auto, auto) {}, [](auto&) {});
    pass(10s);
    drop(c);
    const std::uint64_t enough =
        log_of(a).forced.address + 4 * cluster.options.store.held_log_bytes;
    while (log_of(a).forced.address < enough) write(q, std::string(1500, 'q'));
    pass(10s);
  }
  static void replace_in_images(Node& node, std::string_view text, std::string_view by) {
    auto& images = node.disk().contents("pages/images");
    while (const auto found = std::ranges::search(images, bytes_of(text)))
      std::ranges::copy(bytes_of(by), found.begin());
  }
  std::shared_ptr<client::Client> connect() {
    Workstation& station = world.add_workstation("operator");
    client::Settings settings{.account = "operator", .cache_bytes = limits::mib, .timeout = 60s};
    settings.addresses.clear();
    for (const auto& [address, route] : station.routes) settings.addresses.push_back(address);
    return std::make_shared<client::Client>(std::make_unique<Link>(scheduler, station), settings);
  }
  void expect_one_copy() {
    ASSERT_TRUE(soon([&] { return cluster.whole(); }, 60s));
    EXPECT_EQ(copies(c), 1);
  }

  static constexpr std::string_view sound = "the keel";
  static constexpr std::string_view rotten = "the kee!";
  const ObjectId keel = Actor(world, "writer").db.update([](Transaction& txn) {
    return txn.create(txn.create_file("cold"), bytes_of(sound));
  });
};

TEST_F(SetAsideOnAll, ACopyWaitsForItsReceiversWordOnThePage) {
  replace_in_images(c, rotten, sound);
  for (const Node* to : {&a, &b}) {
    intercept<cluster::PageCopies>(c, *to, [](const auto& /*copies*/) { return Fate::lose; });
  }
  c.start();
  pass(30s);
  EXPECT_EQ(copies(c), 0);
  heal();
  expect_one_copy();
  EXPECT_TRUE(lost::put_back(*connect(), [](auto, auto) {}, [](const auto&) {}));
  EXPECT_EQ(truth(keel), sound);
}

TEST_F(SetAsideOnAll, ACopyGoesAheadOnceItsReceiverHasSaidThatItCannotReadThePage) {
  intercept<cluster::PageCopies>(a, b, [](const auto& /*copies*/) { return Fate::lose; });
  intercept<cluster::PageCopies>(b, a, [](const auto& /*copies*/) { return Fate::lose; });
  c.start();
  expect_one_copy();
}

}  // namespace
}  // namespace strake::sim
