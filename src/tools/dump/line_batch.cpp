#include "dump/line_batch.hpp"

#include <strake/text.hpp>

#include "base/codec.hpp"

namespace strake::dump {
namespace {

// Copies what a field points to. No line has two such fields, and none is longer than its JSON.
void move_to(char* /*place*/, const auto& /*number*/) {}
void move_to(char* place, std::string_view& text) { text = {place, text.copy(place, text.size())}; }
void move_to(char* place, Bytes& bytes) {
  std::string_view text = text_of(bytes);
  move_to(place, text);
  bytes = bytes_of(text);
}

}  // namespace

void LineBatch::add(std::string_view text, std::uint64_t number) {
  entries_.push_back({text_.size(), text.size(), number});
  text_.insert(text_.end(), text.begin(), text.end());
}

void LineBatch::parse() {
  lines_.reserve(entries_.size());
  try {
    for (LineParser parser; const Entry& entry : entries_) {
      char* const place = &text_[entry.begin];
      const auto keep = [place](auto& known) {
        boost::pfr::for_each_field(known, [place](auto& field) { move_to(place, field); });
      };
      std::visit(keep, lines_.emplace_back(parser.parse({place, entry.size})));
    }
  } catch (const Malformed&) {
    error_ = std::current_exception();
  }
}

const Line& LineBatch::line(std::size_t index) const {
  if (index == lines_.size()) std::rethrow_exception(error_);
  return lines_[index];
}

}  // namespace strake::dump
