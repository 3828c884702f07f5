#include "coherence/change_queue.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#include "base/probe.hpp"

namespace strake::coherence {
namespace {

struct Heading {
  static constexpr std::uint32_t whole = std::numeric_limits<std::uint32_t>::max();

  PageId first = 0;
  std::uint32_t ranges = whole;
};

}  // namespace

// One change: its commit and its heading. Then a word for the whole pages, or else one for where
// its redo is and one for each range.
class ChangeQueue::Record {
 public:
  static constexpr std::size_t redo_words = sizeof(RedoPlace) / sizeof(Word);

  Record(std::span<const Word> words, std::size_t at)
      : commit_(words[at]),
        heading_(std::bit_cast<Heading>(words[at + 1])),
        rest_(words.subspan(at + 2, is_whole() ? 1 : redo_words + heading_.ranges)) {}

  [[nodiscard]] CommitNumber commit() const { return commit_; }
  [[nodiscard]] std::size_t words() const { return 2 + rest_.size(); }
  [[nodiscard]] RedoPlace redo() const {
    return is_whole() ? RedoPlace() : std::bit_cast<RedoPlace>(rest_[0]);
  }

  void add_objects_to(ObjectSet& objects) const {
    if (is_whole()) return objects.add(ObjectSet::all());
    for (const Word word : rest_.subspan(redo_words))
      objects.add(std::bit_cast<ObjectSet::Range>(word));
  }

  template <class Each>
  void for_each_page(Each each) const {
    for (Word pages = is_whole() ? rest_[0] : 1; pages != 0; pages &= pages - 1) {
      each(heading_.first + std::countr_zero(pages));
    }
  }

 private:
  [[nodiscard]] bool is_whole() const { return heading_.ranges == Heading::whole; }

  CommitNumber commit_;
  Heading heading_;
  std::span<const Word> rest_;
};

void ChangeQueue::add(PageId page, CommitNumber commit, const ObjectSet& objects,
                      RedoPlace logged) {
  const ObjectSet::Ranges& ranges = objects.ranges();
  auto word = extend(2 + Record::redo_words + ranges.size()).begin();
  *word++ = commit;
  *word++ = std::bit_cast<Word>(Heading{page, static_cast<std::uint32_t>(ranges.size())});
  *word++ = std::bit_cast<Word>(logged);
  for (const ObjectSet::Range range : ranges) *word++ = std::bit_cast<Word>(range);
}

void ChangeQueue::add_whole(PageId first, std::uint64_t pages, CommitNumber commit) {
  std::ranges::copy(std::array{commit, std::bit_cast<Word>(Heading{first}), pages},
                    extend(3).begin());
}

std::span<ChangeQueue::Word> ChangeQueue::extend(std::size_t words) {
  words_.resize(words_.size() + words);
  ++size_;
  note_end();
  return std::span(words_).last(words);
}

void ChangeQueue::note_end() {
  end_.store(hint_of(words_.data() + words_.size()), std::memory_order_relaxed);
}

std::vector<protocol::Change> ChangeQueue::send_through(CommitNumber commit, RedoWish& wish) {
  std::vector<protocol::Change> changes;
  warm_all(std::span(words_).subspan(sent_.words));
  while (sent_.words < words_.size()) {
    const Record record(words_, sent_.words);
    if (record.commit() > commit) break;
    if (changes.empty()) changes.reserve(size_ - sent_.changes);
    record.for_each_page([&](PageId page) {
      protocol::Change& change = changes.emplace_back();
      change.page = page;
      change.commit = record.commit();
      record.add_objects_to(change.objects);
      if (const Bytes redo = wish.take(change, record.redo()); !redo.empty()) {
        strake::warm(redo, 256);
        change.redo = Buffer::borrow(redo);
      }
    });
    sent_ = {sent_.words + record.words(), sent_.changes + 1,
             std::max(sent_.newest, record.commit())};
  }
  return changes;
}

void ChangeQueue::drop_through(CommitNumber commit) {
  Sent seen = commit >= sent_.newest ? sent_ : Sent{};
  while (seen.words < sent_.words) {
    const Record record(words_, seen.words);
    if (record.commit() > commit) break;
    probe<"only some of the notices sent were seen">();
    seen.words += record.words();
    ++seen.changes;
  }
  if (seen.words == 0) return;
  words_.erase(words_.begin(), words_.begin() + static_cast<std::ptrdiff_t>(seen.words));
  sent_.words -= seen.words;
  sent_.changes -= seen.changes;
  size_ -= seen.changes;
  note_end();
}

void ChangeQueue::clear() {
  words_ = std::vector<Word>();
  size_ = 0;
  sent_ = {};
}

std::optional<ObjectId> ChangeQueue::overwritten(
    std::span<const protocol::PageObjects> reads) const {
  std::optional<ObjectId> found;
  for (std::size_t at = 0; at < words_.size() && !reads.empty() && !found;) {
    const Record record(words_, at);
    record.for_each_page([&](PageId page) {
      const auto read = std::ranges::lower_bound(reads, page, {}, &protocol::PageObjects::page);
      if (read == reads.end() || read->page != page) return;
      ObjectSet objects;
      record.add_objects_to(objects);
      if (const auto serial = objects.overlap(read->objects)) found = object_id(page, *serial);
    });
    at += record.words();
  }
  return found;
}

}  // namespace strake::coherence
