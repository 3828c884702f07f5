#pragma once
#include "folder/archive.hpp"

namespace strake::test {

// One group, with the commit that follows `after`.
inline LogExcerpt excerpt_after(CommitNumber after, Redo redo = {}) {
  using namespace storage;
  const std::vector<LogRecord> records{CommitRecord{{}, after + 1, std::move(redo)}};
  const GroupHeader header{.begin = {after * block_size}, .size = encoded_size(records)};
  std::vector<std::byte> bytes(group_header + header.size);
  encode_into(bytes.data() + frame_header, header);
  encode_into(bytes.data() + group_header, records);
  return {after, {{{Buffer::copy(bytes)}, after + 1}}};
}

}  // namespace strake::test
