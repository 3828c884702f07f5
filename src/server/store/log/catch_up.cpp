#include "store/log/catch_up.hpp"

#include "store/log/reader.hpp"

namespace strake::storage {

std::optional<std::vector<Buffer>> read_groups(const Segments& segments, const Identity& identity,
                                               const Pipeline& pipeline, LogPoint from,
                                               std::uint64_t most_bytes) {
  if (from == pipeline.progress().appended) return std::vector<Buffer>();
  const std::uint64_t enough = from.address + most_bytes;
  std::vector<Buffer> groups;
  // A group that is not in the pipeline has left it, so it is durable, and on the disk.
  for (LogPoint next = from; groups.empty() || next.address < enough;) {
    auto group = pipeline.group_at(next);
    if (!group) break;
    next = {next.address + group->size(), load<std::uint64_t>(group->data())};
    groups.push_back(std::move(*group));
  }
  if (!groups.empty()) return groups;

  const std::uint64_t durable = pipeline.durable();
  if (from.address >= durable || from.address % block_size != 0) return std::nullopt;
  try {
    LogReader reader(segments, identity, from, durable);
    while (auto group = reader.next()) {
      groups.push_back(std::move(group->bytes));
      if (group->end.address >= std::min(enough, durable)) break;
    }
  } catch (const Corrupt&) {
    // Its files may have been reused meanwhile. The next call begins here, and reports that.
    if (groups.empty()) return std::nullopt;
  }
  return groups.empty() ? std::nullopt : std::optional(std::move(groups));
}

}  // namespace strake::storage
