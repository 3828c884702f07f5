#pragma once
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace strake::net {

inline constexpr std::uint16_t default_port = 7461;

// HOST:PORT, with an IPv6 host in brackets. The port may be left out.
struct Address {
  std::string host = "127.0.0.1";
  std::uint16_t port = default_port;

  // Throws Misuse, without repeating `text`.
  [[nodiscard]] static Address parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  bool operator==(const Address&) const = default;
};

// strake://ACCOUNT:SECRET@HOST:PORT/SERVER_KEY
//
// A cluster's has commas between several addresses, and ends with ?cluster=GENERATION.
struct Url {
  std::string account;
  std::string secret;
  Address address;
  std::string server_key;  // The public key, in lower-case hexadecimal.
  std::vector<Address> other_addresses;
  std::optional<std::uint64_t> cluster;  // As in protocol::Members.

  [[nodiscard]] std::vector<Address> addresses() const;

  // Ignores white space and quotes around `text`. Throws Misuse, without repeating any of it.
  [[nodiscard]] static Url parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

// Up to 64 letters, digits, dots, dashes and underscores: safe in a URL, a log and a terminal.
[[nodiscard]] bool is_account_name(std::string_view name);

}  // namespace strake::net
