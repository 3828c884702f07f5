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
    chunk,      // The value is the page of its stub, or of its upload's record.
    upload,     // The page is a record's. The value is the tag of a limited uploader, or zero.
    published,  // The page was a record's. The value is the page of the stub that replaced it.
    nobody,     // An earlier format wrote the page, and nothing refers to it.
  };
  static constexpr int value_bits = 56;
  static constexpr std::uint64_t value_mask = (std::uint64_t{1} << value_bits) - 1;

  Owner() = default;
  constexpr Owner(Kind kind, std::uint64_t value)
      : bits_(static_cast<std::uint64_t>(kind) << value_bits | value) {}
  [[nodiscard]] static Owner parse(std::uint64_t bits);  // Throws Malformed.
  [[nodiscard]] std::uint64_t encoded() const { return bits_; }

  [[nodiscard]] Kind kind() const { return static_cast<Kind>(bits_ >> value_bits); }
  [[nodiscard]] std::uint64_t value() const { return bits_ & value_mask; }
  [[nodiscard]] PageId page() const { return static_cast<PageId>(bits_); }
  [[nodiscard]] bool is_known() const { return bits_ != 0; }
  bool operator==(const Owner&) const = default;

 private:
  std::uint64_t bits_ = 0;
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
