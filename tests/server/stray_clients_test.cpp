#include "runtime/listener/stray_clients.hpp"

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
      strays.expect(SentOn::with(later.bytes(), "192.0.2.7:2"), now);
      strays.judge(/*serving=*/true, /*has_clients=*/true, now);
    }
  };
  strays.on_hello(first, "192.0.2.7:1", /*sent_on=*/false, now);
  auto session = strays.on_admitted(first.bytes(), "192.0.2.7:1", nullptr);
  keep_sending_it_on();
  EXPECT_FALSE(strays.found(now));

  session.reset();
  keep_sending_it_on();
  EXPECT_TRUE(strays.found(now));
  EXPECT_FALSE(strays.nobody_arrives(now));
}

TEST(StrayClients, ArrivalsFromAnotherHostAccountForAsManyAsCome) {
  const Buffer hello = encode(protocol::Hello{.account = "ann"});
  const auto finds_any = [&](int sent_on_for_each_arrival) {
    StrayClients strays;
    Time now;
    for (int step = 0; step < 240 && !strays.found(now); ++step, now += 125ms) {
      if (step % sent_on_for_each_arrival == 0)
        strays.on_hello(hello, "[2001:db8::7]:1", /*sent_on=*/false, now);
      strays.expect(SentOn::with(hello.bytes(), "192.0.2.7:2"), now);
      strays.judge(/*serving=*/true, /*has_clients=*/true, now);
    }
    return strays.found(now);
  };
  EXPECT_FALSE(finds_any(2));
  EXPECT_TRUE(finds_any(24));
}

}  // namespace
}  // namespace strake::server
