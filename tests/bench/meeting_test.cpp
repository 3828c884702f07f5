// The start barrier, over loopback. One thread takes the parts in turn.
#include "bench/run/meeting.hpp"

#include <sys/resource.h>

#include <deque>

#include <gmock/gmock.h>
#include <boost/asio.hpp>

#include "support/server_process.hpp"

namespace strake::bench {
namespace {

using testing::HasSubstr;

class Meetings : public testing::Test {
 public:
  struct Part {
    std::unique_ptr<Meeting> meeting;
    bool ready = true;
    bool frozen = false;
    std::string outcome{};  // "started", or the error.
  };

  Part& add(std::uint32_t number) {
    placement.part = number;
    return parts.emplace_back(Part{Meeting::join(workload, placement)});
  }

  // Returns whether every part that can move has an outcome.
  bool turn() {
    bool over = true;
    for (Part& part : parts) {
      if (!part.meeting || part.frozen) continue;
      try {
        if (part.meeting->wait(part.ready, {})) part.outcome = "started";
      } catch (const std::runtime_error& error) {
        part.outcome = error.what();
      }
      if (!part.outcome.empty()) part.meeting.reset();
      over = over && !part.meeting;
    }
    return over;
  }

  // Enough for all that can be said to be heard.
  void settle() {
    for (int i = 0; i < 20; ++i) turn();
  }

  void expect_all(const std::string& outcome) {
    ASSERT_TRUE(test::eventually([&] { return turn(); }));
    for (const Part& part : parts) {
      if (!part.frozen) {
        EXPECT_THAT(part.outcome, HasSubstr(outcome));
      }
    }
  }

  test::ReservedPort port;
  Workload workload{.seed = 7};
  Placement placement{.url = "strake://a:1", .open = {}, .parts = 3, .meet = port.address()};
  std::deque<Part> parts;
};

TEST_F(Meetings, NobodyStartsUntilTheLastIsReady) {
  for (const std::uint32_t last : {0, 2}) {
    parts.clear();
    for (const std::uint32_t number : {0, 1, 2}) add(number).ready = number != last;
    settle();
    for (const Part& part : parts) EXPECT_EQ(part.outcome, "");
    parts[last].ready = true;
    expect_all("started");
  }
}

TEST_F(Meetings, GuestsKeepCallingUntilPartZeroListens) {
  add(1);
  add(2);
  settle();
  add(0);
  expect_all("started");
}

TEST_F(Meetings, AThousandPartsStart) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  if (files.rlim_max < 8192) GTEST_SKIP() << "too few files may be open";
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  placement.parts = 1000;
  for (std::uint32_t number = 0; number < placement.parts; ++number) add(number);
  expect_all("started");
}

TEST_F(Meetings, AllHearOfAPartThatLeaves) {
  add(0).ready = false;
  add(1);
  Part& leaver = add(2);
  settle();
  leaver = {.meeting = nullptr, .frozen = true};
  expect_all("part 2 left before the start");
}

TEST_F(Meetings, GuestsNoticeThatPartZeroLeft) {
  Part& host = add(0);
  add(1);
  settle();
  host = {.meeting = nullptr, .frozen = true};
  expect_all("part 0 left before the start");
}

TEST_F(Meetings, AllHearOfARepeatedPart) {
  for (const std::uint32_t number : {0, 1, 1}) add(number);
  expect_all("part 1 came twice");
}

TEST_F(Meetings, ASecondPartZeroCannotListen) {
  add(0);
  EXPECT_THAT([&] { add(0); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("only one part 0")));
}

TEST_F(Meetings, AllHearWhichSettingDiffers) {
  const auto expect_refusal = [&](auto& setting, auto other, const std::string& error) {
    parts.clear();
    add(0);
    add(1);
    settle();
    const auto usual = std::exchange(setting, other);
    add(2);
    setting = usual;
    expect_all(error);
  };
  expect_refusal(workload.seed, 8, "--seed is 8 for part 2 but 7 for part 0");
  expect_refusal(workload.drift, 0.5, "--drift is 0.5 for part 2");
  expect_refusal(workload.profile, Profile::storm, "the profile is \"storm\" for part 2");
  expect_refusal(placement.parts, 4, "the number of parts is 4 for part 2");
  expect_refusal(placement.url, "floor://a:1", "the URL scheme is \"floor\" for part 2");
}

TEST_F(Meetings, TheLimitNamesThoseWhoAreLate) {
  placement.parts = 14;
  placement.meet_seconds = 1;
  add(0).ready = false;
  expect_all(
      "after --meet-seconds 1, parts 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 and 3 more never came, "
      "part 0 did not get ready");
}

TEST_F(Meetings, AGuestGivesUpOnAPartZeroThatNeverComes) {
  placement.meet_seconds = 1;
  add(1);
  expect_all("part 0 is not at " + port.address());
}

TEST_F(Meetings, AGuestGivesUpOnASilentPartZero) {
  placement.meet_seconds = 1;
  add(0).frozen = true;
  add(1);
  expect_all("part 0 went silent");
}

TEST_F(Meetings, NobodyStartsWithoutAPartThatWentSilentOnceReady) {
  placement.meet_seconds = 3;
  Part& host = add(0);
  host.ready = false;
  add(1);
  Part& silent = add(2);
  settle();
  silent.frozen = true;
  host.ready = true;
  expect_all("part 2 did not answer");
}

TEST_F(Meetings, StrangersAreIgnored) {
  namespace asio = boost::asio;
  add(0);
  asio::io_context context;
  std::vector<asio::ip::tcp::socket> strangers;
  for (const std::string& words : {std::string(), std::string("GET / HTTP/1.0\r\n\r\n"),
                                   std::string("{\"part\":-1}\n"), std::string(5000, 'x')}) {
    strangers.emplace_back(context).connect({asio::ip::address_v4::loopback(), port.number()});
    write(strangers.back(), asio::buffer(words));
  }
  settle();
  add(1);
  add(2);
  expect_all("started");
}

}  // namespace
}  // namespace strake::bench
