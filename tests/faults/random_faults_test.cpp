#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <map>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "faults/site.hpp"

namespace strake::faults {
namespace {

using testing::IsEmpty;

unsigned setting(const char* name, unsigned usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any.
  return text != nullptr ? static_cast<unsigned>(std::stoul(text)) : usual;
}

// Deals out every kind of fault in a shuffled order, so that faults overlap.
class Saboteur {
 public:
  Saboteur(Site& site, std::uint64_t seed) : site_(site), dice_(seed) {}

  // Returns how many faults it dealt. All are over by then.
  std::size_t play_round() {
    std::vector<std::function<void()>> faults{
        [&] { site_.server().restart(); },
        [&] { stop_server(); },
        [&] { kill_server_while_it_starts(); },
        [&] { freeze_server(any_span()); },
        [&] { site_.restart(any_station()); },
        [&] { any_station().relay.sever(); },
        [&] { freeze(any_station(), any_span()); },
        [&] { freeze(any_station(), past_the_read_lease()); },
        [&] { kill_unnoticed(any_station()); },
        [&] { lose_replies(any_station()); },
    };
    for (const Cut way : {Cut::to_server, Cut::to_client, Cut::both_ways}) {
      faults.emplace_back([this, way] { cut(any_station(), way, any_span()); });
    }
    std::ranges::shuffle(faults, std::mt19937_64(dice_.next()));
    for (const auto& fault : faults) {
      fault();
      pass(dice_.scale(100ms, 900ms));
    }
    while (!repairs_.empty()) pass(50ms);
    return faults.size();
  }

 private:
  Workstation& any_station() {
    return site_.workstations()[dice_.below(site_.workstations().size())];
  }
  Duration past_the_read_lease() { return dice_.scale(600ms, 1500ms); }
  // Now and then past the session lease.
  Duration any_span() {
    return dice_.percent(8) ? dice_.scale(7s, 11s) : dice_.scale(20ms, 1500ms);
  }

  void after(Duration span, std::function<void()> repair) {
    repairs_.emplace(Clock::now() + span, std::move(repair));
  }

  void pass(Duration span) {
    const auto end = Clock::now() + span;
    for (; !repairs_.empty() && repairs_.begin()->first < end; repairs_.erase(repairs_.begin())) {
      std::this_thread::sleep_until(repairs_.begin()->first);
      repairs_.begin()->second();
    }
    std::this_thread::sleep_until(end);
  }

  void stop_server() {
    site_.server().stop();
    site_.server().start();
  }

  void kill_server_while_it_starts() {
    test::ServerProcess& server = site_.server();
    server.kill();
    for (int i = 0; i < 3; ++i) {
      const test::Process starting(test::strake_command(
          {"serve", server.folder(), "--listen", server.port().address(), "--memory", "16MiB"}));
      ASSERT_TRUE(test::eventually([&] { return !starting.err().empty(); }));
      std::this_thread::sleep_for(dice_.scale(100us, 30ms));
      starting.signal(SIGKILL);
      ASSERT_EQ(starting.wait(), 128 + SIGKILL) << starting.err();
    }
    server.start();
  }

  void freeze_server(Duration span) {
    site_.server().freeze();
    pass(span);
    site_.server().thaw();
  }

  void freeze(Workstation& station, Duration span) {
    station.process->signal(SIGSTOP);
    after(span, [&] { station.process->signal(SIGCONT); });
  }

  void cut(Workstation& station, Cut way, Duration span) {
    station.relay.cut(way);
    after(span, [&] { station.relay.cut(Cut::none); });
  }

  void kill_unnoticed(Workstation& station) {
    cut(station, Cut::both_ways, any_span());
    site_.restart(station);
  }

  void lose_replies(Workstation& station) {
    station.relay.cut(Cut::to_client);
    pass(dice_.scale(5ms, 100ms));
    station.relay.sever();
    station.relay.cut(Cut::none);
  }

  Site& site_;
  history::Dice dice_;
  std::multimap<Clock::time_point, std::function<void()>> repairs_;
};

void play(unsigned rounds, const test::Command& flags) {
  const unsigned seed = setting("STRAKE_FAULT_SEED", 1);
  Site site(setting("STRAKE_FAULT_CLIENTS", 4), seed, flags);
  Saboteur saboteur(site, seed);
  std::size_t faults = 0;
  for (unsigned left = setting("STRAKE_FAULT_ROUNDS", rounds); left > 0; --left) {
    faults += saboteur.play_round();
    site.await_commits();
  }
  const history::Report report = site.finish();
  EXPECT_THAT(report.breaches, IsEmpty());
  fmt::print("{} faults, {} attempts, {} commits, {} reads\n", faults, report.attempts,
             report.commits, report.reads);
}

TEST(RandomFaults, BreakNoPromise) { play(2, {}); }

TEST(RandomFaults, BreakNoPromiseOfRevisions) { play(1, {"--revisions", "15"}); }

}  // namespace
}  // namespace strake::faults
