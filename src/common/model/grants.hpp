#pragma once
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

// What limited accounts may do. Logs, checkpoints and archives store these structs, so a change to
// one changes those formats.
namespace strake {

// What a page belongs to, and what a right is to.
struct Resource {
  enum class Kind : std::uint8_t {
    none,    // The page has not been handed out, or its owner is not known.
    file,    // `id` is the FileId.
    tree,    // `id` is the root's page. Those of the catalogue are system pages.
    upload,  // `id` is the tag of a limited uploader, or zero.
  };

  Kind kind = Kind::none;
  std::uint64_t id = 0;

  auto operator<=>(const Resource&) const = default;
};

enum class Right : std::uint8_t { read, add, write };

struct Grant {
  std::string who;  // An account or a group. No name is both.
  Resource resource;
  Right right = Right::read;

  auto operator<=>(const Grant&) const = default;
};

struct AccountGroup {
  std::string name;
  std::vector<std::string> members;  // Sorted.

  bool operator==(const AccountGroup&) const = default;
};

struct GrantGiven {
  Grant grant;
};

// Also takes away `write`, which includes the other two rights.
struct GrantTaken {
  Grant grant;
};

// Makes the group if it is new.
struct GroupJoined {
  std::string group;
  std::vector<std::string> accounts;
};

struct GroupLeft {
  std::string group;
  std::vector<std::string> accounts;
};

// With its grants.
struct GroupDropped {
  std::string group;
};

using GrantChange = std::variant<GrantGiven, GrantTaken, GroupJoined, GroupLeft, GroupDropped>;

// Copies share the grants of each account and group, and the members of each group, until one of
// them changes those. So neither a copy nor a change costs as much as all the grants.
class Grants {
 public:
  struct Encoded {
    std::vector<Grant> all;            // Sorted.
    std::vector<AccountGroup> groups;  // Sorted by name.
  };
  [[nodiscard]] static Grants parse(const Encoded& encoded);
  [[nodiscard]] Encoded encoded() const { return {all(), groups()}; }
  [[nodiscard]] std::vector<Grant> all() const;
  [[nodiscard]] std::vector<AccountGroup> groups() const;

  void apply(const GrantChange& change);
  // For an account that is revoked, so that the next to have its name inherits nothing.
  void forget(const std::string& account);
  // Null if there is none.
  [[nodiscard]] const AccountGroup* group(std::string_view name) const;
  // Those that name this account or group.
  [[nodiscard]] std::span<const Grant> given_to(const std::string& who) const;
  // The account's name, and those of its groups.
  [[nodiscard]] std::vector<std::string> grantees_for(const std::string& account) const;
  // The account's own, and those of its groups.
  [[nodiscard]] std::vector<Grant> held_by(const std::string& account) const;

  bool operator==(const Grants& other) const;

 private:
  template <class Part>
  using ByName = std::map<std::string, std::shared_ptr<Part>, std::less<>>;

  void carry_out(const GrantGiven& given);
  void carry_out(const GrantTaken& taken);
  void carry_out(const GroupJoined& joined);
  void carry_out(const GroupLeft& left);
  void carry_out(const GroupDropped& dropped);

  ByName<std::vector<Grant>> given_;  // Each is sorted, and not empty.
  ByName<AccountGroup> groups_;
};

// Null if the change is to a group.
[[nodiscard]] const Grant* grant_in(const GrantChange& change);
// Whether the change can take a right away from an account.
[[nodiscard]] bool narrows(const GrantChange& change);
// Whether whoever has the first right also has the second.
[[nodiscard]] constexpr bool includes(Right held, Right wanted) {
  return held == wanted || held == Right::write;
}

[[nodiscard]] std::string_view name_of(Right right);
// Throws Misuse.
[[nodiscard]] Right right_named(std::string_view name);

}  // namespace strake
