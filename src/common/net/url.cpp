#include "net/url.hpp"

#include <charconv>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"

namespace strake::net {
namespace {

constexpr std::string_view scheme = "strake://";
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
constexpr std::string_view padding = " \t\r\n\"'";
constexpr std::size_t longest_account = 64;
constexpr std::size_t longest_host = 253;
constexpr std::size_t most_addresses = 9;
constexpr std::string_view cluster_query = "?cluster=";

bool is_word(std::string_view text, std::size_t longest, std::string_view punctuation) {
  for (const char c : text) {
    const bool plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
    if (!plain && punctuation.find(c) == std::string_view::npos) return false;
  }
  return !text.empty() && text.size() <= longest;
}

std::string_view unwrapped(std::string_view text) {
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  text.remove_prefix(std::min(text.find_first_not_of(padding), text.size()));
  return text.substr(0, text.find_last_not_of(padding) + 1);
}

[[noreturn]] void refuse_url(std::string_view fault) {
  throw Misuse(
      fmt::format("the URL {}; use the whole line that `strake url DIR` prints, which has the "
                  "form strake://ACCOUNT:SECRET@HOST:PORT/KEY",
                  fault));
}

// Removes the text before `delimiter`, and the delimiter.
std::string_view take_until(std::string_view& rest, char delimiter, std::string_view fault) {
  const auto end = rest.find(delimiter);
  if (end == std::string_view::npos) refuse_url(fault);
  const auto taken = rest.substr(0, end);
  rest.remove_prefix(end + 1);
  return taken;
}

std::uint16_t parse_port(std::string_view text) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  if (error != std::errc{} || end != text.end()) {
    throw Misuse("the port in HOST:PORT must be a number up to 65535");
  }
  return port;
}

}  // namespace

bool is_account_name(std::string_view name) { return is_word(name, longest_account, "._-"); }

Address Address::parse(std::string_view text) {
  if (!text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos) {
    throw Misuse(fmt::format("an address is HOST:PORT, such as 127.0.0.1:{}", text));
  }
  Address address;
  if (const auto colon = text.rfind(':'); colon != std::string_view::npos && text.back() != ']') {
    address.port = parse_port(text.substr(colon + 1));
    text = text.substr(0, colon);
  }
  const bool bracketed = text.starts_with('[') && text.ends_with(']');
  if (bracketed) text = text.substr(1, text.size() - 2);
  if (!is_word(text, longest_host, bracketed ? ":.%" : "._-")) {
    throw Misuse(
        "the host in HOST:PORT must be a name, an IPv4 address or an IPv6 address in brackets");
  }
  address.host = text;
  return address;
}

std::string Address::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Url Url::parse(std::string_view text) {
  text = unwrapped(text);
  if (text.empty()) refuse_url("is empty");
  if (!text.starts_with(scheme)) refuse_url("does not begin with strake://");
  text.remove_prefix(scheme.size());

  auto secret = take_until(text, '@', "has no account and secret");
  const auto account = take_until(secret, ':', "has no secret");
  auto addresses = take_until(text, '/', "has no server key");
  if (!is_account_name(account)) refuse_url("has a malformed account name");
  if (!is_hex(secret, secret_bytes)) refuse_url("has a malformed secret");
  const auto key = text.substr(0, text.find(cluster_query));
  if (!is_hex(key, key_bytes)) refuse_url("has a malformed server key");

  Url url{std::string(account), std::string(secret),
          Address::parse(addresses.substr(0, addresses.find(','))), std::string(key)};
  for (auto comma = addresses.find(','); comma != std::string_view::npos;) {
    if (url.other_addresses.size() + 1 == most_addresses) refuse_url("has too many addresses");
    addresses.remove_prefix(comma + 1);
    comma = addresses.find(',');
    url.other_addresses.push_back(Address::parse(addresses.substr(0, comma)));
  }
  if (key.size() < text.size()) {
    text.remove_prefix(key.size() + cluster_query.size());
    if (!is_hex(text, sizeof(std::uint64_t))) refuse_url("has a malformed cluster");
    std::from_chars(text.begin(), text.end(), url.cluster.emplace(), 16);
  }
  return url;
}

std::vector<Address> Url::addresses() const {
  std::vector<Address> all = other_addresses;
  all.insert(all.begin(), address);
  return all;
}

std::string Url::to_string() const {
  std::string all = address.to_string();
  for (const Address& other : other_addresses) all += ',' + other.to_string();
  return fmt::format("{}{}:{}@{}/{}{}", scheme, account, secret, all, server_key,
                     cluster ? fmt::format("{}{:016x}", cluster_query, *cluster) : "");
}

}  // namespace strake::net
