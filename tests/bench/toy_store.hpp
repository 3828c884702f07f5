#pragma once
#include <map>
#include <vector>

#include "bench/check/connection.hpp"

namespace strake::bench {

// A store in memory whose state a test may tamper with. Transactions run one at a time.
struct ToyStore {
  using Object = std::vector<std::byte>;
  struct StoredRun {
    Object assembly;
    std::array<Object, run_parts> parts;
  };
  using State = std::map<RunNumber, StoredRun>;

  explicit ToyStore(const Shape& shape) {
    Revision revision;
    for (RunNumber run = 0; run < shape.top(top_pages * tops_per_page); ++run) {
      revision.make_original(shape, run);
      save(revision);
    }
  }

  void save(Revision& revision) {
    StoredRun& run = state[revision.assembly.header.run];
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      const Bytes bytes = revision.parts[slot].bytes();
      if (!bytes.empty()) run.parts[slot].assign(bytes.begin(), bytes.end());
    }
    const Bytes bytes = sealed(revision.assembly);
    run.assembly.assign(bytes.begin(), bytes.end());
  }

  State state;
  std::vector<Object> strays;        // Every scan shows them too.
  std::function<void()> after_scan;  // Of each block.
  std::function<void()> after_body;  // Runs once, before the transaction returns.
  int runs_of_each_body = 1;
};

class ToyConnection final : public Connection, Access {
 public:
  explicit ToyConnection(ToyStore& store) : store_(store) {}

  void transact(Purpose, const std::function<void(Access&)>& body) override {
    for (int i = 0; i < store_.runs_of_each_body; ++i) body(*this);
    if (store_.after_body) std::exchange(store_.after_body, {})();
  }
  Counters counters() override { return {}; }

 private:
  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      const auto& copy = read_[numbers[i]] = store_.state.at(numbers[i]);
      runs[i].assembly = copy.assembly;
      std::ranges::copy(copy.parts, runs[i].parts.begin());
    }
  }

  void save(const Run&, Revision& revision) override { store_.save(revision); }

  void scan(const Block& block, const std::function<void(Bytes)>& visit) override {
    for (RunNumber run = block.first; run < block.first + block.runs; ++run) {
      for (const auto& part : store_.state.at(run).parts) {
        if (!part.empty()) visit(part);
      }
      visit(store_.state.at(run).assembly);
    }
    for (const auto& stray : store_.strays) visit(stray);
    if (store_.after_scan) store_.after_scan();
  }

  ToyStore& store_;
  ToyStore::State read_;
};

}  // namespace strake::bench
