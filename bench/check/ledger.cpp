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

void Ledger::verify(RunNumber run, Mark read, Mark floor) {
  if (version_of(read) < version_of(floor)) {
    wrong_run(run, fmt::format("version {} was read, though {} had been committed before",
                               version_of(read), version_of(floor)));
  }
  refuse_rivals(run, read, floor);
}

void Ledger::record(RunNumber run, Mark mark) {
  refuse_rivals(run, mark, marks_[run].raise_to(mark));
}

void Ledger::note_entry(std::uint64_t time) {
  entries_[entry_totals_->count.add() % entries_.size()].raise_to(time);
  entry_totals_->newest.raise_to(time);
}

std::vector<std::uint64_t> Ledger::entries() const {
  std::vector<std::uint64_t> times;
  for (std::size_t i = 0; i < std::min(entry_totals_->count.get(), entries_.size()); ++i) {
    // A client can be killed between taking its place and filling it.
    if (entries_[i].get() != 0) times.push_back(entries_[i].get());
  }
  return times;
}

std::vector<std::uint32_t> Ledger::edited_blocks(const Shape& shape) const {
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < shape.blocks(); ++block) {
    if (edited_[block].get() != 0) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace strake::bench
