#pragma once
#include <functional>

#include "store/pages/page_index.hpp"
#include "store/state/ledger.hpp"
#include "store/state/relocation.hpp"
#include "store/state/root.hpp"

// A journal file holds a whole checkpoint, then what each later one changed.
namespace strake::storage {

// Runs of consecutive pages: u32 first page, u32 count, then a PageRow for each.
struct PageRuns {
  Buffer runs;
};

struct ReceiptFiles {
  std::vector<ReceiptFile> files;
  CommitNumber through = 0;
};

// Type 7 is for a cluster's term, and 9 is for a later use.
using JournalEntry =
    std::variant<PageRuns, std::vector<ExtentRecord>, std::vector<EpochRecord>,
                 std::vector<SessionRecord>, std::vector<Receipt>, ReceiptFiles,
                 std::vector<DamagedImage>, ReservedType, std::vector<SharedAccountRecord>,
                 ReservedType, std::vector<KeptImage>, SavedRevisions, AsideImages,
                 std::vector<ExtentOwners>, std::vector<RevisionExpiry>>;

[[nodiscard]] std::string journal_name(std::uint64_t number);
// Keeps room for the next journal. What it holds is of no account.
inline constexpr const char* spare_journal = "state/spare";
// The largest of them and the spares becomes the one spare. The rest are removed.
void retire_other_journals(Disk& disk, const Root& root);
// Hands each entry that `root` covers to `load`, which may throw Malformed. Throws Corrupt.
void read_journal(Disk& disk, const Root& root, const std::function<void(JournalEntry)>& load);

// Appends entries, in frames of about a megabyte. Out of room, it drops all that follows.
class JournalWriter {
 public:
  // Continues where `root` says that the file ends.
  JournalWriter(File& file, Root root) : file_(file), root_(std::move(root)) {}

  void add(JournalEntry entry);
  // Returns the file's new length once it is durable, or nothing if it ran out of room.
  [[nodiscard]] std::optional<std::uint64_t> finish();

 private:
  void write_frame();

  File& file_;
  Root root_;
  std::vector<JournalEntry> entries_;
  std::size_t size_ = 0;
  Blocks memory_;
  bool out_of_room_ = false;
};

}  // namespace strake::storage
