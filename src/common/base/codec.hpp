#pragma once
#include <chrono>
#include <concepts>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/additions.hpp"
#include "base/buffer.hpp"

// Turns plain structs into bytes and back, field by field in the order of declaration.
//
//   integer, enum, time   little-endian, at its own width; a bool is one byte, 0 or 1
//   string, Buffer, list  a 32-bit count, then the elements
//   optional              a bool, then the value if it is true
//   variant               the alternative's index in one byte, then the alternative
//   class                 what its encoded() returns, read back through its parse()
//
// All that is stored has just that layout. A message can choose another, for itself and all that
// is within it, by a `static constexpr bool` member:
//
//   compact      Unsigned integers and counts are LEB128.
//   extensible   Counts are LEB128, and a later release can add to it: see additions.hpp. Each
//                struct ends with a count of its added fields. Each of those is its place among
//                them, doubled, plus 1 if it is required; then its size; then its value. An added
//                alternative has 128 added to its index, and its size follows that.
//                A variant that has a StandIn is extensible too.
//   fixed_layout It has the first layout wherever it is.
//
// Where counts are LEB128, a RangeSet is a count, and two LEB128 numbers for each range: how far it
// begins after the least number at which it could, and how far it ends after it begins.
namespace strake {

// Bytes from outside that are not in the format they claim.
class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || requires { typename T::period; };
template <class T>
concept List = requires(T list) { list.resize(0); };
template <class T>
concept SelfChecking = requires(const T value) { T::parse(value.encoded()); };
// Ascending ranges of 32-bit numbers, with gaps between them.
template <class T>
concept RangeSet = requires(T set, typename T::Range range) {
  set.ranges();
  set.add(range);
};
template <class T>
concept Compact = T::compact;
template <class T>
concept Extensible = has_stand_in<T> || T::extensible;
template <class T>
concept FixedLayout = T::fixed_layout;

struct CodecLayout {
  static constexpr std::uint8_t added_alternative = 0x80;

  bool short_numbers = false;
  bool short_counts = false;
  bool additions = false;

  // That of a T which lies within something of this layout.
  template <class T>
  [[nodiscard]] constexpr CodecLayout of() const {
    if (FixedLayout<T>) return {};
    return {short_numbers || Compact<T>, short_counts || Compact<T> || Extensible<T>,
            (additions || Extensible<T>) && !SelfChecking<T>};
  }
  bool operator==(const CodecLayout&) const = default;
};

// Where an encoding goes. Each output is a small value whose add() gives the output that follows.
// So it stays in registers, where a member would be read again after each byte that is written.
namespace output {

struct Counter {
  std::size_t size = 0;
  [[nodiscard]] Counter add(Bytes piece) const { return {size + piece.size()}; }
};

// Once a piece has not fitted, it writes no more, and `next` is null.
struct Memory {
  std::byte* next = nullptr;
  std::size_t room = 0;
  [[nodiscard, gnu::always_inline]] Memory add(Bytes piece) const {
    if (piece.size() > room) [[unlikely]] {
      return {};
    }
    return {copy_bytes(piece, next), room - piece.size()};
  }
};

template <class Sink>
struct Calls {
  const Sink* sink = nullptr;
  [[nodiscard]] Calls add(Bytes piece) const {
    (*sink)(piece);
    return *this;
  }
};

}  // namespace output

template <class Output, CodecLayout layout = CodecLayout{}>
class Encoder {
 public:
  template <class T>
  [[nodiscard, gnu::always_inline]] static Output put(Output out, const T& value) {
    if constexpr (constexpr CodecLayout inner = layout.of<T>(); inner != layout) {
      return Encoder<Output, inner>::put(out, value);
    } else if constexpr (layout.short_numbers && std::unsigned_integral<T> && sizeof(T) > 1) {
      return put_leb128(out, value);
    } else if constexpr (Scalar<T>) {
      return out.add(std::as_bytes(std::span(&value, 1)));
    } else {
      return write(out, value);
    }
  }

 private:
  template <class T>
  static Output write(Output out, const T& value) {
    if constexpr (RangeSet<T> && layout.short_counts) {
      out = put_count(out, value.ranges().size());
      for (std::uint32_t least = 0; const auto [first, last] : value.ranges()) {
        out = put_leb128(put_leb128(out, first - least), last - first);
        least = last + 2;
      }
    } else if constexpr (SelfChecking<T>) {
      out = put(out, value.encoded());
    } else if constexpr (List<T>) {
      out = put_count(out, value.size());
      for (const auto& element : value) out = put(out, element);
    } else {
      std::apply([&](const auto&... fields) { ((out = put_field(out, fields)), ...); },
                 boost::pfr::structure_tie(value));
      if constexpr (layout.additions) out = put_added_fields(out, value);
    }
    return out;
  }

