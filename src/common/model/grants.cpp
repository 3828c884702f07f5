#include "model/grants.hpp"

#include <algorithm>
#include <array>

#include <strake/errors.hpp>

namespace strake {
namespace {

// In the order of Right.
constexpr std::array<std::string_view, 3> right_names = {"read", "add", "write"};

template <class Item>
void insert_sorted(std::vector<Item>& items, const Item& item) {
  const auto place = std::ranges::lower_bound(items, item);
  if (place == items.end() || *place != item) items.insert(place, item);
}

void erase_grants_to(Grants& grants, const std::string& who) {
  const auto [first, last] = std::ranges::equal_range(grants.all, who, {}, &Grant::who);
  grants.all.erase(first, last);
}

void carry_out(Grants& grants, const GrantGiven& given) { insert_sorted(grants.all, given.grant); }

void carry_out(Grants& grants, const GrantTaken& taken) {
  std::erase_if(grants.all, [&](const Grant& held) {
    return held.resource == taken.grant.resource && held.who == taken.grant.who &&
           includes(held.right, taken.grant.right);
  });
}

void carry_out(Grants& grants, const GroupJoined& joined) {
  auto group = std::ranges::lower_bound(grants.groups, joined.group, {}, &AccountGroup::name);
  if (group == grants.groups.end() || group->name != joined.group) {
    group = grants.groups.insert(group, {joined.group});
  }
  for (const std::string& account : joined.accounts) insert_sorted(group->members, account);
}

void carry_out(Grants& grants, const GroupLeft& left) {
  const auto group = std::ranges::find(grants.groups, left.group, &AccountGroup::name);
  if (group == grants.groups.end()) return;
  for (const std::string& account : left.accounts) std::erase(group->members, account);
}

void carry_out(Grants& grants, const GroupDropped& dropped) {
  std::erase_if(grants.groups,
                [&](const AccountGroup& group) { return group.name == dropped.group; });
  erase_grants_to(grants, dropped.group);
}

}  // namespace

void Grants::apply(const GrantChange& change) {
  std::visit([&](const auto& known) { carry_out(*this, known); }, change);
}

void Grants::forget(const std::string& account) {
  erase_grants_to(*this, account);
  for (AccountGroup& group : groups) std::erase(group.members, account);
}

const AccountGroup* Grants::group(std::string_view name) const {
  const auto found = std::ranges::lower_bound(groups, name, {}, &AccountGroup::name);
  return found != groups.end() && found->name == name ? &*found : nullptr;
}

std::span<const Grant> Grants::given_to(const std::string& who) const {
  return std::ranges::equal_range(all, who, {}, &Grant::who);
}

std::vector<std::string> Grants::grantees_for(const std::string& account) const {
  std::vector<std::string> grantees{account};
  for (const AccountGroup& group : groups) {
    if (std::ranges::binary_search(group.members, account)) grantees.push_back(group.name);
  }
  return grantees;
}

std::vector<Grant> Grants::held_by(const std::string& account) const {
  std::vector<Grant> held;
  for (const std::string& who : grantees_for(account))
    std::ranges::copy(given_to(who), std::back_inserter(held));
  return held;
}

const Grant* grant_in(const GrantChange& change) {
  if (const auto* given = std::get_if<GrantGiven>(&change)) return &given->grant;
  const auto* taken = std::get_if<GrantTaken>(&change);
  return taken != nullptr ? &taken->grant : nullptr;
}

bool narrows(const GrantChange& change) {
  return !std::holds_alternative<GrantGiven>(change) &&
         !std::holds_alternative<GroupJoined>(change);
}

std::string_view name_of(Right right) { return right_names.at(static_cast<std::size_t>(right)); }

Right right_named(std::string_view name) {
  const auto* found = std::ranges::find(right_names, name);
  if (found == right_names.end()) throw Misuse("a right is read, add or write");
  return static_cast<Right>(found - right_names.begin());
}

}  // namespace strake
