#pragma once
#include <functional>

#include <strake/counters.hpp>
#include <strake/watch.hpp>

#include "bench/model/objects.hpp"
#include "bench/work/target.hpp"

// The least that a store must offer for the checked workload to run on it.
namespace strake::bench {

// One attempt at a transaction. A missing object is a WrongAnswer.
class Access {
 public:
  virtual ~Access() = default;
  // Fills `runs`, whose bytes last until the attempt ends or scans.
  virtual void read(std::span<const RunNumber> numbers, std::span<Run> runs) = 0;
  // Likewise, but it need only fill each assembly and the last part, which is beside it.
  virtual void glance(std::span<const RunNumber> numbers, std::span<Run> runs) {
    read(numbers, runs);
  }
  // Stores the assembly, and the parts that have a size.
  virtual void save(const Run& old, Revision& revision) = 0;
  // Names the blocks that a tour may scan, before it reads anything.
  virtual void foresee(std::span<const Block>) {}
  // Every object of the block, in any order, in bounded memory.
  virtual void scan(const Block& block, const std::function<void(Bytes)>& visit) = 0;
};

class Connection {
 public:
  enum class Purpose : std::uint8_t { view, update, tour };

  virtual ~Connection() = default;
  // These two are for a model that has more than runs, whose connection does and checks the rest.
  // Both arguments last until the next transact() has returned, and that is for this plan.
  virtual void prepare(const Plan&, const Client&) {}
  // Checks the share of the rest that goes with the tour's first block.
  virtual void audit(const Tour&) {}

  // Reruns `body` until it has committed, serializably and durably.
  virtual void transact(Purpose purpose, const std::function<void(Access&)>& body) = 0;
  [[nodiscard]] virtual Counters counters() = 0;
  // As Client::watch.
  [[nodiscard]] virtual std::optional<Watch> watch(std::span<const RunNumber>) { return {}; }
};

}  // namespace strake::bench
