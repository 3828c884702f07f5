#pragma once
#include <functional>

#include "store/identity.hpp"
#include "store/log/pipeline.hpp"
#include "store/log/tail_memory.hpp"

namespace strake::storage {

struct FoundHeader;

// Checks a primary's groups and puts them in a standby's pipeline. No I/O. One thread at a time.
class LogReceiver {
 public:
  // Says whether the log can take this many bytes more.
  using Admit = std::function<Admission(std::uint64_t bytes)>;

  LogReceiver(const Identity& identity, Pipeline& pipeline, TailMemory& memory, Admit admit)
      : identity_(identity), pipeline_(pipeline), memory_(memory), admit_(std::move(admit)) {}

  // See Store::accept().
  [[nodiscard]] Acceptance accept(std::uint64_t term, Bytes groups);

 private:
  [[nodiscard]] Acceptance::Result take(std::uint64_t term, const FoundHeader& header, Bytes bytes);

  const Identity identity_;
  Pipeline& pipeline_;
  TailMemory& memory_;
  const Admit admit_;
};

}  // namespace strake::storage
