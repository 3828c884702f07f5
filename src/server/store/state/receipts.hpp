#pragma once
#include <deque>

#include "base/mutex.hpp"
#include "store/disk/frame.hpp"
#include "store/state/relocation.hpp"

namespace strake::storage {

inline constexpr std::string_view receipts_prefix = "state/receipts-";

struct SessionKey {
  std::uint64_t epoch = 0;
  std::uint64_t session = 0;
  auto operator<=>(const SessionKey&) const = default;
};

struct Receipt {
  SessionKey session;
  std::uint64_t sequence = 0;
  CommitNumber commit = 0;
};

// An immutable file of the receipts of consecutive commits, sorted by transaction.
struct ReceiptFile {
  CommitNumber first = 0;
  CommitNumber last = 0;
  // In seconds that a server has run, so no step of the time of day can age it. Format 1 has the
  // Unix time of writing here.
  std::int64_t age = 0;
};

// One block of the file that has the commits from `first` to `last`.
struct ReceiptBlock {
  CommitNumber first = 0;
  CommitNumber last = 0;
  std::uint64_t index = 0;
  auto operator<=>(const ReceiptBlock&) const = default;
};

// The commit number of each transaction, for at least a day. The newest are in memory and in the
// checkpoint, the rest in files. Thread-safe; one thread at a time may file or remove.
class Receipts {
 public:
  Receipts(Disk& disk, std::uint64_t salt)
      : disk_(disk), salt_(salt), aged_at_(disk.steady_now()) {}

  // Ignores one that it already has.
  void add(const Receipt& receipt);
  [[nodiscard]] CommitNumber newest() const;
  // Looks among the commits from `first` to `last`. May wait for the disk.
  [[nodiscard]] std::optional<CommitNumber> find(SessionKey session, std::uint64_t sequence,
                                                 CommitNumber first, CommitNumber last);
  // Those in memory that are later than `commit`, oldest first and at most `limit`.
  [[nodiscard]] std::vector<Receipt> after(CommitNumber commit, std::size_t limit) const;

  // A search asks this for a block that is damaged, and mends the file. Set it before any search.
  using Rescue = std::function<std::optional<std::vector<Receipt>>(const ReceiptBlock&)>;
  void rescue_with(Rescue rescue) { rescue_ = std::move(rescue); }
  // Reads all of a file, and mends it likewise. False if some of it could not be mended.
  [[nodiscard]] bool mend(const ReceiptFile& file) const;
  // What that block of another store's file has, though the files here may be cut differently.
  // Empty unless all those commits' receipts can be read.
  [[nodiscard]] std::vector<Receipt> make_block(const ReceiptBlock& wanted) const;

  // Moves `count` receipts to a file, if there are that many up to `through` and there is room.
  bool file(std::size_t count, CommitNumber through, bool relocate, const RoomMaker& make);
  // How many a file of this size holds.
  [[nodiscard]] static std::size_t fitting(std::uint64_t bytes);
  // Stops using the files that are over a day old.
  void retire_files();
  [[nodiscard]] std::vector<ReceiptFile> files() const;
  [[nodiscard]] CommitNumber filed_through() const;
  // Removes the files that are not in use.
  void remove_strays();

  void restore(std::vector<ReceiptFile> files, CommitNumber filed_through);
  // Throws Corrupt if a file in use is missing or short.
  void verify_files();
  // Reads all of them. Throws Corrupt.
  void verify_blocks();

 private:
  [[nodiscard]] std::string find_name(const ReceiptFile& file) const;
  [[nodiscard]] std::optional<CommitNumber> search(const ReceiptFile& file, const Receipt& wanted);
  [[nodiscard]] std::vector<Receipt> read_block(File& opened, const ReceiptFile& file,
                                                std::uint64_t index) const;
  [[nodiscard]] std::vector<Receipt> read_or_mend(File& opened, const ReceiptFile& file,
                                                  std::uint64_t index) const;
  // Both need the mutex.
  void forget_filed(CommitNumber through) STRAKE_REQUIRES(mutex_);
  void age_files() STRAKE_REQUIRES(mutex_);

  Disk& disk_;
  const std::uint64_t salt_;
  Rescue rescue_;
  mutable Mutex mutex_;
  // One for each commit after `filed_through_`.
  std::deque<Receipt> recent_ STRAKE_GUARDED_BY(mutex_);
  std::vector<ReceiptFile> files_ STRAKE_GUARDED_BY(mutex_);
  Time aged_at_ STRAKE_GUARDED_BY(mutex_);  // When the files had their ages.
  CommitNumber filed_through_ STRAKE_GUARDED_BY(mutex_) = 0;
};

}  // namespace strake::storage
