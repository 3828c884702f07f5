#pragma once
#include <exception>
#include <map>

#include "store/disk/read_ahead.hpp"
#include "store/log/records.hpp"
#include "store/log/segments.hpp"

namespace strake::storage {

struct Root;

// One forward scan of the log. Calls throw Corrupt, or DiskError if a block that may count is
// unreadable.
class LogReader {
 public:
  // For a log that is in use, `until` is how far it is forced.
  LogReader(const Segments& segments, const Identity& identity, LogPoint from,
            std::optional<std::uint64_t> until = {});

  // The next whole group, or nothing at the end or at a torn tail. In a log that is not in use,
  // one wrong block of the last group is rebuilt.
  [[nodiscard]] std::optional<Group> next();
  // After the last group: throws if the log may once have gone further, and otherwise returns its
  // end.
  [[nodiscard]] LogPoint finish(const Root& root);
  // Then forces what was found, and puts the rebuilt blocks in place of the wrong ones.
  void make_durable() const;
  // For the log of a cluster's member, which forces several groups at once and leaves those that it
  // has cut in place. So whatever follows its last whole group proves nothing.
  void expect_loose_end(bool loose) { loose_end_ = loose; }
  // Where the last group that was read ends.
  [[nodiscard]] LogPoint point() const { return point_; }
  // For a log whose later files may go meanwhile.
  void read_ahead_until(std::uint64_t address) { bytes_.set_end(address); }

 private:
  struct Header : GroupHeader {
    bool has_parity = true;       // Groups of format 1 have none.
    std::uint64_t end_chain = 0;  // Kept, since its block may be unreadable when it is read again.
    [[nodiscard]] std::uint64_t group_size() const;
  };

  [[nodiscard]] std::optional<Header> parse_header(Bytes block, std::uint64_t address) const;
  [[nodiscard]] std::optional<Header> next_header();
  [[nodiscard]] Bytes group_bytes(const Header& header);
  [[nodiscard]] std::optional<Header> scan_rest();
  [[nodiscard]] std::optional<Group> repair(const Header& header, bool header_lost);
  [[nodiscard]] Group take(const Header& header, Bytes bytes);
  // Unreadable blocks come as zeros. Lasts until the next call.
  [[nodiscard]] Bytes read(std::uint64_t address, std::uint64_t size);
  void require_readable(std::uint64_t from, std::uint64_t to) const;

  const Segments& segments_;
  const Identity identity_;
  const bool in_use_;
  bool loose_end_ = false;
  LogPoint point_;
  std::uint64_t last_group_;
  ReadAhead bytes_;
  Blocks retried_;
  std::map<std::uint64_t, std::exception_ptr> unreadable_;  // Both are by address.
  std::map<std::uint64_t, Buffer> repairs_;
};

// One group as another member has sent it, with records that lie in `bytes`. Throws Malformed.
[[nodiscard]] Group parse_group(Buffer bytes, const Identity& identity);

}  // namespace strake::storage
