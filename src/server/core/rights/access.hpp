#pragma once
#include <memory>

#include "core/rights/catalogue_names.hpp"
#include "protocol/check_outs.hpp"
#include "protocol/failure.hpp"
#include "store/state/page_owners.hpp"

namespace strake::core {

// The grants to one account or group. A group's members share it.
class GrantTable {
 public:
  explicit GrantTable(std::span<const Grant> grants);

  [[nodiscard]] bool allows(Right right, Resource resource) const;
  [[nodiscard]] bool allows_writing_any(Resource::Kind kind) const;
  [[nodiscard]] std::span<const std::pair<Resource, Right>> grants() const { return grants_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  using RightSet = std::uint8_t;

  std::vector<std::pair<Resource, Right>> grants_;
  HashMap<std::uint64_t, RightSet> files_;
  HashMap<std::uint64_t, RightSet> indexes_;  // By root.
  std::uint64_t digest_ = 0;
};

// What one limited account may do. It never changes, so any thread may use it.
class Rights {
 public:
  using Tables = std::vector<std::shared_ptr<const GrantTable>>;

  Rights(std::string account, std::uint64_t tag, std::chrono::system_clock::time_point added,
         Tables tables, const storage::PageOwners& owners, CatalogueNames& names);

  // Marks the account's uploads, until they are published.
  [[nodiscard]] std::uint64_t tag() const { return tag_; }
  [[nodiscard]] const storage::PageOwners& owners() const { return owners_; }

  [[nodiscard]] bool allow(Right right, Resource resource) const;
  [[nodiscard]] bool allow(Right right, FileId file) const {
    return allow(right, resource_of(file));
  }
  [[nodiscard]] bool allow(Right right, PageId page) const;
  [[nodiscard]] bool allow_writing_any(Resource::Kind kind) const;
  // A check-out goes by its account's name, so that a new secret does not cost it. But one that is
  // older than the account is its own only if it could have taken it.
  [[nodiscard]] bool own(const protocol::CheckedOut& check_out) const;
  // Whether these allow all that `others` do.
  [[nodiscard]] bool include(const Rights& others) const;
  // The same for the same account and grants, on every member and after a restart.
  [[nodiscard]] std::uint64_t digest() const;

  // Denied, naming the file or index.
  [[nodiscard]] protocol::Failure denial(Right right, Resource resource) const;
  [[nodiscard]] protocol::Failure denial(Right right, FileId file) const {
    return denial(right, resource_of(file));
  }
  [[nodiscard]] protocol::Failure denial(Right right, PageId page) const;
  // For what no grant allows. `action` follows "may not".
  [[nodiscard]] protocol::Failure denial(std::string_view action) const;

 private:
  [[nodiscard]] static Resource resource_of(FileId file) {
    return {Resource::Kind::file, static_cast<std::uint64_t>(file)};
  }

  std::string account_;
  std::uint64_t tag_;
  std::chrono::system_clock::time_point added_;
  Tables tables_;
  const storage::PageOwners& owners_;
  CatalogueNames& names_;
};

// The one question to ask before anything is told of a file, an index or a page. `rights` is null
// for an account that is not limited.
template <class Subject>
[[nodiscard]] bool may_read(const Rights* rights, Subject subject) {
  return rights == nullptr || rights->allow(Right::read, subject);
}

}  // namespace strake::core
