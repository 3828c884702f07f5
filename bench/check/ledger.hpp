#pragma once
#include <vector>

#include "bench/model/objects.hpp"
#include "bench/work/shared.hpp"

namespace strake::bench {

// The newest state of each run that any client on this machine has been shown, or has had
// acknowledged. Strict serializability forbids any later transaction to see an older one.
// Shared by threads and by processes forked later.
class Ledger {
 public:
  // A run's version and its author, ordered by version.
  using Mark = std::uint64_t;
  [[nodiscard]] static Mark mark(std::uint32_t version, std::uint32_t author) {
    return Mark{version} << 32 | author;
  }
  [[nodiscard]] static Mark mark(const Assembly& assembly) {
    return mark(assembly.header.version, assembly.author);
  }

  // Take it before the transaction begins, and give it to verify().
  [[nodiscard]] Mark floor(RunNumber run) const { return marks_[run].get(); }
  // Throws WrongAnswer if what was read is older than the floor, or a rival to it.
  static void verify(RunNumber run, Mark read, Mark floor);
  static void verify(const Assembly& assembly, Mark floor) {
    verify(assembly.header.run, mark(assembly), floor);
  }

  // Records what a finished transaction read or wrote. Throws WrongAnswer if another edit is
  // known to have made the same version.
  void record(RunNumber run, Mark mark);

  // The times under which acknowledged edits are in the index of edits of `keys`, or in that of
  // serial numbers of `reissue`.
  void note_entry(std::uint64_t time);
  [[nodiscard]] std::uint64_t newest_entry() const { return entry_totals_->newest.get(); }
  [[nodiscard]] std::vector<std::uint64_t> entries() const;

  void note_edit_in(std::uint32_t block) { edited_[block].raise_to(1); }
  [[nodiscard]] std::vector<std::uint32_t> edited_blocks(const Shape& shape) const;

 private:
  Shared<Counter> marks_{std::size_t{2} *
                         Shape(largest_model).runs()};  // With room for what is not a run.
  Shared<Counter> edited_{Shape(largest_model).blocks()};
  struct EntryTotals {
    Counter count, newest;
  };
  Shared<EntryTotals> entry_totals_;
  Shared<Counter> entries_{std::size_t{1} << 28};  // Later ones overwrite the first.
};

}  // namespace strake::bench
