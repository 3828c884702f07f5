#pragma once
#include <optional>
#include <string_view>
#include <vector>

#include "engine/part.hpp"

namespace strake::client {

// Stands for one account in one history of one database. No page is shared between scopes.
enum class Scope : std::uint64_t {};

[[nodiscard]] Scope scope_of(std::string_view database, std::uint64_t history,
                             std::string_view account);

// Names a committed state of a page. Two copies of a database that have gone their own ways use the
// same commit numbers, but never in the same epoch.
struct PageStamp {
  PageId page = 0;
  CommitNumber version = 0;  // The last commit to the page in that state.
  std::uint64_t epoch = 0;   // In which that commit was made.
  bool operator==(const PageStamp&) const = default;
};

struct StoredPage {
  PageStamp stamp;
  Part part;

  // Its bytes for storing, with a checksum that also covers the scope.
  [[nodiscard]] Buffer seal(Scope scope) const;
  // Nothing unless seal() gave these very bytes, for this scope and page.
  [[nodiscard]] static std::optional<StoredPage> unseal(Scope scope, PageId page, Bytes sealed);

  // Becomes what should be kept, now that `other` has been seen of the same page.
  void absorb(StoredPage other);
};

// Where a client keeps pages for later processes. It may forget any of them, give an older or a
// newer one than it was last given, and list what it does not have. So it reports no errors. Any
// thread may call it.
class CacheStore {
 public:
  // How many pages list() gives at most, on each side.
  static constexpr std::size_t most_listed = 8192;

  virtual ~CacheStore() = default;

  // These may wait for a disk, so they are called without the client's mutex.
  // Those of the pages that it has, in the same order.
  [[nodiscard]] virtual std::vector<StoredPage> load(Scope scope,
                                                     std::span<const PageId> pages) = 0;
  // What it has nearest to a page.
  [[nodiscard]] virtual std::vector<PageStamp> list(Scope scope, PageId around) = 0;

  // These never wait for a disk.
  virtual void save(Scope scope, StoredPage page) = 0;
  // How often it has found damage, or could not read or write.
  [[nodiscard]] virtual std::uint64_t failures() const = 0;
};

}  // namespace strake::client
