#include "api/file_cursor.hpp"

#include "api/chunks.hpp"

namespace strake::api {

FileCursor::FileCursor(client::Work& work, FileId file, ObjectId after)
    : work_(&work), after_(after), began_(work.baseline()), pages_(work, file, page_of(after)) {
  pages_.preview([this](PageId id, const Page& page) { chunks_.expect(id, page, after_); });
}

const Entry* FileCursor::next() {
  for (;;) {
    while (index_ == step_.page.count()) {
      auto step = began_.as_it_was([this] { return pages_.next(); });
      if (!step) {
        began_.stop();
        return nullptr;
      }
      step_ = std::move(*step);
      index_ = 0;
    }
    const bool visits = load(step_.page[index_]);
    ++index_;
    if (visits) return &entry_;
  }
}

bool FileCursor::load(const Object& listed) {
  std::optional object = listed;
  entry_ = {object_id(step_.id, listed.serial), listed.bytes};
  if (entry_.id <= after_) return false;
  const bool changed = began_.has_changed(entry_.id);
  if (changed || object->kind != Kind::plain) {
    if (changed) object = work_->find(entry_.id);
    if (!object || object->kind == Kind::internal) return false;
    copy_ = {};
    copy_ = object->kind == Kind::stub ? read_large(*object) : Buffer::copy(object->bytes);
    entry_.bytes = copy_.bytes();
  }
  work_->note_read(entry_.id);
  return true;
}

Buffer FileCursor::read_large(const Object& stub) {
  auto streamed = chunks_.take(entry_.id, stub);
  return streamed ? std::move(*streamed) : Chunks(*work_, stub.bytes).read_all();
}

}  // namespace strake::api
