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
  protocol::ClientMessage message{.request = protocol::Fetch{}};
  for (protocol::Key key = 0; key <= limits::open_transactions; ++key) {
    message.disclosure.begun.push_back({.key = key + 1, .yields = true});
  }
  EXPECT_TRUE(FreshMessages().includes(message));
}

}  // namespace
}  // namespace strake::server
