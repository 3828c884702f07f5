#pragma once
#include <optional>

#include <strake/counters.hpp>

#include "bench/measure/histogram.hpp"
#include "bench/measure/usage.hpp"

// What transactions cost, in counts that hardly depend on the host.
namespace strake::bench {

// What a connection has exchanged with the server.
struct Traffic {
  std::uint64_t page_hits = 0;
  std::uint64_t page_misses = 0;
  std::uint64_t round_trips = 0;
  std::uint64_t messages = 0;  // Both ways.
  std::uint64_t bytes_received = 0;
  std::uint64_t callbacks = 0;

  [[nodiscard]] static Traffic between(const Counters& before, const Counters& after);
};

// What only a sample of the clients measure, since measuring it takes time.
struct Survey {
  std::optional<std::uint64_t> bytes_lacked;  // See IdealCache. The floor has no objects to lack.
  Usage usage;                                // By the transaction's own thread.
};

// The sum over some transactions. Any thread may add at any time.
class Costs {
 public:
  void add(const Traffic& traffic, const std::optional<Survey>& survey);
  // In a form that add_counts() can merge: each figure's "sum", and "of" how many transactions.
  [[nodiscard]] Json counts() const;

 private:
  // For a figure that not every transaction has.
  struct Sample {
    Counter transactions, sum;
    void add(std::optional<std::uint64_t> figure);
    [[nodiscard]] Json counts() const;
  };

  Counter transactions_, hits_, misses_, round_trips_, messages_, bytes_, callbacks_;
  Sample lacked_, allocations_, hand_offs_, system_calls_, cpu_us_;
};

// From Costs::counts(). A figure is null if no transaction measured it.
[[nodiscard]] Json mean_costs(const Json& costs);

}  // namespace strake::bench
