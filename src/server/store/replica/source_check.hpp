#pragma once
#include "store/store_parts.hpp"

namespace strake::storage {

// Reads all of a store before it is copied. A copy is made byte for byte, and replaces its
// receiver's files, so unnoticed rot on one disk would otherwise spread to every member.
//
// 1. Damage to the journal or the log fails the check, since the copy would not open.
//    A damaged journal is then written anew.
// 2. Damaged pages and receipts are mended from the other members first, the receiver included.
//    So are the pages that are set aside, of which another member may have the last sound copy.
// 3. Whoever asked for the check judges what is left.
class SourceCheck {
 public:
  SourceCheck(const StoreParts& parts, std::uint64_t step_bytes)
      : parts_(parts), step_bytes_(step_bytes) {}

  // As CopySource::check_some(), and the three after it.
  [[nodiscard]] bool step();
  [[nodiscard]] bool pages_are_sound() const;
  [[nodiscard]] std::string unmended() const;
  [[nodiscard]] const std::vector<PageVersion>& unsettled_aside() const { return unsettled_; }

 private:
  void begin();
  void check_journal() const;
  void check_extent(ExtentIndex extent);
  void check_aside(const PageVersion& version);
  // These two say whether they are done.
  [[nodiscard]] bool await_mending();
  [[nodiscard]] bool check_some_log();

  const StoreParts& parts_;
  const std::uint64_t step_bytes_;
  bool begun_ = false;
  std::vector<ExtentIndex> extents_;  // Still to be read, from the back.
  std::vector<ReceiptFile> receipts_;
  bool receipts_sound_ = true;
  std::vector<PageVersion> aside_;
  std::vector<PageVersion> unsettled_;
  std::uint64_t mends_ = 0;
  std::optional<Time> mending_ends_;
  std::optional<std::uint64_t> log_end_;
  LogPoint checked_;
};

}  // namespace strake::storage
