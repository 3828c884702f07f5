#pragma once
#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

// Keys and secrets are handled as lower-case hexadecimal, which is how they are stored and sent.
namespace strake::net {

inline constexpr std::size_t key_bytes = 32;
inline constexpr std::size_t secret_bytes = 16;

[[nodiscard]] bool is_hex(std::string_view text, std::size_t bytes);
[[nodiscard]] std::string to_hex(std::string_view bytes);
[[nodiscard]] std::string from_hex(std::string_view hex);

// From the operating system's generator.
[[nodiscard]] std::string random_hex(std::size_t bytes);
[[nodiscard]] std::uint64_t random_number();

// HMAC-SHA-256, of bytes as they are and not in hexadecimal.
[[nodiscard]] std::array<char, 32> authenticate(std::string_view key, std::string_view message);
// A secret for `subject` that only a holder of `key` can work out.
[[nodiscard]] std::string derive_secret(std::string_view key, std::string_view subject);
// Takes the same time wherever the two differ.
[[nodiscard]] bool same_secret(std::string_view a, std::string_view b);

}  // namespace strake::net
