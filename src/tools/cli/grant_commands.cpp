#include "cli/grant_commands.hpp"

#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "api/rerun.hpp"
#include "cli/owner_survey.hpp"
#include "cli/present_names.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

using ClientPointer = std::shared_ptr<client::Client>;
using Json = nlohmann::ordered_json;

// How `strake grants` shows a file or index that has been dropped, and `ungrant` takes it.
std::string stand_in_for(Resource dropped) { return fmt::format("#{}", dropped.id); }

Grant resolve(const ClientPointer& client, const NamedGrant& named, const Grants& held) {
  if (named.file.has_value() == named.index.has_value()) {
    throw Misuse("name either a file, or an index with --index");
  }
  const Right right = right_named(named.right);
  const Resource::Kind kind = named.file ? Resource::Kind::file : Resource::Kind::tree;
  const std::string& wanted = named.file ? *named.file : named.index.value();
  for (const auto& [resource, name] : present_names(client)) {
    if (resource.kind == kind && name == wanted) return {named.who, resource, right};
  }
  for (const Grant& grant : held.all()) {
    if (grant.resource.kind == kind && stand_in_for(grant.resource) == wanted) {
      return {named.who, grant.resource, right};
    }
  }
  throw NotFound(fmt::format("there is no {} named {:?}", noun_for(kind), wanted), {});
}

protocol::GrantsChanged ask_for(client::Client& client, GrantChange wanted) try {
  return client.change_grants(std::move(wanted));
} catch (const Unavailable& error) {
  throw OutcomeUnknown(
      fmt::format("the server may yet make the change; repeat the command. It failed as {}",
                  error.what()),
      {});
}

void change(client::Client& client, GrantChange wanted, std::string_view if_unchanged) {
  const auto [changed, unarchived] = ask_for(client, std::move(wanted));
  if (!changed) fmt::print(stderr, "Nothing has changed: {}\n", printable(if_unchanged));
  if (unarchived) {
    fmt::print(stderr,
               "strake: the change is made, but a restore will undo it until a server has archived "
               "it: {}\n",
               printable(*unarchived));
  }
}

std::vector<Grant> held_by(const Grants& grants, const std::optional<std::string>& who) {
  return who ? grants.held_by(*who) : grants.all();
}

}  // namespace

void grant(const Target& target, const NamedGrant& named) {
  const ClientPointer client = open_client(target, "strake grant");
  const Grant wanted = resolve(client, named, client->grants());
  name_unknown_owners(client, [] {
    fmt::print(stderr,
               "An earlier release wrote this database, so the first grant reads all of it\n");
  });
  change(*client, GrantGiven{wanted}, named.who + " has that grant already");
}

void ungrant(const Target& target, const NamedGrant& named) {
  const ClientPointer client = open_client(target, "strake ungrant");
  const Grant unwanted = resolve(client, named, client->grants());
  change(*client, GrantTaken{unwanted}, named.who + " has no such grant");
  for (const Grant& left : client->grants().held_by(named.who)) {
    if (left.resource != unwanted.resource || !includes(left.right, unwanted.right)) continue;
    fmt::print(stderr, "{} may still {} it, as a member of the group {}\n", printable(named.who),
               unwanted.right == Right::add ? "add to" : name_of(unwanted.right), left.who);
  }
}

void list_grants(const Target& target, const std::optional<std::string>& who, bool json) {
  const ClientPointer client = open_client(target, "strake grants");
  const Grants grants = client->grants();
  const auto names = present_names(client);
  Json list = Json::array();
  for (const auto& [grantee, resource, right] : held_by(grants, who)) {
    const auto found = names.find(resource);
    const bool dropped = found == names.end();
    const std::string name = dropped ? stand_in_for(resource) : found->second;
    if (json) {
      list.push_back({{grants.group(grantee) != nullptr ? "group" : "account", grantee},
                      {"right", name_of(right)},
                      {noun_for(resource.kind), name},
                      {"dropped", dropped}});
    } else {
      write_output(fmt::format("{:<24} {:<5} {:<5} {}{}\n", grantee, name_of(right),
                               noun_for(resource.kind), printable(name),
                               dropped ? " (dropped)" : ""));
    }
  }
  if (json) write_output(list.dump(2, ' ', true, Json::error_handler_t::replace) + '\n');
}

void add_to_group(const Target& target, const std::string& group,
                  std::vector<std::string> accounts) {
  change(*open_client(target, "strake group"), GroupJoined{group, std::move(accounts)},
         "the group is like that already");
}

void remove_from_group(const Target& target, const std::string& group,
                       std::vector<std::string> accounts) {
  change(*open_client(target, "strake group"), GroupLeft{group, std::move(accounts)},
         "the group has no such member");
}

void drop_group(const Target& target, const std::string& group) {
  change(*open_client(target, "strake group"), GroupDropped{group}, "there is no such group");
}

void list_groups(const Target& target, bool json) {
  Json list = Json::array();
  for (const auto& [name, members] : open_client(target, "strake group")->grants().groups()) {
    if (json) {
      list.push_back({{"group", name}, {"accounts", members}});
    } else {
      write_output(fmt::format("{:<24} {}\n", name, fmt::join(members, " ")));
    }
  }
  if (json) write_output(list.dump(2) + '\n');
}

}  // namespace strake::cli
