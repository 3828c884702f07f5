#include "runtime/network_threads.hpp"

#include <future>
#include <latch>

#include <gmock/gmock.h>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>

namespace strake::test {
namespace {

namespace asio = boost::asio;
using server::NetworkThreads;

class SharedSending : public testing::Test {
 protected:
  // Whether it happens at all, on however slow a machine.
  static bool happens(std::promise<void>& event) {
    return event.get_future().wait_for(std::chrono::minutes(1)) == std::future_status::ready;
  }

  Alarm alarm{[] {}};
};

TEST_F(SharedSending, NoJobIsLeftWhileEveryThreadSleeps) {
  NetworkThreads threads(std::vector<net::Cpus>(3), alarm);
  auto strand = asio::make_strand(threads.executor_for(0));
  for (int round = 0; round < 20'000; ++round) {
    const auto done = std::make_shared<std::promise<void>>();
    asio::post(strand, [done] { done->set_value(); });
    threads.wake();
    ASSERT_TRUE(happens(*done));
  }
}

TEST_F(SharedSending, AThreadThatIsHeldUpLeavesItsJobsToTheOthers) {
  std::latch held(1);
  std::latch released(1);
  std::array<std::promise<void>, 3> done;
  NetworkThreads threads(std::vector<net::Cpus>(2), alarm);
  const auto executor = threads.executor_for(0);
  asio::post(executor.context(), [&] {
    asio::dispatch(asio::make_strand(executor), [&] {
      held.count_down();
      released.wait();
    });
  });
  held.wait();
  for (auto& one : done) asio::post(asio::make_strand(executor), [&one] { one.set_value(); });
  threads.wake();
  for (auto& one : done) EXPECT_TRUE(happens(one));
  released.count_down();
}

TEST_F(SharedSending, OtherJobsGoBetweenTwoBulkOnes) {
  std::string order;
  std::promise<void> done;
  NetworkThreads threads(std::vector<net::Cpus>(1), alarm);
  auto strand = asio::make_strand(threads.executor_for(0));
  asio::post(strand, [&] {
    for (int i = 0; i < 3; ++i) {
      threads.post_bulk([&] {
        order += 'B';
        asio::post(strand, [&] {
          order += 'o';
          if (order.size() == 6) done.set_value();
        });
      });
    }
  });
  threads.wake();
  ASSERT_TRUE(happens(done));
  threads.join();
  EXPECT_EQ(order, "BoBoBo");
}

TEST_F(SharedSending, ASocketThatIsAlwaysReadyDoesNotStopTheJobs) {
  std::promise<void> done;
  std::function<void()> flood;
  std::function<void(int)> chain;
  NetworkThreads threads(std::vector<net::Cpus>(1), alarm);
  auto strand = asio::make_strand(threads.executor_for(0));
  flood = [&] { asio::post(threads.executor_for(0).context(), flood); };
  chain = [&](int left) {
    left == 0 ? done.set_value() : asio::post(strand, std::bind_front(chain, left - 1));
  };
  asio::post(strand, [&] {
    flood();
    chain(100);
  });
  threads.wake();
  EXPECT_TRUE(happens(done));
}

}  // namespace
}  // namespace strake::test
