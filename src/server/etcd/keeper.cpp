#include "etcd/keeper.hpp"

#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "etcd/register.hpp"
#include "net/threads.hpp"

namespace strake::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto glance = 50ms;
constexpr auto between_checks = 1s;
constexpr auto time_to_answer = 1s;
constexpr auto longest_silence = 3s;  // An election or a busy machine explains less.
constexpr auto rest_between_runs = 250ms;
// etcd ends at once on data that is damaged, or older than its leader remembers.
constexpr auto short_run = 5s;
constexpr int most_short_runs = 3;

}  // namespace

Keeper::Keeper(Node node, Gateway& gateway, bool may_be_old, std::function<void(bool)> on_vote)
    : node_(std::move(node)),
      gateway_(gateway),
      on_vote_(std::move(on_vote)),
      thread_(net::start_thread("strake-keeper", [this, may_be_old] { keep(may_be_old); })) {}

void Keeper::keep(bool distrusted) {
  on_vote_(false);
  for (int short_runs = 0; !stop_.stop_requested();) {
    try {
      const Program program = next_program(std::exchange(distrusted, false));
      const Time began = LeaseClock::now();
      const bool given_up = run(program);
      if (stop_.stop_requested()) return;
      on_vote_(false);
      complain(fmt::format("etcd {}, and will be run again; see {}",
                           given_up ? "takes no part" : "has ended", node_.log().string()));
      short_runs = LeaseClock::now() - began < short_run ? short_runs + 1 : 0;
      distrusted = given_up || short_runs >= most_short_runs;
    } catch (const NotFound& removal) {
      return complain(removal.what());
    } catch (const std::exception& error) {
      complain(fmt::format("cannot run etcd yet: {}", error.what()));
    }
    std::this_thread::sleep_for(rest_between_runs);
  }
}

Program Keeper::next_program(bool distrusted) {
  if (node_.has_data() && !distrusted) return node_.resume();
  try {
    return node_.enrol(gateway_);
  } catch (const Unavailable&) {
    if (!node_.has_data()) throw;
    return node_.resume();  // The others need its vote.
  }
}

bool Keeper::run(const Program& program) {
  Child etcd(program);
  Gateway own = node_.gateway();
  bool votes = false;
  Time excused_at;  // It cannot take part while most of the others are away.
  for (Time well_at = LeaseClock::now(); etcd.running() && !stop_.stop_requested();
       std::this_thread::sleep_for(glance)) {
    if (votes && LeaseClock::now() < well_at + between_checks) continue;
    try {
      if (votes) {
        std::ignore = read_register(own, time_to_answer);
      } else {
        node_.promote(gateway_);
        votes = true;
        on_vote_(true);
        spdlog::info("this member's etcd has a vote");
        last_problem_.clear();
      }
      well_at = LeaseClock::now();
    } catch (const Unavailable& error) {
      if (LeaseClock::now() < well_at + longest_silence) continue;
      votes = false;
      on_vote_(false);
      if (last_problem_.empty()) {
        complain(fmt::format("this member's etcd has no vote: {}", error.what()));
      }
      if (!others_answer()) excused_at = LeaseClock::now();
      if (LeaseClock::now() < std::max(well_at, excused_at) + patience_) continue;
      patience_ *= 2;  // In case it was only slow.
      return true;
    }
  }
  return false;
}

bool Keeper::others_answer() {
  try {
    std::ignore = read_register(gateway_, time_to_answer);
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

void Keeper::complain(const std::string& problem) {
  if (std::exchange(last_problem_, problem) != problem) spdlog::warn("{}", problem);
}

}  // namespace strake::etcd
