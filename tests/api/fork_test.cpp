#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

class Fork : public DatabaseTest {
 public:
  // Runs `body` in a child, and says whether that ended with no failure.
  template <class Body>
  bool in_child(Body body) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      try {
        body();
      } catch (const std::exception& error) {
        ADD_FAILURE() << error.what();
      }
      _exit(HasFailure() ? 1 : 0);
    }
    int status = -1;
    if (child > 0 && !eventually([&] { return waitpid(child, &status, WNOHANG) != 0; })) {
      ADD_FAILURE() << "the child hangs inside fork()";
      kill(child, SIGKILL);
      waitpid(child, nullptr, 0);
    }
    return status == 0;
  }

  void expect_unharmed() {
    EXPECT_TRUE(claim.held());
    EXPECT_THROW(set(other, id, "theirs"), Claimed);
    EXPECT_EQ(text(view, id), "0");
    tx.write(id, upload);
    tx.commit();
    EXPECT_EQ(db.counters().sessions, 1U);
  }

  const ObjectId id = create("0");
  const std::string mesh = std::string(3 << 20, 'm');
  Claim claim = db.claim(id);
  Watch watch = db.watch(id);
  Upload upload = [this] {
    Upload made = db.upload();
    made.append(bytes_of(mesh));
    return made;
  }();
  View view = db.begin_view();
  const std::string token = view.share();
  Transaction tx = db.begin();
};

TEST_F(Fork, L1AChildsDestructorsLeaveItsParentAlone) {
  tx.read_for_update(id);
  EXPECT_TRUE(in_child([&] {
    std::ignore = std::tuple(std::move(claim), std::move(watch), std::move(upload), std::move(view),
                             std::move(tx), std::move(db), std::move(other));
  }));
  expect_unharmed();
}

TEST_F(Fork, L1AChildsUseIsMisuse) {
  EXPECT_TRUE(in_child([&] {
    EXPECT_THROW(set(db, id, "child"), Misuse);
    EXPECT_THROW(std::ignore = db.upload(), Misuse);
    EXPECT_THROW(view.read(id), Misuse);
    EXPECT_THROW(tx.commit(), Misuse);
    EXPECT_THROW(std::ignore = watch.next(), Misuse);
    EXPECT_THROW(upload.append(bytes_of(mesh)), Misuse);
    EXPECT_FALSE(claim.held());
    claim.release();
  }));
  expect_unharmed();
}

TEST_F(Fork, L1NoLockOfAnotherThreadComesAlong) {
  const std::jthread busy([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = db.counters();
  });
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(in_child([&] { EXPECT_FALSE(claim.held()); }));
  }
}

}  // namespace
}  // namespace strake::test
