#include "bench/check/ledger.hpp"

#include <fmt/format.h>

namespace strake::bench {
namespace {

std::uint32_t version_of(Ledger::Mark mark) { return static_cast<std::uint32_t>(mark >> 32); }

void refuse_rivals(RunNumber run, Ledger::Mark one, Ledger::Mark other) {
  if (version_of(one) != version_of(other) || one == other) return;
  wrong_run(run, fmt::format("two edits made version {}, so one is lost", version_of(one)));
}

}  // namespace

void Ledger::verify(const Assembly& assembly, Mark floor) {
  const Header& header = assembly.header;
  if (header.version < version_of(floor)) {
    wrong_run(header.run, fmt::format("version {} was read, though {} had been committed before",
                                      header.version, version_of(floor)));
  }
  refuse_rivals(header.run, mark(assembly), floor);
}

void Ledger::record(RunNumber run, Mark mark) {
  refuse_rivals(run, mark, marks_[run].raise_to(mark));
}

std::vector<std::uint32_t> Ledger::edited_blocks(const Shape& shape) const {
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < shape.blocks(); ++block) {
    if (edited_[block].get() != 0) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace strake::bench
