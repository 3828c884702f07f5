#include "api/file_cursor.hpp"

#include "api/chunks.hpp"

namespace strake::api {

FileCursor::FileCursor(client::Work& work, FileId file, ObjectId after, bool updating)
    : work_(&work), after_(after), updating_(updating), pages_(work, file, page_of(after)) {
  pages_.preview([this](PageId id, const Page& page) { chunks_.expect(id, page, after_); });
}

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
    if (entry_.id <= after_) continue;
    if (object.kind == Kind::plain && !(updating_ && pages_.outdated(step_.id))) return &entry_;
    if (object.kind != Kind::internal && look_closer()) return &entry_;
  }
}

bool FileCursor::look_closer() {
  // An update may have changed the object, and so its chunks, since the scan began.
  const auto object = updating_ ? work_->find(entry_.id) : step_.page[index_ - 1];
  if (!object) return false;
  large_ = {};
  large_ = object->kind == Kind::stub ? read_large(*object) : Buffer::copy(object->bytes);
  entry_.bytes = large_.bytes();
  return true;
}

Buffer FileCursor::read_large(const Object& stub) {
  auto streamed = chunks_.take(entry_.id, stub);
  return streamed ? std::move(*streamed) : Chunks(*work_, stub.bytes).read_all();
}

}  // namespace strake::api
