#include "dump/plain_objects.hpp"

#include "api/objects.hpp"

namespace strake::dump {

bool PlainObjects::take(ObjectId id, Bytes bytes, bool first) {
  if (bytes.size() > api::Objects::largest_plain) return false;
  if (first) {
    if (id < last_ || part_.size() >= limits::redo_part) end_part();
    page_bytes_ = 0;
  } else if (page_of(id) != page_of(last_) || id < last_ || page_bytes_ > 2 * limits::page) {
    return false;
  }
  part_.put(id, Kind::plain, bytes);
  last_ = id;
  page_bytes_ += Page::footprint(bytes.size());
  bytes_ += Page::footprint(bytes.size());
  return true;
}

void PlainObjects::end_part() {
  const std::size_t size = part_.size();
  if (size == 0) return;
  parts_.push_back(part_.finish());
  part_.reserve(size + size / 16);
}

void PlainObjects::commit_to(backup::NewDatabase& database) {
  end_part();
  for (const Redo& part : std::exchange(parts_, {})) database.commit({&part, 1});
  bytes_ = 0;
}

}  // namespace strake::dump
