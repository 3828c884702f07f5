#include "api/file_cursor.hpp"

#include "api/chunks.hpp"

namespace strake::api {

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
    std::optional object = step_.page[index_++];
    entry_ = {object_id(step_.id, object->serial), object->bytes};
    const bool changed = began_.has_changed(entry_.id);
    if (!changed && object->kind == Kind::plain) return &entry_;
    if (changed) object = work_->find(entry_.id);
    if (!object || object->kind == Kind::internal) continue;
    copy_ = {};
    copy_ = object->kind == Kind::stub ? Chunks(*work_, object->bytes).read_all()
                                       : Buffer::copy(object->bytes);
    entry_.bytes = copy_.bytes();
    return &entry_;
  }
}

}  // namespace strake::api
