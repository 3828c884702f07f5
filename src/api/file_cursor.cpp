#include "api/file_cursor.hpp"

#include "api/chunks.hpp"

namespace strake::api {

const Entry* FileCursor::next() {
  for (;;) {
    while (index_ == step_.page.count()) {
      auto step = pages_.next();
      if (!step) return nullptr;
      step_ = std::move(*step);
      index_ = 0;
    }
    const Object object = step_.page[index_++];
    entry_ = {object_id(step_.id, object.serial), object.bytes};
    if (object.kind == Kind::plain) return &entry_;
    if (object.kind == Kind::stub && resolve_stub()) return &entry_;
  }
}

bool FileCursor::resolve_stub() {
  // An update may have changed the object, and so its chunks, since the page was read.
  const auto object = updating_ ? work_->find(entry_.id) : step_.page[index_ - 1];
  if (!object) return false;
  large_ = {};
  large_ = object->kind == Kind::stub ? Chunks(*work_, object->bytes).read_all()
                                      : Buffer::copy(object->bytes);
  entry_.bytes = large_.bytes();
  return true;
}

}  // namespace strake::api
