#include "bench/measure/breakdown.hpp"

#include <cmath>
#include <map>

#include <nlohmann/json.hpp>

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

// "exchanges" is the network and the server's threads. "client" is the rest: the program and the
// library computing or waiting for a CPU, and the whole of any earlier attempts.
constexpr std::array phase_names{"late",      "client", "exchanges", "locks",
                                 "callbacks", "room",   "log"};

// The means of the transactions whose ranks by wait lie between two shares. A class that straddles
// an end counts in proportion.
Json means_between(const Json& by_wait, double from, double to) {
  std::map<std::size_t, Json> ascending;
  double all = 0;
  for (const auto& [number, sums] : by_wait.items()) {
    ascending[std::stoul(number)] = sums;
    all += sums.at("transactions").get<double>();
  }
  std::map<std::string, double> total;
  double before = 0;
  for (const auto& [number, sums] : ascending) {
    const double count = sums.at("transactions");
    const double within = std::min(before + count, to * all) - std::max(before, from * all);
    before += count;
    if (within <= 0) continue;
    for (const auto& [name, sum] : sums.items()) total[name] += sum.get<double>() * within / count;
  }
  const double transactions = std::max(total["transactions"], 1e-9);
  Json means{{"reruns", std::round(total["reruns"] / transactions * 1e4) / 1e4}};
  for (const char* name : phase_names)
    means["ms"][name] = std::round(total[name] / transactions / 100) / 1e4;
  return means;
}

}  // namespace

void Breakdown::add(Duration late, Duration wait, const Waits& waits) {
  const Duration asking = waits.reading + waits.committing;
  const Duration explained = waits.locks + waits.callbacks + waits.room + waits.log;
  const std::array<Duration, phases> spent{late,        wait - late - asking, asking - explained,
                                           waits.locks, waits.callbacks,      waits.room,
                                           waits.log};
  const auto number = static_cast<std::size_t>(8 * std::log2(std::max<double>(wait / 1ns, 1)));
  Class& alike = by_wait_[std::min(number, by_wait_.size() - 1)];
  alike.transactions.add();
  alike.reruns.add(waits.reruns);
  for (std::size_t phase = 0; phase < phases; ++phase) {
    by_phase_[phase].record(spent[phase]);
    alike.nanoseconds[phase].add(std::max(spent[phase], Duration{}).count());
  }
}

Json Breakdown::counts() const {
  Json counts{{"by_wait", Json::object()}};
  for (std::size_t phase = 0; phase < phases; ++phase)
    counts["by_phase"][phase_names[phase]] = by_phase_[phase].counts();
  for (std::size_t number = 0; number < by_wait_.size(); ++number) {
    const Class& alike = by_wait_[number];
    if (alike.transactions.get() == 0) continue;
    Json& sums = counts["by_wait"][std::to_string(number)];
    sums = {{"transactions", alike.transactions.get()}, {"reruns", alike.reruns.get()}};
    for (std::size_t phase = 0; phase < phases; ++phase)
      sums[phase_names[phase]] = alike.nanoseconds[phase].get();
  }
  return counts;
}

Json summarize_breakdown(const Json& counts) {
  Json summary{{"fastest_90", means_between(counts.at("by_wait"), 0, 0.9)},
               {"slowest_1", means_between(counts.at("by_wait"), 0.99, 1)}};
  for (const auto& [name, waits] : counts.at("by_phase").items()) {
    summary["p50"]["ms"][name] = percentile_ms(waits, 0.5);
    summary["p99"]["ms"][name] = percentile_ms(waits, 0.99);
  }
  return summary;
}

}  // namespace strake::bench
