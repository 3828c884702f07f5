#include "runtime/stray_clients.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "protocol/handshake.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

TEST(StrayClients, OneThatKeepsItsSessionIsNone) {
  const Buffer first = encode(protocol::Hello{.account = "ann"});
  const Buffer later = encode(protocol::Hello{.account = "ann", .witness = {{.commit = 7}}});
  StrayClients strays;
  Time now;
  const auto keep_sending_it_on = [&] {
    for (const Time end = now + 10s; now < end; now += 250ms) {
      strays.expect(SentOn::with(later.bytes()), now);
      strays.judge(/*serving=*/true, /*has_clients=*/true, now);
    }
  };
  strays.on_hello(first, /*sent_on=*/false, now);
  auto session = strays.on_admitted(first.bytes(), nullptr);
  keep_sending_it_on();
  EXPECT_FALSE(strays.found(now));

  session.reset();
  keep_sending_it_on();
  EXPECT_TRUE(strays.found(now));
  EXPECT_FALSE(strays.nobody_arrives(now));
}

}  // namespace
}  // namespace strake::server
