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

constexpr int accounts_format = 1;

std::string with_version(Json fields) {
  fields["format"] = accounts_format;
  return fields.dump(2) + '\n';
}

// The library's own messages quote the text, which may be secret.
template <class Read>
auto parse_with(std::string_view text, Read read) {
  try {
    const Json fields = Json::parse(text);
    if (const int format = fields.at("format"); format != accounts_format) {
      throw Malformed(fmt::format("it has format {}, and this version reads only format {}", format,
                                  accounts_format));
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

Keys new_keys() {
  return {net::random_hex(net::key_bytes), net::random_hex(net::key_bytes),
          net::random_hex(net::key_bytes)};
}

Account new_account(Role role) { return {role, net::random_hex(net::secret_bytes)}; }

std::string secret_of(const Keys& keys, std::string_view name, const Account& account) {
  return net::derive_secret(keys.accounts, fmt::format("{}:{}", name, account.salt));
}

std::string to_text(const Keys& keys) {
  return with_version({{"tls", keys.tls}, {"signing", keys.signing}, {"accounts", keys.accounts}});
}

std::string to_text(const Accounts& accounts) {
  Json list = Json::object();
  for (const auto& [name, account] : accounts) {
    list[name] = {{"role", name_of(account.role)}, {"salt", account.salt}};
  }
  return with_version({{"accounts", list}});
}

Keys parse_keys(std::string_view text) {
  return parse_with(text, [](const Json& fields) {
    return Keys{hex_field(fields, "tls", net::key_bytes),
                hex_field(fields, "signing", net::key_bytes),
                hex_field(fields, "accounts", net::key_bytes)};
  });
}

Accounts parse_accounts(std::string_view text) {
  return parse_with(text, [](const Json& fields) {
    Accounts accounts;
    for (const auto& [name, account] : fields.at("accounts").get_ref<const Json::object_t&>()) {
      if (!net::is_account_name(name)) throw Malformed("an account's name is malformed");
      accounts[name] = {role_named(account.at("role").get<std::string>()),
                        hex_field(account, "salt", net::secret_bytes)};
    }
    return accounts;
  });
}

}  // namespace strake
