#include "model/revision.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"

namespace strake {

std::optional<RevisionRecord> RevisionRecord::read(const Object& object) try {
  if (object.kind != Kind::internal || object.serial == 0) return std::nullopt;
  return decode<RevisionRecord>(object.bytes);
} catch (const Malformed&) {
  return std::nullopt;
}

std::string RevisionName::not_found() const {
  return fmt::format("revision {:?} {}; `strake revision list` shows those that there are", name,
                     serial == 0 ? "does not exist" : "has been dropped");
}

}  // namespace strake
