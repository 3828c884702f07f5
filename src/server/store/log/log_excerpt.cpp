#include "store/log/log_excerpt.hpp"

#include "store/disk/frame.hpp"

namespace strake::storage {

GroupBytes GroupBytes::of(const Group& group) {
  return {group.bytes.part(0, group_header + GroupBytes{group.bytes}.header().size)};
}

GroupHeader GroupBytes::header() const {
  Decoder decoder(bytes.bytes());
  std::ignore = decoder.take(frame_header);
  return decoder.get<GroupHeader>();
}

Group GroupBytes::decoded() const {
  const GroupHeader front = header();
  const Buffer body = bytes.part(group_header, bytes.size() - group_header);
  return {front.begin, {}, decode<std::vector<LogRecord>>(Decoder(body, 0)), front.time, bytes};
}

}  // namespace strake::storage
