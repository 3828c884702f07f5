#pragma once
#include <compare>
#include <vector>

#include "model/redo.hpp"

// Whose each page of a tree or a chunk is. All trees share one file, and all chunks another, so a
// page's extent does not tell. The commit that first writes such a page names its owner in an
// *owner order*: a patch of an object that never exists. So whatever carries commits also carries
// owners, and the page of orders stays empty. docs/internals/rights.md has the rules.
namespace strake {

// Logs, checkpoints and backups store this, so a change to it changes those formats.
class Owner {
 public:
  enum class Kind : std::uint8_t {
    unknown,    // The page is unwritten, or an earlier format wrote it.
    tree,       // The value is the tree's root.
    chunk,      // The value is the id of its stub, or of its upload's record.
    upload,     // The page is a record's. The value is the tag of a limited uploader, or zero.
    published,  // The page was a record's. The value is the id of the stub that replaced it.
    nobody,     // An earlier format wrote the page, and nothing refers to it.
    list,       // Like a chunk, but its bytes list the object's chunks.
  };
  struct Encoded {
    std::uint8_t kind = 0;
    std::uint64_t value = 0;
  };
  static constexpr std::size_t stored_size = sizeof(Kind) + sizeof(std::uint64_t);

  Owner() = default;
  constexpr Owner(Kind kind, std::uint64_t value) : kind_(kind), value_(value) {}
  constexpr Owner(Kind kind, ObjectId id) : Owner(kind, static_cast<std::uint64_t>(id)) {}
  [[nodiscard]] static Owner parse(Encoded encoded);  // Throws Malformed.
  [[nodiscard]] Encoded encoded() const { return {static_cast<std::uint8_t>(kind_), value_}; }

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] std::uint64_t value() const { return value_; }
  [[nodiscard]] ObjectId object() const { return ObjectId{value_}; }
  [[nodiscard]] bool is_chunk_or_list() const {
    return kind_ == Kind::chunk || kind_ == Kind::list;
  }
  [[nodiscard]] bool is_known() const { return kind_ != Kind::unknown; }
  bool operator==(const Owner&) const = default;

 private:
  Kind kind_ = Kind::unknown;
  std::uint64_t value_ = 0;
};

// The owners of an extent's first pages. Checkpoints and backups store this.
struct ExtentOwners {
  ExtentIndex extent = 0;
  std::vector<Owner> owners;
};

struct OwnerOrder {
  PageId page = 0;
  Owner owner;
};

// Orders are added by ascending page.
void add_order(RedoBuilder& redo, OwnerOrder order);
// From the redo of the page `owner_orders`, by ascending page. Throws Malformed if it has any other
// record.
[[nodiscard]] std::vector<OwnerOrder> orders_in(const PageRedo& redo);
// The part's redo for that page, or null.
[[nodiscard]] const PageRedo* owner_redo_in(const Redo& part);

}  // namespace strake
