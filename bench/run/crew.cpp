#include "bench/run/crew.hpp"

#include <sys/prctl.h>

#include <barrier>
#include <numeric>
#include <thread>

#include "bench/run/relay.hpp"
#include "bench/run/surveyor.hpp"
#include "bench/work/naps.hpp"
#include "bench/work/parallel.hpp"
#include "bench/work/planner.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t filling_threads = 8;

// About what a client's heap grows by as it settles in. A virtual machine takes milliseconds to
// supply a fresh huge page, so that memory is touched before the run.
std::size_t room_to_grow(const Workload& workload) {
  return client_cache_bytes / 4 * peak_clients / std::max(workload.clients(), peak_clients);
}

// One client, and the schedule that it follows.
class Member {
 public:
  Member(Stage& stage, Target& target, std::string url, const Territory& territory,
         ClientNumber number)
      : stage_(stage),
        target_(target),
        url_(std::move(url)),
        number_(number),
        territory_(territory),
        planner_(territory, number) {
    if (Surveyor::samples(stage.workload, number))
      surveyor_ = std::make_unique<Surveyor>(stage.placement.counts_system_calls);
    if (!naps_of(stage.workload, number).empty()) {
      lid_ = std::make_unique<Relay>(url_, Duration{});
      url_ = lid_->url();
    }
  }

  void fill_cache() {
    if (is_latecomer()) return;
    std::uint32_t attempts = 0;
    client();
    try {
      for (const Plan& plan : planner_.cache_fillers()) client().execute(plan, attempts);
    } catch (const WrongAnswer& error) {
      stage_.score.complain(error);
    }
    counted_ = client().counters();
    if (surveyor_) surveyor_->take_lacked();
  }

  void work(Clock::time_point origin) {
    const Workload& workload = stage_.workload;
    for (const Nap& nap : naps_of(workload, number_)) {
      lid_->silence(origin + nap.from, origin + nap.until);
    }
    std::this_thread::sleep_until(origin +
                                  std::min(connection_time(workload, number_), workload.end()));
    if (!is_latecomer()) attempt([&] { client(); });
    std::jthread screen;
    if (workload.watch && !is_latecomer()) attempt([&] { screen = follow(origin); });
    for (Arrivals& schedule = stage_.schedules[number_]; !schedule.over();
         schedule.advance(workload)) {
      Result result{.client = number_, .job = schedule.job(), .due = schedule.at()};
      const Clock::time_point due = origin + result.due;
      if (result.job != Job::thought) std::this_thread::sleep_until(due);
      result.began = Clock::now() - origin;
      if (result.began > workload.end() + grace) break;

      Plan& plan = planner_.plan(result.job, result.due);
      if (result.job == Job::thought) plan.think_until = due;
      carry_out(plan, result, origin);
      stage_.score.record(result);
    }
    // Leaving early would put a wave of disconnections into the last moments measured.
    std::this_thread::sleep_until(origin + workload.end() + grace / 4);
    client_.reset();
  }

 private:
  [[nodiscard]] bool is_latecomer() const {
    return stage_.workload.role(number_) == Role::latecomer;
  }

  void carry_out(const Plan& plan, Result& result, Clock::time_point origin) {
    const bool opens = result.job == Job::opening;
    if (opens) {
      client_.reset();
      counted_ = {};
    }
    const Counters at_start = client_ ? client_->counters() : Counters{};
    if (surveyor_) surveyor_->begin();
    if (!attempt(
            [&] { opens ? open(result.attempts) : client().execute(plan, result.attempts); })) {
      result.end = Result::End::failed;
    }
    result.ended = Clock::now() - origin;
    if (surveyor_) result.survey = surveyor_->end();
    if (!is_view(result.job)) result.waits = last_waits();
    if (client_) {
      const Counters before = std::exchange(counted_, client_->counters());
      result.traffic = Traffic::between(before, counted_);
      // Nothing waited for what was exchanged between transactions.
      result.traffic.round_trips = round_trips_between(at_start, counted_);
    }
  }

  // Half of the programs scan their block. The others prefetch it, a home's worth in each view.
  void open(std::uint32_t& attempts) {
    const Shape& shape = territory_.shape();
    const Block block =
        shape.block(shape.block_of(territory_.home_run(territory_.home(number_, {}), 0)));
    if (number_ % 2 == 0) return client().inspect({.first_block = block.number}, attempts);
    Plan piece;
    for (std::uint32_t read = 0; read < block.runs; read += piece.runs.size()) {
      piece.runs.resize(std::min(territory_.home_runs(), block.runs - read));
      std::iota(piece.runs.begin(), piece.runs.end(), block.first + read);
      attempts = 0;
      client().execute(piece, attempts);
    }
  }

  Client& client() {
    if (client_) return *client_;
    client_ = target_.connect(url_, stage_.ledger);
    if (surveyor_) client_->report_to(surveyor_->sightings());
    return *client_;
  }

  std::jthread follow(Clock::time_point origin) {
    const std::uint64_t home = territory_.home(number_, {});
    std::optional<Watch> watch = client().watch(std::array{
        territory_.home_run(home, 0), territory_.home_run(home, territory_.home_runs() - 1)});
    if (!watch) throw std::runtime_error("this store has no watches: leave out --watch");
    return std::jthread([this, origin, watch = std::move(*watch)]() mutable {
      attempt([&] {
        while (Clock::now() < origin + stage_.workload.end() + grace / 4) {
          const News news = watch.next(std::chrono::milliseconds(500));
          stage_.score.record(news, Clock::now() - origin);
        }
      });
    });
  }

  template <class Action>
  bool attempt(Action action) {
    try {
      action();
      return true;
    } catch (const std::exception& error) {
      stage_.score.complain(error);
      return false;
    }
  }

  Stage& stage_;
  Target& target_;
  std::string url_;
  ClientNumber number_;
  const Territory& territory_;
  Planner planner_;
  std::unique_ptr<Surveyor> surveyor_;
  std::unique_ptr<Relay> lid_;  // If it ever sleeps.
  std::unique_ptr<Client> client_;
  Counters counted_;
};

}  // namespace

void run_crew(Stage& stage, std::span<const ClientNumber> clients) {
  const Workload& workload = stage.workload;
  const std::string& url = stage.placement.url;
  const auto target = stage.placement.open(url);
  const Territory territory(workload, target->shape());
  std::optional<Relay> relay;
  if (workload.far_ms > 0) relay.emplace(url, from_seconds(workload.far_ms / 1000));

  std::vector<Member> members;
  members.reserve(clients.size());
  for (const ClientNumber client : clients) {
    members.emplace_back(stage, *target, workload.is_far(client) ? relay->url() : url, territory,
                         client);
  }
  if (workload.profile != Profile::morning) {
    Dealer dealer(members.size());
    in_parallel(filling_threads, [&](std::size_t) {
      while (const auto index = dealer.next()) members[*index].fill_cache();
    });
  }
  // How late a client may be woken, which counts in its wait. Above peak, letting wake-ups share a
  // timer interrupt saves more than it costs.
  prctl(PR_SET_TIMERSLACK, workload.load > 1 ? 100'000 : 1);
  // Starting thousands of threads takes seconds, so the run does not begin until they all have.
  Clock::time_point origin;
  std::barrier started(std::ssize(members), [&]() noexcept { origin = stage.wait_to_begin(); });
  in_parallel(members.size(), [&](std::size_t index) {
    std::vector<std::byte> room(room_to_grow(workload), std::byte{1});
    started.arrive_and_wait();
    room = std::vector<std::byte>();
    members[index].work(origin);
  });
}

}  // namespace strake::bench
