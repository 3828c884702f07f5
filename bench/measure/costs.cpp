#include "bench/measure/costs.hpp"

#include <cmath>

#include <nlohmann/json.hpp>

#include "bench/work/target.hpp"

namespace strake::bench {

Traffic Traffic::between(const Counters& before, const Counters& after) {
  return {.page_hits = after.page_hits - before.page_hits,
          .page_misses = after.page_misses - before.page_misses,
          .round_trips = round_trips_between(before, after),
          .messages = after.messages_sent - before.messages_sent + after.messages_received -
                      before.messages_received,
          .bytes_received = after.bytes_received - before.bytes_received,
          .callbacks = after.callbacks - before.callbacks};
}

void Costs::add(const Traffic& traffic, const std::optional<Survey>& survey) {
  transactions_.add();
  hits_.add(traffic.page_hits);
  misses_.add(traffic.page_misses);
  round_trips_.add(traffic.round_trips);
  messages_.add(traffic.messages);
  bytes_.add(traffic.bytes_received);
  callbacks_.add(traffic.callbacks);
  if (!survey) return;
  lacked_.add(survey->bytes_lacked);
  allocations_.add(survey->usage.allocations);
  hand_offs_.add(survey->usage.hand_offs);
  system_calls_.add(survey->usage.system_calls);
  cpu_us_.add((survey->usage.cpu_ns + 500) / 1000);
}

void Costs::Sample::add(std::optional<std::uint64_t> figure) {
  if (!figure) return;
  transactions.add();
  sum.add(*figure);
}

Json Costs::Sample::counts() const { return {{"sum", sum.get()}, {"of", transactions.get()}}; }

Json Costs::counts() const {
  const auto of_all = [&](const Counter& sum) {
    return Json{{"sum", sum.get()}, {"of", transactions_.get()}};
  };
  return {{"round_trips", of_all(round_trips_)}, {"messages", of_all(messages_)},
          {"pages_asked", of_all(misses_)},      {"pages_cached", of_all(hits_)},
          {"bytes_received", of_all(bytes_)},    {"callbacks", of_all(callbacks_)},
          {"bytes_lacked", lacked_.counts()},    {"allocations", allocations_.counts()},
          {"hand_offs", hand_offs_.counts()},    {"system_calls", system_calls_.counts()},
          {"thread_cpu_us", cpu_us_.counts()}};
}

Json mean_costs(const Json& costs) {
  Json means;
  for (const auto& [name, cost] : costs.items()) {
    const double sum = cost.at("sum");
    const double count = cost.at("of");
    means[name] = count == 0 ? Json() : Json(std::round(sum / count * 1e4) / 1e4);
  }
  return means;
}

}  // namespace strake::bench
