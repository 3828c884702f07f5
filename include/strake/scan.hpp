#pragma once
#include <iterator>
#include <memory>
#include <utility>

#include <strake/errors.hpp>

namespace strake {

// An object of a file.
struct Entry {
  ObjectId id{};
  Bytes bytes;
};

// A range that streams entries in bounded memory, for one pass. An entry, and whatever it points
// to, lasts until the next step.
//
// Its transaction may change what it scans. It visits what existed when it began and still does
// when it is reached, as it is then.
//
// A scan belongs to its transaction's thread, and each step can throw what a read can. A step
// that throws has not moved: the next gives the same entry, or fails too. A step after the
// transaction has ended throws Misuse.
template <class T>
class Scan {
 public:
  // Where the library gets the entries from.
  class Source {
   public:
    virtual ~Source() = default;
    virtual const T* next() = 0;
  };

  class Iterator {
   public:
    using iterator_category = std::input_iterator_tag;
    using value_type = T;
    using difference_type = std::ptrdiff_t;
    using pointer = const T*;
    using reference = const T&;

    Iterator() = default;
    const T& operator*() const { return *entry_; }
    const T* operator->() const { return entry_; }
    Iterator& operator++() {
      entry_ = source_->next();
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(const Iterator& other) const { return entry_ == other.entry_; }

   private:
    friend Scan;
    explicit Iterator(Source& source) : source_(&source), entry_(source.next()) {}

    Source* source_ = nullptr;
    const T* entry_ = nullptr;
  };

  explicit Scan(std::unique_ptr<Source> source) : source_(std::move(source)) {}

  // Takes a step. Null at the end.
  [[nodiscard]] const T* next() { return source().next(); }
  // Takes a step too.
  [[nodiscard]] Iterator begin() { return Iterator(source()); }
  [[nodiscard]] Iterator end() { return {}; }

 private:
  Source& source() {
    if (!source_) throw Misuse("this scan has been moved from: use the one it was moved to");
    return *source_;
  }

  std::unique_ptr<Source> source_;
};

}  // namespace strake
