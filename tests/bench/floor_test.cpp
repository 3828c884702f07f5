#include <poll.h>

#include <gmock/gmock.h>
#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include "bench/floor/channel.hpp"
#include "bench/floor/wire.hpp"
#include "bench_program.hpp"

namespace strake::bench {
namespace {

class FloorProcess {
 public:
  explicit FloorProcess(const std::string& options = "")
      : process_(bench_command("floor --objects 20000 " + options + folder_.path().string())) {}

  [[nodiscard]] std::string url() const {
    EXPECT_TRUE(
        test::eventually([&] { return process_.out().ends_with('\n') || !process_.running(); }));
    const std::string line = process_.out();
    if (!line.starts_with("ready ")) throw std::runtime_error(process_.err());
    return line.substr(6, line.size() - 7);
  }

 private:
  test::TempFolder folder_;
  test::Process process_;
};

void expect_edits(const std::string& words, const std::string& url) {
  const nlohmann::json result = result_with_edits(bench_command(
      "run " + words + " --clients 40 --load 0.05 --warmup 0 --seed 1 --json --url " + url));
  EXPECT_GT(result["acknowledged_edits"], 0) << words;
  EXPECT_EQ(result["edit"]["failed"], result["edit"]["unfinished"]) << words;
}

TEST(Floor, AnswersTheSameArrivals) {
  const FloorProcess floor;
  for (const char* words : {"morning --large-save 1", "share", "roam"}) {
    expect_edits(words, floor.url());
  }
}

TEST(Floor, CommitsThroughTwoStandbys) {
  const FloorProcess one;
  const FloorProcess other;
  const FloorProcess primary("--standby " + one.url() + " --standby " + other.url() + " ");
  expect_edits("yard --checks 0", primary.url());
}

TEST(Floor, AcknowledgesNothingThatAStandbyHasNot) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  const tcp::acceptor silent(context, {boost::asio::ip::address_v4::loopback(), 0});
  const FloorProcess primary(
      "--standby floor://127.0.0.1:" + std::to_string(silent.local_endpoint().port()) + " ");

  floor::Channel channel(floor::connect_to(Address::in(primary.url())));
  floor::Frame commit;
  commit.add(floor::Request{.kind = floor::Request::Kind::commit});
  channel.send(commit);
  pollfd reply{.fd = channel.socket(), .events = POLLIN, .revents = 0};
  EXPECT_EQ(poll(&reply, 1, 500), 0);
}

TEST(Floor, DoesNotStartWithoutItsStandby) {
  const test::TempFolder folder;
  const test::Ran ran =
      test::run(bench_command("floor --objects 20000 --standby nowhere " + folder.path().string()));
  EXPECT_EQ(ran.code, 3);
  EXPECT_THAT(ran.err, testing::HasSubstr("HOST:PORT"));
}

}  // namespace
}  // namespace strake::bench
