#pragma once
#include <strake/text.hpp>

#include "archive/format.hpp"
#include "model/limits.hpp"

namespace strake::test {

// A group that begins at this block of the log.
inline storage::GroupBytes group_of(const std::vector<storage::LogRecord>& records,
                                    std::uint64_t block, std::uint64_t epoch = 0) {
  const storage::GroupHeader header{
      .epoch = epoch, .begin = {block * block_size}, .size = encoded_size(records)};
  std::vector<std::byte> bytes(storage::group_header + header.size);
  encode_into(bytes.data() + storage::frame_header, header);
  encode_into(bytes.data() + storage::group_header, records);
  return {Buffer::copy(bytes)};
}

// One group, with the commit that follows `after`. That writes `size` bytes.
inline LogExcerpt excerpt_after(CommitNumber after, std::size_t size = 0, std::uint64_t epoch = 0) {
  RedoBuilder redo;
  for (PageId page = 1; size > 0; ++page) {
    const std::string some(std::min(size, limits::stored_object), 'x');
    redo.put(object_id(page, 0), Kind::plain, bytes_of(some));
    size -= some.size();
  }
  const storage::CommitRecord commit{{}, after + 1, redo.finish()};
  return {after, {{group_of({commit}, after, epoch), after + 1}}};
}

}  // namespace strake::test