  static Output write(Output out, const Buffer& buffer) { return put_bytes(out, buffer.bytes()); }

  static Output write(Output out, const std::string& text) {
    return put_bytes(out, std::as_bytes(std::span(text)));
  }

  template <class T>
  static Output write(Output out, const std::optional<T>& value) {
    out = put(out, value.has_value());
    return value ? put(out, *value) : out;
  }

  template <class... T>
  static Output write(Output out, const std::variant<T...>& value) {
    static_assert(sizeof...(T) <= CodecLayout::added_alternative);
    const auto index = static_cast<std::uint8_t>(value.index());
    return std::visit(
        [out, index]<class Alternative>(const Alternative& alternative) {
          if constexpr (AddedAlternative<Alternative>) {
            static_assert(layout.additions, "only an extensible message can gain an alternative");
            const auto marked = static_cast<std::uint8_t>(index | CodecLayout::added_alternative);
            return put_with_size(put(out, marked), alternative);
          } else {
            return put(put(out, index), alternative);
          }
        },
        value);
  }

  // Added fields come after all the others.
  template <class Field>
  [[gnu::always_inline]] static Output put_field(Output out, const Field& field) {
    if constexpr (is_added_field<Field>) {
      static_assert(layout.additions, "only an extensible message can have an added field");
      return out;
    } else {
      return put(out, field);
    }
  }

  template <class T>
  static Output put_added_fields(Output out, const T& value) {
    std::size_t count = 0;
    boost::pfr::for_each_field(value, [&]<class Field>([[maybe_unused]] const Field& field) {
      if constexpr (is_added_field<Field>) count += field.value.has_value() ? 1 : 0;
    });
    out = put_count(out, count);
    std::size_t place = 0;
    boost::pfr::for_each_field(value, [&]<class Field>([[maybe_unused]] const Field& field) {
      if constexpr (is_added_field<Field>) {
        const std::size_t tag = (2 * place++) + (Field::required ? 1 : 0);
        if (field.value) out = put_with_size(put_count(out, tag), *field.value);
      }
    });
    return out;
  }

  template <class T>
  static Output put_with_size(Output out, const T& value) {
    return put(put_count(out, Encoder<output::Counter, layout>::put({}, value).size), value);
  }

  static Output put_bytes(Output out, Bytes bytes) {
    return put_count(out, bytes.size()).add(bytes);
  }

  static Output put_count(Output out, std::size_t count) {
    const auto narrow = static_cast<std::uint32_t>(count);
    return layout.short_counts ? put_leb128(out, narrow) : put(out, narrow);
  }

  static Output put_leb128(Output out, std::uint64_t rest) {
    for (; rest >= 0x80; rest >>= 7) out = put(out, static_cast<std::uint8_t>(rest | 0x80));
    return put(out, static_cast<std::uint8_t>(rest));
  }
};

// Reads values from untrusted bytes, allocating in proportion to what it has read.
class Decoder {
 public:
  explicit Decoder(Bytes bytes) : rest_(bytes) {}
  // A Buffer of at least `least_shared` bytes then keeps all of `source` alive instead of being
  // copied, and so may be unaligned.
  Decoder(const Buffer& source, std::size_t least_shared)
      : rest_(source.bytes()), source_(&source), least_shared_(least_shared) {}
  // A Buffer that is a field by itself then points into `bytes`, which must outlive it.
  [[nodiscard]] static Decoder borrowing(Bytes bytes) {
    Decoder decoder(bytes);
    decoder.borrows_ = true;
    return decoder;
  }
  [[nodiscard]] bool done() const { return rest_.empty(); }
  // Whether it has met an addition of a later release.
  [[nodiscard]] bool skipped() const { return skipped_; }

  template <class T>
  [[nodiscard]] T get() {
    T value = make<CodecLayout{}, T>();
    if (!understood_) refuse("it has an addition that only a later release can read");
    return value;
  }

