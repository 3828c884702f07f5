#pragma once
#include "archive/writer.hpp"
#include "store/log/log_position.hpp"

namespace strake {

// How one history's folder passes from each primary of a cluster to the next. The earlier one may
// be frozen at any point, and wake at any time. It may have lost its locks, and have names cached.
//
// 1. Each primary makes a folder there, named after its term, and changes every name through that.
//    Its successor removes it, so the earlier one can open, make or remove nothing more.
// 2. Unless the earlier one has said that it has left, it may still have files open. Its successor
//    replaces the end and the tail, and begins a new file of the log, whose header says how much of
//    the last one counts.
// 3. After a founding, or if the end does not say enough, the successor reads all of that file, and
//    goes on in a copy of it.
//
// Calls throw Error.
class ArchiveFence {
 public:
  explicit ArchiveFence(Term term);

  // Claims the folder, and makes this primary's writer. Throws if a later one has it. `for_backup`
  // lets it leave a file that cannot be read, or one of the log that cannot be copied.
  void claim(std::optional<ArchiveWriter>& writer, const Directory& folder,
             const ArchiveSource& source, std::uint64_t file_bytes, bool for_backup = false);
  // Says that all this primary's writes are forced, and that it will make no more.
  void leave() const;

 private:
  // Gives the folder as this primary must use it.
  [[nodiscard]] Directory enter(const Directory& folder);
  [[nodiscard]] bool is_later(const std::string& name) const;

  Term term_;
  std::string own_;
  std::optional<Directory> folder_;  // Once it has tried to claim one.
  bool must_evict_ = false;
  bool follows_in_founding_ = false;
  std::optional<CommitNumber> left_open_;  // The file that it did not copy.
};

// Whether the primary of that term, or a later one, has been there.
[[nodiscard]] bool was_claimed(const Directory& folder, Term term);
// Whether a writer has files open there. If not, one may have lost its lock.
[[nodiscard]] bool has_writer(const Directory& folder);
// No write to the file as it was counts from now on. The copy has its first `most` bytes.
void replace_by_copy(const Directory& folder, const std::string& name,
                     std::uint64_t most = std::numeric_limits<std::uint64_t>::max());

}  // namespace strake
