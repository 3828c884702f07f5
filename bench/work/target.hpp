#pragma once
#include <memory>
#include <string>

#include <strake/counters.hpp>
#include <strake/watch.hpp>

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
};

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
