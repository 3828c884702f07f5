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
  return std::ranges::binary_search(grants.all, grant);
}

bool has_member(const Grants& grants, const std::string& group, const std::string& account) {
  const AccountGroup* found = grants.group(group);
  return found != nullptr && std::ranges::binary_search(found->members, account);
}

}  // namespace

std::vector<std::string> keep_ungrants(Accounts& restored, const Accounts& newest) {
  std::vector<std::string> lines;
  std::erase_if(restored.grants.all, [&](const Grant& grant) {
    if (has_grant(newest.grants, grant)) return false;
    lines.push_back(fmt::format("{} lost {}", grant.who, title_of(grant)));
    return true;
  });
  for (AccountGroup& group : restored.grants.groups) {
    std::erase_if(group.members, [&](const std::string& account) {
      if (has_member(newest.grants, group.name, account)) return false;
      lines.push_back(fmt::format("{} left the group {}", account, group.name));
      return true;
    });
  }
  std::erase_if(restored.grants.groups, [&](const AccountGroup& group) {
    return newest.grants.group(group.name) == nullptr;
  });
  return lines;
}

std::vector<std::string> later_grants(const Accounts& restored, const Accounts& newest) {
  std::vector<std::string> lines;
  for (const Grant& grant : newest.grants.all) {
    if (has_grant(restored.grants, grant)) continue;
    lines.push_back(fmt::format("{} was granted {}", grant.who, title_of(grant)));
  }
  for (const auto& [group, members] : newest.grants.groups) {
    for (const std::string& account : members) {
      if (has_member(restored.grants, group, account)) continue;
      lines.push_back(fmt::format("{} joined the group {}", account, group));
    }
  }
  return lines;
}

}  // namespace strake::backup
