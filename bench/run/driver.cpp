#include "bench/run/driver.hpp"

#include <algorithm>
#include <deque>
#include <future>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/run/checkers.hpp"
#include "bench/run/crew.hpp"
#include "bench/run/meeting.hpp"
#include "bench/run/process.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t clients_per_process = 250;
constexpr Duration time_to_start_threads = 300ms;
constexpr Duration time_to_leave = 4s;  // After the grace. Then clients are killed.

// Teams stay together where they can; the other roles are dealt out in turn.
std::vector<ClientNumber> clients_here(const Workload& workload, const Placement& placement) {
  std::vector<ClientNumber> here;
  for (ClientNumber client = 0; client < workload.clients(); ++client) {
    const std::uint64_t part = client < workload.engineers
                                   ? std::uint64_t{client} * placement.parts / workload.engineers
                                   : client % placement.parts;
    if (part == placement.part) here.push_back(client);
  }
  return here;
}

Json settings_of(const Workload& workload, const Placement& placement, const Shape& shape) {
  return {{"profile", name_of(workload.profile)},
          {"objects", shape.objects()},
          {"clients", workload.engineers},
          {"load", workload.load},
          {"seconds", workload.seconds},
          {"seed", workload.seed},
          {"checks_at_once", workload.checks},
          {"parts", placement.parts},
          {"library_counts_round_trips", counts_round_trips<Counters>}};
}

// The system calls that measuring makes are not the clients' own.
void leave_out_surveys(Json& counts) {
  if (!counts.contains("client_system_calls")) return;
  const std::uint64_t calls = counts["client_system_calls"];
  const std::uint64_t surveys = counts["costs"]["system_calls"]["of"];
  counts["client_system_calls"] =
      calls - std::min(calls, 2 * ThreadMeter::own_system_calls * surveys);
}

// The supervisor runs no client itself, so it can end a run however badly that has stalled.
class Supervisor {
 public:
  Supervisor(const Workload& workload, const Placement& placement)
      : stage_(workload, placement), clients_(clients_here(workload, placement)) {}

  Json run() {
    start_processes();
    const auto target = begin_when_ready();
    auto server_cpu = std::async(std::launch::async, [&] { return measure_server_cpu(*target); });
    std::vector<pid_t> crews(processes_.size());
    std::ranges::transform(processes_, crews.begin(), &Process::id);
    auto clients = meter("client", crews);
    auto server = meter("server", {stage_.placement.server_process});
    const Json measured = watch();
    end();

    fmt::print(stderr, "auditing\n");
    const Audit found = audit(stage_, *target);
    Json counts = stage_.score.counts();
    counts.merge_patch(measured);
    counts.merge_patch(clients.get());
    counts.merge_patch(server.get());
    leave_out_surveys(counts);
    counts["settings"] = settings_of(stage_.workload, stage_.placement, target->shape());
    counts["audit"] = {{"objects", found.objects}, {"unread_blocks", found.unread_blocks}};
    counts["crashed_processes"] = std::ranges::count_if(processes_, &Process::crashed);
    if (const auto used = server_cpu.get()) counts["server_cpu_us"] = std::llround(*used * 1e6);
    return counts;
  }

 private:
  void start_processes() {
    for (const ClientNumber client : clients_) {
      stage_.schedules[client] = Arrivals(stage_.workload, client);
    }
    const std::size_t size = clients_.size();
    const std::size_t wanted = stage_.placement.processes;
    const std::size_t crews =
        std::min(size, wanted > 0 ? wanted : (size - 1) / clients_per_process + 1);
    fmt::print(stderr, "starting {} clients in {} processes\n", size, crews);
    processes_.emplace_back([&] { run_checkers(stage_); });
    for (std::size_t i = 0; i < crews; ++i) {
      const std::span crew(clients_.data() + i * size / crews,
                           clients_.data() + (i + 1) * size / crews);
      processes_.emplace_back([&] { run_crew(stage_, crew); });
    }
  }

