#pragma once
#include <memory>
#include <string>

#include <strake/counters.hpp>
#include <strake/watch.hpp>

#include "base/buffer.hpp"
#include "bench/work/ideal_cache.hpp"
#include "bench/work/plan.hpp"
#include "bench/work/tour.hpp"

namespace strake::bench {

class Ledger;

// One workstation, used by one thread. Its calls throw WrongAnswer, or anything else to fail.
class Client {
 public:
  virtual ~Client() = default;
  // Each adds to `attempts` as it begins one, so that the count survives a failure.
  virtual void execute(const Plan& plan, std::uint32_t& attempts) = 0;
  virtual void inspect(const Tour& tour, std::uint32_t& attempts) = 0;
  [[nodiscard]] virtual Counters counters() = 0;
  // Watches the top assemblies and the blocks of some runs, if the store can.
  [[nodiscard]] virtual std::optional<Watch> watch(std::span<const RunNumber>) { return {}; }

  // From now on it adds each object that it reads or writes to `sightings`.
  void report_to(std::vector<Sighting>& sightings) { sightings_ = &sightings; }

  void saw(const Sighting& sighting) const {
    if (sightings_ != nullptr) sightings_->push_back(sighting);
  }
  // `bytes` begin with their checksum.
  void saw(std::uint64_t object, Bytes bytes, Sighting::Use use) const {
    saw({object, load<std::uint32_t>(bytes.data()), static_cast<std::uint16_t>(bytes.size()), use});
  }

 private:
  std::vector<Sighting>* sightings_ = nullptr;
};

// The serial round trips between two readings. The benchmark builds against other versions of the
// library too. If one does not count them, this is the requests that were answered, which is too
// many where several travel together.
template <class AnyCounters>
constexpr bool counts_round_trips = requires(AnyCounters counters) { counters.round_trips; };
template <class AnyCounters>
[[nodiscard]] std::uint64_t round_trips_between(const AnyCounters& before,
                                                const AnyCounters& after) {
  if constexpr (counts_round_trips<AnyCounters>) {
    return after.round_trips - before.round_trips;
  } else {
    const std::uint64_t replies =
        after.messages_received - before.messages_received - (after.callbacks - before.callbacks);
    return std::min(replies, after.messages_sent - before.messages_sent);
  }
}

// The counters of a client that has no cache of pages, and waits for each reply.
template <class AnyCounters = Counters>
[[nodiscard]] AnyCounters exchanged(std::uint64_t exchanges, std::uint64_t bytes_received) {
  AnyCounters counters{
      .messages_sent = exchanges, .messages_received = exchanges, .bytes_received = bytes_received};
  if constexpr (counts_round_trips<AnyCounters>) counters.round_trips = exchanges;
  return counters;
}

// What a server has used since it started.
struct CpuUse {
  double seconds = 0;
  std::uint64_t incarnation = 0;  // Changes when it restarts.
};

// A system under test, as one process sees it. Shared by threads.
class Target {
 public:
  virtual ~Target() = default;
  [[nodiscard]] virtual Shape shape() = 0;
  // `url` names the same server that the target was opened with, perhaps through a relay.
  [[nodiscard]] virtual std::unique_ptr<Client> connect(const std::string& url, Ledger& ledger) = 0;
  // Nothing, if the server is out of reach.
  [[nodiscard]] virtual std::optional<CpuUse> cpu_use() = 0;
};

}  // namespace strake::bench