  [[nodiscard, gnu::always_inline]] Bytes take(std::size_t size) {
    if (size > rest_.size()) refuse("it ends too soon");
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  void require_done() const {
    if (!done()) refuse("it has bytes left over");
  }

 private:
  // It is out of line, so that the usual path is short enough to be inlined.
  [[noreturn, gnu::cold, gnu::noinline]] static void refuse(const char* why) {
    throw Malformed(why);
  }

  template <CodecLayout outer, class T>
  [[nodiscard]] T make() {
    T value{};
    fill<outer>(value);
    return value;
  }

  template <CodecLayout outer, class T>
  void fill(T& value) {
    read<outer.of<T>()>(value);
  }

  template <CodecLayout layout, class T>
  void read(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      const std::uint8_t byte = get_byte();
      if (byte > 1) refuse("a flag is neither 0 nor 1");
      value = byte == 1;
    } else if constexpr (layout.short_numbers && std::unsigned_integral<T> && sizeof(T) > 1) {
      value = get_leb128<T>();
    } else if constexpr (Scalar<T>) {
      value = load<T>(take(sizeof value).data());
    } else if constexpr (RangeSet<T> && layout.short_counts) {
      read_ranges(value);
    } else if constexpr (SelfChecking<T>) {
      const bool borrows = std::exchange(borrows_, false);
      value = T::parse(make<layout, std::remove_cvref_t<decltype(value.encoded())>>());
      borrows_ = borrows;
    } else if constexpr (List<T>) {
      const std::uint32_t count = get_count<layout>();
      value.clear();  // Its field may have a default.
      if (count > 0) read_elements<layout>(value, count);
    } else {
      boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
        if constexpr (!is_added_field<Field>) this->fill<layout>(field);
      });
      if constexpr (layout.additions) {
        if (const std::uint32_t count = get_count<layout>(); count > 0) [[unlikely]] {
          read_added_fields<layout>(value, count);
        }
      }
    }
  }

  template <RangeSet T>
  void read_ranges(T& set) {
    set.clear();
    auto count = get_leb128<std::uint32_t>();
    set.reserve(std::min<std::size_t>(count, rest_.size() / 2));
    for (std::uint64_t least = 0; count > 0; --count) {
      const std::uint64_t first = least + get_leb128<std::uint32_t>();
      const std::uint64_t last = first + get_leb128<std::uint32_t>();
      if (last > std::numeric_limits<std::uint32_t>::max()) refuse("a range ends too late");
      set.add(
          typename T::Range{static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last)});
      least = last + 2;
    }
  }

  template <CodecLayout layout, class T>
  void read_elements(T& list, std::uint32_t count) {
    list.reserve(std::min<std::size_t>({count, rest_.size(), 256}));
    for (std::uint32_t i = 0; i < count; ++i) {
      if constexpr (requires { list.emplace_back(); }) {
        list.emplace_back();
      } else {
        list.push_back({});
      }
      fill<layout>(list.back());
    }
  }

  template <CodecLayout layout>
  void read(std::string& text) {
    const Bytes bytes = take(get_count<layout>());
    text.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }

  template <CodecLayout layout>
  void read(Buffer& buffer) {
    const Bytes bytes = take(get_count<layout>());
    if (bytes.empty()) return;
    if (borrows_) {
      buffer = Buffer::borrow(bytes);
    } else if (source_ != nullptr && bytes.size() >= least_shared_) {
      buffer = source_->part(bytes.data() - source_->data(), bytes.size());
    } else {
      buffer = Buffer::copy(bytes);
    }
  }

  template <CodecLayout layout, class T>
  void read(std::optional<T>& value) {
    value.reset();
    if (make<layout, bool>()) fill<layout>(value.emplace());
  }

  template <CodecLayout layout, class... T>
  void read(std::variant<T...>& value) {
    using Variant = std::variant<T...>;
    const std::uint8_t byte = get_byte();
    const bool added = layout.additions && byte >= CodecLayout::added_alternative;
    const std::size_t index = added ? byte - CodecLayout::added_alternative : byte;
    if (index >= sizeof...(T)) {
      if (!added) refuse("it is of an unknown type");
      if constexpr (has_stand_in<Variant>) value.template emplace<stand_in_index<Variant>>();
      return skip(/*required=*/!has_stand_in<Variant>);
    }
    boost::mp11::mp_with_index<sizeof...(T)>(index, [&](auto known) {
      constexpr bool known_as_added = AddedAlternative<std::variant_alternative_t<known, Variant>>;
      static_assert(known <= stand_in_index<Variant> || known_as_added,
                    "what follows a stand-in must be marked as added");
      if (added != known_as_added) refuse("it is of an unknown type");
      this->read_alternative<layout, known>(value);
    });
  }

  template <CodecLayout layout, std::size_t index, class Variant>
  void read_alternative(Variant& value) {
    auto& alternative = value.template emplace<index>();
    const bool understood_before = std::exchange(understood_, true);
    if constexpr (AddedAlternative<std::variant_alternative_t<index, Variant>>) {
      fill_with_size<layout>(alternative);
    } else {
      fill<layout>(alternative);
    }
    if constexpr (has_stand_in<Variant>) {
      using Unknown = std::variant_alternative_t<stand_in_index<Variant>, Variant>;
      if constexpr (requires { Unknown::in_place_of(alternative); }) {
        if (!std::exchange(understood_, true)) value = Unknown::in_place_of(alternative);
      }
    }
    understood_ = understood_ && understood_before;
  }

  template <CodecLayout layout, class T>
  void read_added_fields(T& value, std::uint32_t count) {
    for (std::uint32_t least = 0; count > 0; --count) {
      const std::uint32_t tag = get_count<layout>();
      const std::uint32_t wanted = tag / 2;
      const bool required = tag % 2 == 1;
      if (wanted < std::exchange(least, wanted + 1)) refuse("its fields are out of order");
      std::uint32_t known = 0;
      boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
        if constexpr (is_added_field<Field>) {
          if (known++ != wanted) return;
          if (required != Field::required) refuse("a field is of the wrong kind");
          this->fill_with_size<layout>(field.value.emplace());
        }
      });
      if (wanted >= known) skip(required);
    }
  }

  template <CodecLayout layout, class T>
  void fill_with_size(T& value) {
    const Bytes part = take(get_count<layout>());
    const Bytes after = std::exchange(rest_, part);
    fill<layout>(value);
    require_done();
    rest_ = after;
  }

  void skip(bool required) {
    std::ignore = take(get_leb128<std::uint32_t>());
    skipped_ = true;
    understood_ = understood_ && !required;
  }

  [[nodiscard, gnu::always_inline]] std::uint8_t get_byte() {
    return load<std::uint8_t>(take(1).data());
  }

  template <CodecLayout layout>
  [[nodiscard, gnu::always_inline]] std::uint32_t get_count() {
    if (!layout.short_counts) return load<std::uint32_t>(take(sizeof(std::uint32_t)).data());
    return get_leb128<std::uint32_t>();
  }

  template <class T>
  [[nodiscard, gnu::always_inline]] T get_leb128() {
    const bool is_one_byte = !rest_.empty() && rest_.front() < std::byte{0x80};
    return is_one_byte ? get_byte() : get_long_leb128<T>();
  }

  template <class T>
  [[nodiscard]] T get_long_leb128() {
    T value = 0;
    Bytes rest = rest_;  // The compiler cannot keep a member in a register while it reads bytes.
    for (int shift = 0; shift < std::numeric_limits<T>::digits; shift += 7) {
      if (rest.empty()) refuse("it ends too soon");
      const auto byte = load<std::uint8_t>(rest.data());
      rest = rest.subspan(1);
      const T bits = byte & 0x7fU;
      if (bits > std::numeric_limits<T>::max() >> shift) break;
      value |= bits << shift;
      if (byte >= 0x80) continue;
      if (byte == 0 && shift > 0) refuse("a number is padded with zeros");
      rest_ = rest;
      return value;
    }
    refuse("a number is too large");
  }

  Bytes rest_;
  const Buffer* source_ = nullptr;
  std::size_t least_shared_ = 0;
  bool borrows_ = false;
  bool skipped_ = false;
  bool understood_ = true;  // All that was skipped could be, or has a stand-in.
};