  // Waits for this machine's processes, and for the other parts. Returns the supervisor's target.
  std::unique_ptr<Target> begin_when_ready() {
    const Placement& placement = stage_.placement;
    const auto began = Clock::now();
    const auto meeting =
        placement.meet.empty() ? nullptr : Meeting::join(stage_.workload, placement);
    std::unique_ptr<Target> target;
    std::optional<Clock::time_point> origin;
    while (!origin) {
      if (std::ranges::any_of(processes_, &Process::crashed)) {
        throw std::runtime_error("the clients could not start");
      }
      if (!target && stage_.processes_ready() == processes_.size()) {
        fmt::print(stderr, "ready after {:.1f} s\n", seconds_in(Clock::now() - began));
        target = placement.open(placement.url);
      }
      if (meeting) {
        origin = meeting->wait(target != nullptr, 10ms);
      } else if (target) {
        origin = Clock::now() + time_to_start_threads;
      } else {
        std::this_thread::sleep_for(10ms);
      }
    }
    origin_ = *origin;
    stage_.begin(origin_);
    return target;
  }

  // Prints each second as it passes. Returns what counts only between the start and the end.
  Json watch() {
    std::array<std::uint64_t, 3> before{};
    for (Duration at{}; at < stage_.workload.end(); at += 1s) {
      std::this_thread::sleep_until(origin_ + at);
      if (at == stage_.workload.start()) before = gauges();
      std::this_thread::sleep_until(origin_ + at + 1s);
      fmt::print(stderr, "{}\n", stage_.score.progress(at / 1s));
    }
    const auto after = gauges();
    return {{"client_cpu_us", after[0] - before[0]},
            {"checks", {{"objects", after[1] - before[1]}}},
            {"long_check", {{"objects", after[2] - before[2]}}}};
  }

  std::array<std::uint64_t, 3> gauges() {
    double cpu_seconds = 0;
    for (Process& process : processes_) cpu_seconds += process.cpu_seconds();
    return {static_cast<std::uint64_t>(cpu_seconds * 1e6), stage_.score.checks().objects.get(),
            stage_.score.long_check().objects.get()};
  }

  // What the processes do between the start and the end, under keys that begin with `side`.
  std::future<Json> meter(const std::string& side, const std::vector<pid_t>& processes) const {
    return std::async(std::launch::async, [=, this] {
      Json counts = Json::object();
      if (processes.front() == 0) return counts;
      std::this_thread::sleep_until(origin_ + stage_.workload.start());
      const ProcessMeter meter(processes, stage_.placement.counts_system_calls);
      std::this_thread::sleep_until(origin_ + stage_.workload.end());
      const Usage used = meter.used();
      counts[side + "_hand_offs"] = used.hand_offs;
      if (used.system_calls) counts[side + "_system_calls"] = *used.system_calls;
      return counts;
    });
  }

  // Nothing, if another machine measures it or the server was away or restarted.
  std::optional<double> measure_server_cpu(Target& target) const {
    if (stage_.placement.part != 0) return std::nullopt;
    std::this_thread::sleep_until(origin_ + stage_.workload.start());
    const auto first = target.cpu_use();
    std::this_thread::sleep_until(origin_ + stage_.workload.end());
    const auto last = target.cpu_use();
    if (!first || !last || first->incarnation != last->incarnation) return std::nullopt;
    return last->seconds - first->seconds;
  }

  void end() {
    const auto deadline = origin_ + stage_.workload.end() + grace + time_to_leave;
    while (std::ranges::any_of(processes_, &Process::running) && Clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
    }
    for (Process& process : processes_) process.kill();
    const Duration ended = Clock::now() - origin_;
    for (const ClientNumber client : clients_) {
      for (Arrivals& left = stage_.schedules[client]; !left.over(); left.advance(stage_.workload)) {
        stage_.score.record({client, left.job(), left.at(), ended, Result::End::unfinished});
      }
    }
  }

  Stage stage_;
  std::vector<ClientNumber> clients_;
  std::deque<Process> processes_;
  Clock::time_point origin_;
};

}  // namespace

Json drive(const Workload& workload, const Placement& placement) {
  // Fails now if the kernel refuses, and spares the run the pause of switching its tracepoint on.
  const ThreadMeter probe(placement.counts_system_calls);
  return Supervisor(workload, placement).run();
}

}  // namespace strake::bench
