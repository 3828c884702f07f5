#include "model/grants.hpp"

#include <algorithm>
#include <array>

#include <strake/errors.hpp>

namespace strake {
namespace {

// In the order of Right.
constexpr std::array<std::string_view, 3> right_names = {"read", "add", "write"};

// Gives a part that no copy shares, and so may be changed.
template <class Part>
Part& own(std::shared_ptr<Part>& part) {
  if (part.use_count() == 1) {
    std::shared_ptr(part).reset();  // Orders this after the reads of the thread that had it last.
  } else {
    part = part ? std::make_shared<Part>(*part) : std::make_shared<Part>();
  }
  return *part;
}

std::vector<std::string> sorted(std::vector<std::string> names) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

}  // namespace

Grants Grants::parse(const Encoded& encoded) {
  Grants grants;
  for (const Grant& grant : encoded.all) grants.carry_out(GrantGiven{grant});
  for (const auto& [name, members] : encoded.groups) grants.carry_out(GroupJoined{name, members});
  return grants;
}

std::vector<Grant> Grants::all() const {
  std::vector<Grant> all;
  for (const auto& [who, given] : given_) all.insert(all.end(), given->begin(), given->end());
  return all;
}

std::vector<AccountGroup> Grants::groups() const {
  std::vector<AccountGroup> all;
  all.reserve(groups_.size());
  for (const auto& [name, group] : groups_) all.push_back(*group);
  return all;
}

bool Grants::operator==(const Grants& other) const {
  const auto same = [](const auto& one, const auto& another) {
    return one.first == another.first &&
           (one.second == another.second || *one.second == *another.second);
  };
  return std::ranges::equal(given_, other.given_, same) &&
         std::ranges::equal(groups_, other.groups_, same);
}

void Grants::carry_out(const GrantGiven& given) {
  std::vector<Grant>& held = own(given_[given.grant.who]);
  const auto place = std::ranges::lower_bound(held, given.grant);
  if (place == held.end() || *place != given.grant) held.insert(place, given.grant);
}

void Grants::carry_out(const GrantTaken& taken) {
  const auto found = given_.find(taken.grant.who);
  if (found == given_.end()) return;
  std::erase_if(own(found->second), [&](const Grant& held) {
    return held.resource == taken.grant.resource && includes(held.right, taken.grant.right);
  });
  if (found->second->empty()) given_.erase(found);
}

void Grants::carry_out(const GroupJoined& joined) {
  AccountGroup& group = own(groups_[joined.group]);
  group.name = joined.group;
  std::vector<std::string> members;
  std::ranges::set_union(group.members, sorted(joined.accounts), std::back_inserter(members));
  group.members = std::move(members);
}

void Grants::carry_out(const GroupLeft& left) {
  const auto found = groups_.find(left.group);
  if (found == groups_.end()) return;
  const std::vector<std::string> leavers = sorted(left.accounts);
  std::erase_if(own(found->second).members, [&](const std::string& member) {
    return std::ranges::binary_search(leavers, member);
  });
}

void Grants::carry_out(const GroupDropped& dropped) {
  groups_.erase(dropped.group);
  given_.erase(dropped.group);
}

void Grants::apply(const GrantChange& change) {
  std::visit([this](const auto& known) { this->carry_out(known); }, change);
}

void Grants::forget(const std::string& account) {
  given_.erase(account);
  for (auto& [name, group] : groups_) {
    if (std::ranges::binary_search(group->members, account))
      std::erase(own(group).members, account);
  }
}

const AccountGroup* Grants::group(std::string_view name) const {
  const auto found = groups_.find(name);
  return found != groups_.end() ? found->second.get() : nullptr;
}

std::span<const Grant> Grants::given_to(const std::string& who) const {
  const auto found = given_.find(who);
  return found != given_.end() ? *found->second : std::span<const Grant>();
}

std::vector<std::string> Grants::grantees_for(const std::string& account) const {
  std::vector<std::string> grantees{account};
  for (const auto& [name, group] : groups_) {
    if (std::ranges::binary_search(group->members, account)) grantees.push_back(name);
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
