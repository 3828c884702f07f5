#pragma once
#include "bench/check/connection.hpp"
#include "bench/check/ledger.hpp"
#include "bench/work/tour.hpp"

namespace strake::bench {

// Checks all that a tour reads: that each block has exactly its objects, that its sums hold, that
// no acknowledged edit is missing, and that the state stands still.
class Inspection {
 public:
  // Make it before the transaction begins.
  Inspection(const Tour& tour, Shape shape, const Ledger& ledger);
  // Throws WrongAnswer.
  void carry_out(Access& access) const;

 private:
  // These return a digest of what they read.
  std::uint64_t read_tops(Access& access) const;
  std::uint64_t read_block(Access& access, const Block& block, Guide& guide) const;

  const Tour& tour_;
  Shape shape_;
  std::vector<Block> route_;  // Each block once.
  std::vector<Ledger::Mark> top_floors_;
  std::vector<std::vector<Ledger::Mark>> floors_;  // By block, for those on the route.
};

}  // namespace strake::bench
