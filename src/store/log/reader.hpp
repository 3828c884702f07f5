#pragma once
#include "store/log/records.hpp"
#include "store/log/segments.hpp"
#include "store/read_ahead.hpp"

namespace strake::storage {

// One forward scan of the log.
class LogReader {
 public:
  // For a log that is in use, `until` is how far it is forced.
  LogReader(const Segments& segments, const Identity& identity, LogPoint from,
            std::optional<std::uint64_t> until = {});

  // The next whole group, or nothing at the end or at a torn tail. Throws Corrupt.
  [[nodiscard]] std::optional<Group> next();
  // After the last group: throws Corrupt if anything shows that the log once went further, which
  // `known_end` may do, and otherwise forces what was found and returns its end.
  [[nodiscard]] LogPoint finish(std::uint64_t known_end);

 private:
  [[nodiscard]] std::optional<GroupHeader> header_at(std::uint64_t address);

  const Segments& segments_;
  const Identity identity_;
  LogPoint point_;
  std::uint64_t last_group_;
  ReadAhead bytes_;
};

}  // namespace strake::storage