template <class T>
[[nodiscard]] std::size_t encoded_size(const T& value) {
  return Encoder<output::Counter>::put({}, value).size;
}

// Writes the encoding at the start of `room`, and gives its size. Nothing if it does not fit.
template <class T>
[[nodiscard]] std::optional<std::size_t> encode_within(std::span<std::byte> room, const T& value) {
  const output::Memory rest = Encoder<output::Memory>::put({room.data(), room.size()}, value);
  return rest.next != nullptr ? std::optional(room.size() - rest.room) : std::nullopt;
}

// Writes encoded_size(value) bytes at `to`.
template <class T>
void encode_into(std::byte* to, const T& value) {
  std::ignore = Encoder<output::Memory>::put({to, std::numeric_limits<std::size_t>::max()}, value);
}

// Hands the encoding, piece by piece, to `sink(Bytes)`.
template <class Sink, class T>
void encode_to(const Sink& sink, const T& value) {
  std::ignore = Encoder<output::Calls<Sink>>::put({&sink}, value);
}

template <class T>
[[nodiscard]] Buffer encode(const T& value) {
  return Buffer::build(encoded_size(value), [&](std::byte* to) { encode_into(to, value); });
}

// Throws Malformed unless the bytes are exactly one T.
template <class T>
[[nodiscard]] T decode(Decoder decoder) {
  T value = decoder.get<T>();
  decoder.require_done();
  return value;
}

template <class T>
[[nodiscard]] T decode(Bytes bytes) {
  return decode<T>(Decoder(bytes));
}

}  // namespace strake
