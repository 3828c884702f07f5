#include "folder/accounts.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "net/crypto.hpp"
#include "net/url.hpp"

namespace strake {
namespace {

using Json = nlohmann::json;

constexpr int keys_format = 1;
constexpr int accounts_format = 2;

std::string with_version(int format, Json fields) {
  fields["format"] = format;
  return fields.dump(2) + '\n';
}

// The library's own messages quote the text, which may be secret.
template <class Read>
auto parse_with(std::string_view text, int newest_format, Read read) {
  try {
    const Json fields = Json::parse(text);
    if (const int format = fields.at("format"); format < 1 || format > newest_format) {
      throw Malformed(
          fmt::format("it has format {}, and this version reads up to {}", format, newest_format));
    }
    return read(fields);
  } catch (const Json::parse_error& error) {
    throw Malformed(fmt::format("it stops being JSON at byte {}", error.byte));
  } catch (const Json::exception&) {
    throw Malformed("a field is missing or of the wrong type");
  } catch (const Misuse& error) {
    throw Malformed(error.what());
  }
}

std::string hex_field(const Json& fields, const char* name, std::size_t bytes) {
  std::string value = fields.at(name);
  if (!net::is_hex(value, bytes)) throw Malformed(fmt::format("its field {} is malformed", name));
  return value;
}

}  // namespace

std::string_view name_of(Role role) { return role_names.at(static_cast<std::size_t>(role)); }

Role role_named(std::string_view name) {
  const auto* found = std::ranges::find(role_names, name);
  if (found == role_names.end()) throw Misuse("a role is read-only, read-write or administrator");
  return static_cast<Role>(found - role_names.begin());
}

void AccountBook::revoke(Accounts::iterator account) {
  revoked.insert(account->second.salt);
  accounts.erase(account);
}

void AccountBook::merge(const AccountBook& other) {
  revoked.insert(other.revoked.begin(), other.revoked.end());
  std::erase_if(accounts, [&](const auto& named) { return revoked.contains(named.second.salt); });
  for (const auto& [name, account] : other.accounts) {
    if (revoked.contains(account.salt)) continue;
    const Account& kept = accounts.try_emplace(name, account).first->second;
    if (kept.salt != account.salt) revoked.insert(account.salt);
  }
}

Keys new_keys() {
  return {net::random_hex(net::key_bytes), net::random_hex(net::key_bytes),
          net::random_hex(net::key_bytes)};
}

Account new_account(Role role) { return {role, net::random_hex(net::secret_bytes)}; }

std::string secret_of(const Keys& keys, std::string_view name, const Account& account) {
  return net::derive_secret(keys.accounts, fmt::format("{}:{}", name, account.salt));
}

std::optional<Role> verify(const Keys& keys, const Accounts& accounts, std::string_view name,
                           std::string_view secret) {
  // An unknown name costs the same work, so the time taken does not tell which names exist.
  const auto found = accounts.find(name);
  const bool known = found != accounts.end();
  const Account account = known ? found->second : Account{};
  const bool right = net::same_secret(secret, secret_of(keys, name, account));
  return known && right ? std::optional(account.role) : std::nullopt;
}

std::string to_text(const Keys& keys) {
  return with_version(keys_format,
                      {{"tls", keys.tls}, {"signing", keys.signing}, {"accounts", keys.accounts}});
}

std::string to_text(const AccountBook& book) {
  Json list = Json::object();
  for (const auto& [name, account] : book.accounts) {
    list[name] = {{"role", name_of(account.role)}, {"salt", account.salt}};
  }
  return with_version(accounts_format, {{"accounts", list}, {"revoked", book.revoked}});
}

Keys parse_keys(std::string_view text) {
  return parse_with(text, keys_format, [](const Json& fields) {
    return Keys{hex_field(fields, "tls", net::key_bytes),
                hex_field(fields, "signing", net::key_bytes),
                hex_field(fields, "accounts", net::key_bytes)};
  });
}

AccountBook parse_accounts(std::string_view text) {
  return parse_with(text, accounts_format, [](const Json& fields) {
    AccountBook book{.first_format = fields.at("format") == 1};
    if (!book.first_format) fields.at("revoked").get_to(book.revoked);
    for (const auto& [name, account] : fields.at("accounts").get_ref<const Json::object_t&>()) {
      if (!net::is_account_name(name)) throw Malformed("an account's name is malformed");
      book.accounts[name] = {role_named(account.at("role").get<std::string>()),
                             hex_field(account, "salt", net::secret_bytes)};
    }
    return book;
  });
}

}  // namespace strake
