#pragma once
#include <chrono>
#include <concepts>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/buffer.hpp"

// Turns plain structs into bytes and back, field by field in the order of declaration.
//
//   integer, enum, time   little-endian, at its own width; a bool is one byte, 0 or 1
//   string, Buffer, list  a 32-bit count, then the elements
//   optional              a bool, then the value if it is true
//   variant               the alternative's index in one byte, then the alternative
//   class                 what its encoded() returns, read back through its parse()
//
// Within a struct that has a `compact` member, unsigned integers and counts are LEB128 instead.
// That is for messages only: nothing that is stored has one.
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
template <class T>
concept Compact = T::compact;

// Hands a value's encoding, piece by piece, to `sink(Bytes)`.
template <class Sink, bool compact = false>
class Encoder {
 public:
  explicit Encoder(Sink sink) : sink_(std::forward<Sink>(sink)) {}

  template <class T>
  void put(const T& value) {
    if constexpr (compact && std::unsigned_integral<T> && sizeof(T) > 1) {
      T rest = value;
      for (; rest >= 0x80; rest >>= 7) put(static_cast<std::uint8_t>(rest | 0x80));
      put(static_cast<std::uint8_t>(rest));
    } else if constexpr (Compact<T> && !compact) {
      Encoder<Sink&, true>(sink_).put(value);
    } else if constexpr (Scalar<T>) {
      sink_(std::as_bytes(std::span(&value, 1)));
    } else if constexpr (SelfChecking<T>) {
      put(value.encoded());
    } else if constexpr (List<T>) {
      put(static_cast<std::uint32_t>(value.size()));
      for (const auto& element : value) put(element);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

  void put(const Buffer& buffer) {
    put(static_cast<std::uint32_t>(buffer.size()));
    sink_(buffer.bytes());
  }

  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }

  template <class... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->put(alternative); }, value);
  }

 private:
  Sink sink_;
};

// Reads values from untrusted bytes, allocating in proportion to what it has read.
class Decoder {
 public:
  explicit Decoder(Bytes bytes) : rest_(bytes) {}
  // A Buffer of at least `least_shared` bytes then keeps all of `source` alive instead of being
  // copied, and so may be unaligned.
  Decoder(const Buffer& source, std::size_t least_shared)
      : rest_(source.bytes()), source_(&source), least_shared_(least_shared) {}
  [[nodiscard]] bool done() const { return rest_.empty(); }

  template <class T, bool compact = false>
  [[nodiscard]] T get() {
    T value{};
    fill<compact>(value);
    return value;
  }

  [[nodiscard]] Bytes take(std::size_t size) {
    if (size > rest_.size()) throw Malformed("it ends too soon");
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

 private:
  template <bool compact, class T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      const auto byte = get<std::uint8_t>();
      if (byte > 1) throw Malformed("a flag is neither 0 nor 1");
      value = byte == 1;
    } else if constexpr (compact && std::unsigned_integral<T> && sizeof(T) > 1) {
      value = get_leb128<T>();
    } else if constexpr (Scalar<T>) {
      value = load<T>(take(sizeof value).data());
    } else if constexpr (SelfChecking<T>) {
      value = T::parse(get<std::remove_cvref_t<decltype(value.encoded())>, compact>());
    } else if constexpr (List<T>) {
      const auto count = get<std::uint32_t, compact>();
      value.reserve(std::min<std::size_t>({count, rest_.size(), 256}));
      for (std::uint32_t i = 0; i < count; ++i) {
        value.push_back({});
        fill<compact>(value.back());
      }
    } else {
      boost::pfr::for_each_field(
          value, [this](auto& field) { this->fill<(compact || Compact<T>)>(field); });
    }
  }

  template <bool compact>
  void fill(Buffer& buffer) {
    const Bytes bytes = take(get<std::uint32_t, compact>());
    if (bytes.empty()) return;
    const bool shares = source_ != nullptr && bytes.size() >= least_shared_;
    buffer =
        shares ? source_->part(bytes.data() - source_->data(), bytes.size()) : Buffer::copy(bytes);
  }

  template <bool compact, class T>
  void fill(std::optional<T>& value) {
    if (get<bool>()) fill<compact>(value.emplace(T{}));
  }

  template <bool compact, class... T>
  void fill(std::variant<T...>& value) {
    const auto index = get<std::uint8_t>();
    if (index >= sizeof...(T)) throw Malformed("it is of an unknown type");
    boost::mp11::mp_with_index<sizeof...(T)>(
        index, [&](auto known) { this->fill<compact>(value.template emplace<known>()); });
  }

  template <class T>
  [[nodiscard]] T get_leb128() {
    T value = 0;
    for (int shift = 0; shift < std::numeric_limits<T>::digits; shift += 7) {
      const auto byte = get<std::uint8_t>();
      const T bits = byte & 0x7fU;
      if (bits > std::numeric_limits<T>::max() >> shift) break;
      value |= bits << shift;
      if (byte == 0 && shift > 0) throw Malformed("a number is padded with zeros");
      if (byte < 0x80) return value;
    }
    throw Malformed("a number is too large");
  }

  Bytes rest_;
  const Buffer* source_ = nullptr;
  std::size_t least_shared_ = 0;
};

template <class T>
[[nodiscard]] std::size_t encoded_size(const T& value) {
  std::size_t size = 0;
  Encoder([&](Bytes piece) { size += piece.size(); }).put(value);
  return size;
}

// Writes encoded_size(value) bytes at `to`.
template <class T>
void encode_into(std::byte* to, const T& value) {
  Encoder([&](Bytes piece) { to = copy_bytes(piece, to); }).put(value);
}

template <class T>
[[nodiscard]] Buffer encode(const T& value) {
  return Buffer::build(encoded_size(value), [&](std::byte* to) { encode_into(to, value); });
}

// Throws Malformed unless the bytes are exactly one T.
template <class T>
[[nodiscard]] T decode(Decoder decoder) {
  T value = decoder.get<T>();
  if (!decoder.done()) throw Malformed("it has bytes left over");
  return value;
}

template <class T>
[[nodiscard]] T decode(Bytes bytes) {
  return decode<T>(Decoder(bytes));
}

}  // namespace strake
