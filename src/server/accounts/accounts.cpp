#include "accounts/accounts.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "base/codec.hpp"
#include "net/crypto.hpp"
#include "net/tls.hpp"
#include "net/url.hpp"
#include "store/disk/frame.hpp"

namespace strake {
namespace {

using Json = nlohmann::json;

constexpr int first_accounts_format = 1;
constexpr int accounts_format = 3;

std::string checksum_of_fields(const Json& fields) {
  return fmt::format("{:016x}", storage::checksum(bytes_of(fields.dump()), 0));
}

std::string with_version(Json fields) {
  fields["format"] = accounts_format;
  fields["checksum"] = checksum_of_fields(fields);
  return fields.dump(2) + '\n';
}

void check_version(Json fields) {
  const int format = fields.at("format");
  if (format != accounts_format && format != first_accounts_format) {
    throw Malformed(fmt::format("it has format {}, and this version reads formats {} and {}",
                                format, first_accounts_format, accounts_format));
  }
  if (format == first_accounts_format && !fields.contains("checksum")) return;
  const std::string found = fields.at("checksum");
  fields.erase("checksum");
  if (found != checksum_of_fields(fields)) throw Malformed("it fails its checksum");
}

// The library's own messages quote the text, which may be secret.
template <class Read>
auto parse_with(std::string_view text, Read read) {
  try {
    const Json fields = Json::parse(text);
    check_version(fields);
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

std::string verifier_of(std::string_view secret) { return net::derive_secret("verifier", secret); }

std::string hash_of(const Keys& keys) { return net::derive_secret(keys.accounts, keys.tls); }

Json to_json(const Grants& grants) {
  Json all = Json::array();
  for (const auto& [who, resource, right] : grants.all()) {
    all.push_back({who, name_of(right), resource.kind == Resource::Kind::file ? "file" : "index",
                   resource.id});
  }
  Json groups = Json::object();
  for (const auto& [name, members] : grants.groups()) groups[name] = members;
  return {{"all", all}, {"groups", groups}};
}

Grants parse_grants(const Json& fields) {
  Grants grants;
  for (const auto& [name, members] : fields.at("groups").get_ref<const Json::object_t&>()) {
    grants.apply(GroupJoined{name, members.get<std::vector<std::string>>()});
  }
  for (const Json& grant : fields.at("all")) {
    const auto kind = grant.at(2) == "file" ? Resource::Kind::file : Resource::Kind::tree;
    grants.apply(GrantGiven{
        {grant.at(0), {kind, grant.at(3)}, right_named(grant.at(1).get<std::string>())}});
  }
  return grants;
}

Json to_json(const std::vector<RestoreSource>& sources) {
  Json list = Json::array();
  for (const auto& [history, commit] : sources) list.push_back({history, commit});
  return list;
}

std::vector<RestoreSource> parse_sources(const Json& fields, const char* name) {
  std::vector<RestoreSource> sources;
  for (const Json& one : fields.value(name, Json::array()))
    sources.push_back({one.at(0), one.at(1)});
  return sources;
}

Json to_json(const Accounts& accounts) {
  Json list = Json::object();
  for (const auto& [name, account] : accounts.by_name) {
    list[name] = {
        {"role", name_of(account.role)}, {"salt", account.salt}, {"verifiers", account.verifiers}};
    if (const auto date = accounts.added.find(name); date != accounts.added.end())
      list[name]["added"] = date->second.time_since_epoch() / std::chrono::nanoseconds(1);
  }
  const ArchiveSetting& archive = accounts.archive;
  const std::vector<std::uint8_t> path(archive.path.begin(), archive.path.end());  // Of any bytes.
  return {{"accounts", list},
          {"grants", to_json(accounts.grants)},
          {"ended", accounts.server.ended},
          {"sources", to_json(accounts.server.sources)},
          {"archive", {archive.identity, path, archive.history, archive.stopped}},
          {"revision", accounts.revision},
          {"origin", accounts.server.origin},
          {"changed", accounts.changed.time_since_epoch() / std::chrono::nanoseconds(1)}};
}

Accounts accounts_in(const Json& fields) {
  Accounts accounts{.revision = fields.value("revision", std::uint64_t{0}),
                    .server = {.origin = fields.value("origin", std::string())}};
  accounts.changed += std::chrono::nanoseconds(fields.value("changed", std::int64_t{0}));
  accounts.server.ended = fields.value("ended", std::vector<std::uint64_t>());
  accounts.server.sources = parse_sources(fields, "sources");
  if (const Json archive = fields.value("archive", Json()); !archive.is_null()) {
    const std::vector<std::uint8_t> path = archive.at(1);
    accounts.archive = {archive.at(0), {path.begin(), path.end()}, archive.at(2), archive.at(3)};
  }
  if (fields.contains("grants")) accounts.grants = parse_grants(fields.at("grants"));
  for (const auto& [name, account] : fields.at("accounts").get_ref<const Json::object_t&>()) {
    if (!net::is_account_name(name)) throw Malformed("an account's name is malformed");
    accounts.by_name[name] = {role_named(account.at("role").get<std::string>()),
                              hex_field(account, "salt", net::secret_bytes),
                              account.value("verifiers", std::vector<std::string>())};
    if (account.contains("added"))
      accounts.added[name] += std::chrono::nanoseconds(account.at("added").get<std::int64_t>());
  }
  return accounts;
}

void set_server_key(Accounts& accounts, const std::string& tls) {
  accounts.server.tls = tls;
  if (accounts.server.origin.empty()) accounts.server.origin = net::public_key_of(tls);
}

}  // namespace

std::string_view name_of(Role role) { return role_names.at(static_cast<std::size_t>(role)); }

Role role_named(std::string_view name) {
  const auto* found = std::ranges::find(role_names, name);
  if (found == role_names.end())
    throw Misuse("a role is limited, read-only, read-write or administrator");
  return static_cast<Role>(found - role_names.begin());
}

Keys new_keys() {
  return {net::random_hex(net::key_bytes), net::random_hex(net::key_bytes),
          net::random_hex(net::key_bytes)};
}

std::string new_salt() { return net::random_hex(net::secret_bytes); }

std::string secret_of(const Keys& keys, std::string_view name, std::string_view salt) {
  return net::derive_secret(keys.accounts, fmt::format("{}:{}", name, salt));
}

Account make_account(const Keys& keys, std::string_view name, Role role, std::string salt) {
  std::string verifier = verifier_of(secret_of(keys, name, salt));
  return {role, std::move(salt), {std::move(verifier)}};
}

bool proves(std::string_view secret, const Account& account) {
  bool right = false;
  const std::string given = verifier_of(secret);
  for (const std::string& verifier : account.verifiers) right |= net::same_secret(given, verifier);
  return right;
}

Accounts with_keys(Accounts accounts, const Keys& keys) {
  set_server_key(accounts, keys.tls);
  accounts.server.keys_hash = hash_of(keys);
  for (auto& [name, account] : accounts.by_name) {
    account.verifiers.push_back(verifier_of(secret_of(keys, name, account.salt)));
  }
  return accounts;
}

bool has_keys(const Accounts& accounts, const Keys& keys) {
  return accounts.server.keys_hash == hash_of(keys);
}

Credentials new_credentials() {
  const Keys keys = new_keys();
  Accounts accounts{{{std::string(first_administrator), {Role::administrator, new_salt()}}}};
  return {keys, with_keys(std::move(accounts), keys)};
}

Credentials import_credentials(Accounts accounts) {
  Keys keys = new_keys();
  keys.tls = accounts.server.tls;
  return {keys, with_keys(std::move(accounts), keys)};
}

protocol::Credentials export_credentials(const Accounts& accounts, const Exporter& exporter) {
  Json keys = {{"tls", accounts.server.tls}};
  if (const Lineage& lineage = exporter.lineage; lineage.generation != 0) {
    keys["generation"] = lineage.generation;
    keys["replaced"] = lineage.replaced;
    keys["replaced_below"] = lineage.replaced_below;
  }
  if (!exporter.adopted_from.empty()) keys["adopted_from"] = to_json(exporter.adopted_from);
  if (exporter.is_of_commit) keys["is_of_commit"] = true;
  if (exporter.of_commit) keys["of_commit"] = to_json(*exporter.of_commit).dump();  // No indents.
  return {with_version(std::move(keys)), with_version(to_json(accounts))};
}

Exporter exporter_of(const protocol::Credentials& exported) {
  return parse_with(exported.keys, [](const Json& fields) {
    constexpr std::uint64_t unknown = 0;
    Lineage lineage = Lineage::numbered(fields.value("generation", unknown));
    lineage.replaced = fields.value("replaced", lineage.replaced);
    lineage.replaced_below = fields.value("replaced_below", lineage.replaced_below);
    Exporter exporter{std::move(lineage), parse_sources(fields, "adopted_from"),
                      fields.value("is_of_commit", false)};
    if (fields.contains("of_commit"))
      exporter.of_commit = accounts_in(Json::parse(fields.at("of_commit").get<std::string>()));
    return exporter;
  });
}

Accounts parse_credentials(const protocol::Credentials& exported) {
  Accounts accounts = parse_accounts(exported.accounts);
  if (has_first_format(exported.keys)) return with_keys(accounts, parse_keys(exported.keys));
  set_server_key(accounts, parse_with(exported.keys, [](const Json& fields) {
                   return hex_field(fields, "tls", net::key_bytes);
                 }));
  return accounts;
}

bool predates_account_records(const protocol::Credentials& credentials) {
  return parse_with(credentials.accounts,
                    [](const Json& fields) { return !fields.contains("ended"); });
}

bool descends_from(const protocol::Credentials& credentials,
                   const protocol::Credentials& ancestor) {
  const auto ancestors = parse_with(credentials.accounts, [](const Json& fields) {
    return fields.value("ancestors", std::vector<std::uint64_t>());
  });
  return std::ranges::count(ancestors, storage::checksum(encode(ancestor).bytes(), 0)) > 0;
}

bool has_first_format(std::string_view text) {
  return parse_with(
      text, [](const Json& fields) { return fields.at("format") == first_accounts_format; });
}

std::string to_text(const Keys& keys) {
  return with_version({{"tls", keys.tls}, {"signing", keys.signing}, {"accounts", keys.accounts}});
}

Keys parse_keys(std::string_view text) {
  return parse_with(text, [](const Json& fields) {
    return Keys{hex_field(fields, "tls", net::key_bytes),
                hex_field(fields, "signing", net::key_bytes),
                hex_field(fields, "accounts", net::key_bytes)};
  });
}

Accounts parse_accounts(std::string_view text) { return parse_with(text, accounts_in); }

}  // namespace strake
