#pragma once
#include <cstdint>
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

// One server's address, or those of a cluster's members with commas between them.
struct Addresses : std::vector<Address> {
  static constexpr std::size_t most = 9;

  using vector::vector;
  // NOLINTNEXTLINE(google-explicit-constructor): one address is a list of one.
  Addresses(Address only) : vector{std::move(only)} {}

  // Throws Misuse, without repeating `text`.
  [[nodiscard]] static Addresses parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

// strake://ACCOUNT:SECRET@HOST:PORT[,HOST:PORT...]/SERVER_KEY. A cluster's members share one key.
struct Url {
  std::string account;
  std::string secret;
  Addresses addresses;
  std::string server_key;  // The public key, in lower-case hexadecimal.

  // Ignores white space and quotes around `text`. Throws Misuse, without repeating any of it.
  [[nodiscard]] static Url parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

// Up to 64 letters, digits, dots, dashes and underscores: safe in a URL, a log and a terminal.
[[nodiscard]] bool is_account_name(std::string_view name);

}  // namespace strake::net
