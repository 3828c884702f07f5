#pragma once
#include <exception>
#include <vector>

#include "dump/lines.hpp"

namespace strake::dump {

// Lines that are gathered on one thread, parsed on another and then taken in order.
class LineBatch {
 public:
  explicit LineBatch(std::size_t likely_bytes = 0) { text_.reserve(likely_bytes); }

  void add(std::string_view text, std::uint64_t number);
  [[nodiscard]] std::size_t bytes() const { return text_.size(); }
  // Stops at the first bad line.
  void parse();

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::uint64_t number(std::size_t index) const { return entries_[index].number; }
  // Throws what parsing it did.
  [[nodiscard]] const Line& line(std::size_t index) const;

 private:
  struct Entry {
    std::size_t begin = 0;
    std::size_t size = 0;
    std::uint64_t number = 0;
  };

  std::vector<char> text_;
  std::vector<Entry> entries_;
  std::vector<Line> lines_;  // Each points into its own text, which it has overwritten.
  std::exception_ptr error_;
};

}  // namespace strake::dump
