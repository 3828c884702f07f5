#include "backup/later_grants.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace strake::backup {
namespace {

std::string title_of(const Grant& grant) {
  return fmt::format("{} on {} {}", name_of(grant.right),
                     grant.resource.kind == Resource::Kind::file ? "file" : "index",
                     grant.resource.id);
}

bool has_grant(const Grants& grants, const Grant& grant) {
  return std::ranges::binary_search(grants.given_to(grant.who), grant);
}

bool has_member(const Grants& grants, const std::string& group, const std::string& account) {
  const AccountGroup* found = grants.group(group);
  return found != nullptr && std::ranges::binary_search(found->members, account);
}

// A group that the history had and has dropped goes whole.
void subtract(Grants& grants, const Grants& had, const Grants& newest) {
  Grants::Encoded left = grants.encoded();
  std::erase_if(left.all, [&](const Grant& grant) { return has_grant(had, grant); });
  grants = Grants::parse(left);
  for (const auto& [group, members] : had.groups()) {
    grants.apply(newest.group(group) != nullptr ? GrantChange(GroupLeft{group, members})
                                                : GroupDropped{group});
  }
}

}  // namespace

Grants untouched_by(const ArchiveReader& history, const Grants& newest, Grants restored,
                    std::vector<std::string>& doubts) {
  if (Grants trial = restored; keep_ungrants(trial, newest, {}).empty()) return {};
  const auto take = [&](const AccountRecord& record) {
    if (replaces_all(record)) {
      Accounts whole;
      apply_record(whole, record);
      subtract(restored, whole.grants, newest);
    }
    const auto* noted = std::get_if<NotedGrantChange>(&record.change);
    if (noted != nullptr && narrows(noted->change)) restored.apply(noted->change);
  };
  history.read_accounts(take, doubts);
  return restored;
}

std::vector<Ungrant> keep_ungrants(Grants& restored, const Grants& newest,
                                   const Grants& untouched) {
  const auto stands = [&](const Grant& grant) {
    return has_grant(newest, grant) || has_grant(untouched, grant);
  };
  std::vector<Ungrant> taken;
  Grants::Encoded left = restored.encoded();
  std::erase_if(left.all, [&](const Grant& grant) {
    if (stands(grant)) return false;
    taken.push_back({fmt::format("{} lost {}", grant.who, title_of(grant))});
    if (!stands({grant.who, grant.resource, Right::write})) taken.back().change = GrantTaken{grant};
    return true;
  });
  for (AccountGroup& group : left.groups) {
    std::erase_if(group.members, [&](const std::string& account) {
      if (has_member(newest, group.name, account) || has_member(untouched, group.name, account)) {
        return false;
      }
      taken.push_back({fmt::format("{} left the group {}", account, group.name),
                       GroupLeft{group.name, {account}}});
      return true;
    });
  }
  std::erase_if(left.groups, [&](const AccountGroup& group) {
    if (newest.group(group.name) != nullptr || untouched.group(group.name) != nullptr) return false;
    taken.push_back(
        {fmt::format("the group {} was dropped", group.name), GroupDropped{group.name}});
    return true;
  });
  restored = Grants::parse(left);
  return taken;
}

AccountChange as_kept(const GrantChange& change, const std::string& line) {
  return NotedGrantChange{change, {.label = "strake restore", .event = line}};
}

std::vector<std::string> describe_later_changes(const std::vector<std::string>& kept,
                                                const std::vector<std::string>& undone) {
  std::vector<std::string> all;
  const auto list = [&](const char* what, const std::vector<std::string>& changes) {
    if (!changes.empty()) all.push_back(fmt::format("{}: {}", what, fmt::join(changes, ", ")));
  };
  list("these later changes are kept", kept);
  list("these later changes are undone", undone);
  return all;
}

std::vector<std::string> later_grants(const Accounts& restored, const Accounts& newest) {
  std::vector<std::string> lines;
  for (const Grant& grant : newest.grants.all()) {
    if (has_grant(restored.grants, grant)) continue;
    lines.push_back(fmt::format("{} was granted {}", grant.who, title_of(grant)));
  }
  for (const auto& [group, members] : newest.grants.groups()) {
    for (const std::string& account : members) {
      if (has_member(restored.grants, group, account)) continue;
      lines.push_back(fmt::format("{} joined the group {}", account, group));
    }
  }
  return lines;
}

}  // namespace strake::backup
