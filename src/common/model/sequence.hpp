#pragma once
#include <array>
#include <cstdint>

// The last field of a TransactionId. Its top bits are 01, then comes a count of the session's ids,
// and then a hash of that count under the session's key.
//
// The hash tells an id that was issued from one that was mistyped or made up. It also keeps one id
// from giving away the next, which matters since asking about an id aborts it. Verdicts are kept
// for good, as ranges, so they go by the count: the *ordinal*.
namespace strake::sequences {

struct Key {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
};

inline constexpr std::uint64_t keyed = std::uint64_t{1} << 62;
inline constexpr unsigned hash_bits = 27;
inline constexpr std::uint64_t last_count = (keyed - 1) >> hash_bits;

// Only a holder of `secret` can work it out, and it tells nothing of another session's.
[[nodiscard]] Key session_key(std::uint64_t secret, std::uint64_t epoch, std::uint64_t session);

[[nodiscard]] std::uint64_t issue(Key key, std::uint64_t count);
// Whether a sequence or an ordinal has this form. Releases before 0.5.0 had others.
[[nodiscard]] constexpr bool is_keyed(std::uint64_t sequence) { return sequence / keyed == 1; }
[[nodiscard]] bool was_issued(Key key, std::uint64_t sequence);

// Gives a session's sequences in order, as issue() would. One digest serves for eight of them.
class Issuer {
 public:
  explicit Issuer(Key key) : key_(key) {}

  [[nodiscard]] bool is_used_up() const { return count_ + 1 >= last_count; }
  [[nodiscard]] std::uint64_t next();

 private:
  Key key_;
  std::uint64_t count_ = 0;
  std::array<std::uint32_t, 8> hashes_{};
};

// Of a sequence of any release. Those of different forms never share one.
[[nodiscard]] std::uint64_t ordinal(std::uint64_t session, std::uint64_t sequence);

}  // namespace strake::sequences
