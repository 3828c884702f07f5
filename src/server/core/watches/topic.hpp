#pragma once
#include <algorithm>
#include <span>
#include <vector>

#include "base/steps.hpp"
#include "model/redo.hpp"

namespace strake::core {

// The changes to one watched page or file, kept once however many watch it, and for only as long
// as some reader has yet to take them. A reader is waiting, or else behind from some position.
// The topic keeps a waiting reader's place in its member `place`.
template <class Reader>
class Topic {
 public:
  using Position = std::uint64_t;
  struct Note {
    CommitNumber commit = 0;
    PageId page = 0;
    ObjectSet::Range serials;
    Buffer author;
    std::uint32_t readers = 0;  // That are behind from here.
    bool blind = false;         // Nobody knows what else it erased.
  };

  [[nodiscard]] bool unread() const { return waiting_.empty() && notes_.empty(); }
  void wait(Reader* reader) {
    reader->place = waiting_.size();
    waiting_.push_back(reader);
  }
  void stop_waiting(const Reader* reader) {
    ++steps_taken;
    waiting_.back()->place = reader->place;
    waiting_[reader->place] = waiting_.back();
    waiting_.pop_back();
  }

  // Calls `fall_behind(Reader&, Position)` for each reader that was waiting.
  template <class FallBehind>
  void append(const PageRedo& redo, CommitNumber commit, const Buffer& author,
              FallBehind fall_behind) {
    const Position position = first_ + notes_.size();
    for (const ObjectSet::Range range : redo.objects.ranges()) {
      notes_.push_back({.commit = commit,
                        .page = redo.page,
                        .serials = range,
                        .author = author,
                        .blind = redo.blind});
    }
    if (position == first_ + notes_.size()) return;
    notes_[position - first_].readers = static_cast<std::uint32_t>(waiting_.size());
    for (Reader* reader : waiting_) fall_behind(*reader, position);
    waiting_.clear();
  }

  [[nodiscard]] std::span<const Note> since(Position position) const {
    return std::span(notes_).subspan(position - first_);
  }

  // A reader is no longer behind from `position`.
  void release(Position position) {
    --notes_[position - first_].readers;
    while (spent_ < notes_.size() && notes_[spent_].readers == 0) ++spent_;
    if (2 * spent_ < notes_.size()) return;
    steps_taken += notes_.size();
    notes_.erase(notes_.begin(), notes_.begin() + static_cast<std::ptrdiff_t>(spent_));
    first_ += std::exchange(spent_, 0);
    if (notes_.empty()) notes_ = std::vector<Note>();
  }

 private:
  std::vector<Note> notes_;
  Position first_ = 0;
  std::size_t spent_ = 0;  // Notes at the front that nobody needs. They go once they are half.
  std::vector<Reader*> waiting_;
};

}  // namespace strake::core
