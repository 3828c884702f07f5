#pragma once
#include "store/log/group.hpp"
#include "store/log/segments.hpp"
#include "store/read_ahead.hpp"

namespace strake::storage {

// One forward scan of the log.
class LogReader {
 public:
  // For a log that is in use, `until` is how far it is forced.
  LogReader(const Segments& segments, const Identity& identity, LogPoint from,
            std::optional<std::uint64_t> until = {});

  // The next group that is whole or can be mended, or nothing at the end or at a torn tail. Throws
  // Corrupt.
  [[nodiscard]] std::optional<Group> next();
  // After the last group: throws Corrupt if anything shows that the log once went further, which
  // `known_end` may do, and otherwise forces what was found. Groups before `loose_end` show
  // nothing, as they may have been written or erased in any order.
  void finish(std::uint64_t known_end, std::uint64_t loose_end);

 private:
  [[nodiscard]] std::optional<FoundHeader> header_at(std::uint64_t address, HeaderCopy copy);
  [[nodiscard]] std::optional<Group> read_group(HeaderCopy copy);

  const Segments& segments_;
  const Identity identity_;
  LogPoint point_;
  std::uint64_t last_group_;
  ReadAhead bytes_;
};

}  // namespace strake::storage
