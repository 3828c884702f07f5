#pragma once
#include <memory>

#include "base/latch.hpp"
#include "core/rights/catalogue_names.hpp"
#include "protocol/failure.hpp"
#include "store/state/page_owners.hpp"

namespace strake::core {

// What one limited account may do. It never changes, so any thread may use it.
class Rights {
 public:
  Rights(std::string account, std::uint64_t tag, std::span<const Grant> held,
         const storage::PageOwners& owners, CatalogueNames& names);

  // Marks the account's uploads, until they are published.
  [[nodiscard]] std::uint64_t tag() const { return tag_; }
  [[nodiscard]] const storage::PageOwners& owners() const { return owners_; }

  [[nodiscard]] bool allow(Right right, Resource resource) const;
  [[nodiscard]] bool allow(Right right, FileId file) const {
    return allow(right, resource_of(file));
  }
  [[nodiscard]] bool allow(Right right, PageId page) const;
  [[nodiscard]] bool allow_writing_any(Resource::Kind kind) const;
  // Whether these allow all that `others` do.
  [[nodiscard]] bool include(const Rights& others) const;

  // Denied, naming the file or index.
  [[nodiscard]] protocol::Failure denial(Right right, Resource resource) const;
  [[nodiscard]] protocol::Failure denial(Right right, FileId file) const {
    return denial(right, resource_of(file));
  }
  [[nodiscard]] protocol::Failure denial(Right right, PageId page) const;
  // For what no grant allows. `action` follows "may not".
  [[nodiscard]] protocol::Failure denial(std::string_view action) const;

 private:
  using RightSet = std::uint8_t;

  [[nodiscard]] static Resource resource_of(FileId file) {
    return {Resource::Kind::file, static_cast<std::uint64_t>(file)};
  }

  std::string account_;
  std::uint64_t tag_;
  HashMap<std::uint64_t, RightSet> files_;
  HashMap<std::uint64_t, RightSet> indexes_;  // By root.
  const storage::PageOwners& owners_;
  CatalogueNames& names_;
};

// A limited account's present Rights, which its sessions share. They only grow while a session is
// open, since taking one away ends the account's sessions. Thread-safe.
class Access {
 public:
  explicit Access(std::shared_ptr<const Rights> rights) : rights_(std::move(rights)) {}

  [[nodiscard]] std::shared_ptr<const Rights> rights() const {
    const Latched latched(latch_);
    return rights_;
  }
  // These two are for the core, which alone changes them.
  [[nodiscard]] const Rights* rights_in_core() const STRAKE_UNCHECKED { return rights_.get(); }
  void set(std::shared_ptr<const Rights> rights) {
    const Latched latched(latch_);
    rights_.swap(rights);
  }

 private:
  mutable Latch latch_;
  std::shared_ptr<const Rights> rights_ STRAKE_GUARDED_BY(latch_);
};

// Null if the session has no Access, as its account is not limited.
[[nodiscard]] inline std::shared_ptr<const Rights> rights_in(
    const std::shared_ptr<const Access>& access) {
  return access ? access->rights() : nullptr;
}

// The one question to ask before anything is told of a file, an index or a page. `rights` is null
// for an account that is not limited.
template <class Subject>
[[nodiscard]] bool may_read(const Rights* rights, Subject subject) {
  return rights == nullptr || rights->allow(Right::read, subject);
}

}  // namespace strake::core
