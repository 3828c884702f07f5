// The check that a member's store passes before the others' are given up.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

class BeforeDissolving : public ClusterStage {
 protected:
  BeforeDissolving() {
    write(p, "1");
    for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
    pass(10s);
  }
  cluster::Member::Refusal check_primary() {
    cluster::Member::Refusal answer;
    for (++request_;; pass(200ms)) {
      a.call([&](cluster::Member& member, Time /*now*/) { answer = member.check_store(request_); });
      if (answer != cluster::Member::still_checking) return answer;
    }
  }
  void verify_primary() {
    Store::verify(*a.disk().clone(), [](auto...) {});
  }

 private:
  std::uint64_t request_ = 0;
};

TEST_F(BeforeDissolving, LA5RottenPagesAreMended) {
  std::ranges::fill(a.disk().contents("pages/images"), std::byte{1});
  a.before_disk = [this](const SimDisk::Operation& operation) {  // Checkpoints are slow.
    if (operation.kind == SimDisk::Operation::Kind::force && operation.name == "pages/images")
      pass(1s);
    return false;
  };
  EXPECT_EQ(check_primary(), std::nullopt);
  EXPECT_NO_THROW(verify_primary());
}

TEST_F(BeforeDissolving, LA5RottenLogIsMended) {
  const std::uint64_t address = log_of(a).forced.address;
  write(p, "2");
  write(p, "3");
  const std::uint64_t size = cluster.options.store.segment_bytes;
  for (std::uint64_t at = address; at <= address + block_size; at += block_size) {
    a.disk().make_unreadable(fmt::format("log/segment-{:016x}", at / size), at % size);
  }
  EXPECT_THROW(verify_primary(), Error);
  EXPECT_EQ(check_primary(), std::nullopt);
  EXPECT_NO_THROW(verify_primary());
}

TEST_F(BeforeDissolving, LA5PagesThatCannotBeReadAtAllFailTheCheck) {
  a.before_disk = [](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
  };
  EXPECT_NE(check_primary(), std::nullopt);
  heal();
  EXPECT_EQ(check_primary(), std::nullopt);
}

}  // namespace
}  // namespace strake::sim
