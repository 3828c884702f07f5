#include "runtime/connections/fresh_work.hpp"

#include <gtest/gtest.h>

namespace strake::server {
namespace {

TEST(FreshMessages, KF2ASplitStaysOutOfTheBacklog) {
  FreshMessages fresh;
  const auto would_wait = [&](protocol::Key key, bool yields) {
    protocol::ClientMessage message{.request = protocol::Fetch{.key = key}};
    message.disclosure.begun.push_back({.key = key, .yields = yields});
    return fresh.includes(message);
  };
  EXPECT_TRUE(would_wait(1, false));
  EXPECT_FALSE(would_wait(2, true));
  EXPECT_FALSE(would_wait(3, true));
  EXPECT_FALSE(fresh.includes({.request = protocol::Commit{.key = 3}}));
  EXPECT_FALSE(would_wait(4, false)) << "the first split's next message would wait behind it";

  protocol::ClientMessage end;
  end.disclosure.ended.push_back(2);
  EXPECT_FALSE(fresh.includes(end));
  EXPECT_TRUE(would_wait(5, false));
}

TEST(FreshMessages, ForgetSplitsThatAreNeverEnded) {
  protocol::ClientMessage message{.request = protocol::Fetch{.key = 1}};
  for (protocol::Key key = 0; key <= limits::open_transactions; ++key) {
    message.disclosure.begun.push_back({.key = key + 1, .yields = true});
  }
  EXPECT_TRUE(FreshMessages().includes(message));
}

class InACrowd : public testing::Test {
 protected:
  using Course = NextMessages::Course;

  // Gives the first's course from then on.
  Course add(protocol::Request request, protocol::Disclosure disclosure = {}) {
    next.add(std::make_unique<protocol::ClientMessage>(protocol::ClientMessage{
                 .disclosure = std::move(disclosure), .request = std::move(request)}),
             100);
    return next.course();
  }
  Course add_view(protocol::Key key) {
    return add(protocol::Fetch{.key = key}, {.anchored = {key}});
  }
  Course add_update(protocol::Key key) {
    return add(protocol::Fetch{.key = key}, {.begun = {{.key = key}}});
  }

  NextMessages next;
};

TEST_F(InACrowd, ANewViewMakesWayForAnything) {
  EXPECT_EQ(add_view(1), Course::wait);
  EXPECT_EQ(add_update(2), Course::serve_early);
  std::ignore = next.take_first();
  EXPECT_EQ(next.course(), Course::wait);
  next.start_first();
  EXPECT_EQ(next.course(), Course::serve);
}

TEST_F(InACrowd, ANewUpdateMakesWayOnlyForWorkThatHasBegun) {
  EXPECT_EQ(add_update(2), Course::wait);
  EXPECT_EQ(add(protocol::Ping{}), Course::wait);
  EXPECT_EQ(add_view(3), Course::wait);
  EXPECT_EQ(add(protocol::Commit{.key = 1}), Course::serve_early);
}

TEST_F(InACrowd, AFetchIsNotFreshForTellingOfAnotherTransaction) {
  EXPECT_EQ(add(protocol::Fetch{.key = 1}, {.anchored = {2}, .begun = {{.key = 3}}}),
            Course::serve);
}

TEST_F(InACrowd, FewMessagesAreKeptBehindOneThatWaits) {
  std::size_t kept = 0;
  for (add_update(1); add(protocol::Ping{}) == Course::wait; ++kept) {
    ASSERT_LT(kept * sizeof(protocol::ClientMessage), NextMessages::most_bytes);
  }
  EXPECT_GT(kept, 30U);
}

}  // namespace
}  // namespace strake::server
