#pragma once
#include "api/attempt.hpp"

namespace strake::api {

// A scan's cursor, which belongs to the attempt so that it never outlives the transaction. A step
// that throws an Error must leave the cursor where it was.
template <class T, class Cursor>
class Stream final : public Scan<T>::Source {
 public:
  Stream(std::shared_ptr<Attempt> attempt, std::shared_ptr<Cursor> cursor)
      : attempt_(std::move(attempt)), cursor_(cursor.get()) {
    auto& cursors = attempt_->open().cursors;
    place_ = cursors.insert(cursors.end(), std::move(cursor));
  }
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() override {
    if (attempt_->is_open()) attempt_->open().cursors.erase(place_);
  }

  const T* next() override {
    attempt_->repeat_failure();
    if (lost_place_) throw Misuse("this scan lost its place when memory ran out: begin another");
    try {
      return cursor_->next();
    } catch (const std::bad_alloc&) {
      lost_place_ = true;
      throw;
    }
  }

 private:
  std::shared_ptr<Attempt> attempt_;
  Cursor* cursor_;
  std::list<std::shared_ptr<void>>::iterator place_;
  bool lost_place_ = false;
};

}  // namespace strake::api
