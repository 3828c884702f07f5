#include "search.hpp"

#include <algorithm>
#include <deque>
#include <limits>

#include <fmt/core.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "steps.hpp"

namespace failover {
namespace {

// The finalizer of SplitMix64.
constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Side by side, each in `Width` bits.
template <int Width, class... Fields>
constexpr std::uint64_t pack(Fields... fields) {
  static_assert(Width * sizeof...(Fields) <= 64);
  std::uint64_t packed = 0;
  ((packed = (packed << Width) | static_cast<std::uint64_t>(fields)), ...);
  return packed;
}

// All of a member that names no other.
std::uint64_t own_part(const Member& m) {
  const auto flags = pack<1>(m.stored_vouch, m.voter.sole, m.trusted, m.vouched, m.bad_disk,
                             m.began_cluster, m.left_needlessly);
  const auto machine = pack<16>(m.grant, m.dissolving.epoch,
                                pack<1>(m.retired, m.dissolving.stopped, m.dissolving.witnessed));
  return mix(machine) + pack<16>(m.log, pack<8>(m.epoch, m.voter.value.epoch),
                                 pack<8>(m.number, flags),
                                 pack<4>(m.stage, m.best_stage, m.role, m.voter.freshness));
}

// All that it holds about member j, in 21 bits.
std::uint64_t part_about(const Member& m, int j) {
  static_assert(most_records + 6 <= 21);
  return pack<6>(m.acks[j],
                 pack<1>(has(m.in_sync, j), has(m.next, j), has(m.agreed, j), has(m.confirmed, j),
                         has(m.voter.mates, j), has(m.voter.value.in_sync, j)));
}

// The same for states that differ only in the members' names. Any two others share one by a
// chance of about 1 in 2^62.
std::uint64_t fingerprint(const State& state) {
  std::uint64_t shared = pack<16>(state.acknowledged, state.promised, state.forked);
  for (int r = initial_records; r < state.records; ++r) {
    shared = mix(shared) + pack<16>(state.log_to[r], state.epoch_of[r]);
  }
  std::array<std::uint64_t, members> own{};
  std::array<std::array<std::uint64_t, members>, members> about{};
  for (int i = 0; i < members; ++i) {
    own[i] = mix(own_part(state.at[i]));
    for (int j = 0; j < members; ++j) about[i][j] = part_about(state.at[i], j);
  }
  std::uint64_t least = std::numeric_limits<std::uint64_t>::max();
  std::array order{0, 1, 2};
  do {
    std::uint64_t hash = mix(shared);
    for (const int i : order) {
      hash =
          mix(hash + own[i] + pack<21>(about[i][order[0]], about[i][order[1]], about[i][order[2]]));
    }
    least = std::min(least, hash);
  } while (std::ranges::next_permutation(order).found);
  return least;
}

std::string find_breach(const Cluster& cluster, Result& result) {
  if (cluster.state().forked) return "an acknowledged record is lost";
  if (!cluster.options().progress) return {};
  for (int dead = 0; dead <= members; ++dead) {
    const Outcome outcome = resume(cluster, everyone & ~bit(dead));
    ++result.outcomes[dead < members ? 1 : 0][static_cast<int>(outcome)];
    if (outcome != Outcome::stall) continue;
    return dead < members ? fmt::format("service stalls if {:c} dies", 'A' + dead)
                          : "service stalls with all up";
  }
  return {};
}

}  // namespace

Result search(const Options& options) {
  struct Arrival {
    std::uint32_t from;
    std::uint32_t step;
  };
  const std::vector<Step> steps = all_steps(options);
  std::deque<Cluster> queue{Cluster(options)};
  std::deque<Arrival> arrivals{{}};  // For each state, in the order of the queue.
  boost::unordered_flat_set<std::uint64_t> seen{fingerprint(queue.front().state())};

  Result result;
  for (std::uint32_t index = 0; !queue.empty(); ++index, queue.pop_front()) {
    result.states = index + 1;
    result.breach = find_breach(queue.front(), result);
    if (!result.breach.empty()) {
      for (std::uint32_t at = index; at != 0; at = arrivals[at].from) {
        result.trace.insert(result.trace.begin(), steps[arrivals[at].step].text);
      }
      break;
    }
    for (std::uint32_t step = 0; step < steps.size(); ++step) {
      Cluster next = queue.front();
      if (!steps[step].take(next) || !seen.insert(fingerprint(next.state())).second) continue;
      queue.push_back(next);
      arrivals.push_back({index, step});
    }
  }
  return result;
}

}  // namespace failover
