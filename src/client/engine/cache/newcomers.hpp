#pragma once
#include <array>
#include <vector>

#include "engine/cache/usage.hpp"
#include "model/address.hpp"

namespace strake::client {

// Decides whether a page that the cache lacks is worth tracking. A copy that no later transaction
// uses costs both ends its tracking, its notices and its eviction, and saves nothing.
//
// So each new copy is on trial until it is used again. For each kind of Past an account says
// whether the trials of such pages pay. While they do, those pages are welcome. Otherwise they pass
// the cache by and are only remembered, which gives them another Past when they come back.
class Newcomers {
 public:
  // Of the cache, in bytes.
  explicit Newcomers(std::size_t capacity);

  [[nodiscard]] bool is_welcome(PageId page) const;

  // A transaction has let go of what it has read. Any use from now on is another's.
  void begin_round() { ++round_; }
  // A reply has brought a page that the cache had no tracked copy of. `trial` is of the copy that
  // it is to keep, if any.
  void on_sighting(PageId page, CommitNumber version, Usage* trial);
  // These three are of a tracked copy.
  void on_use(Usage& usage);
  void on_notice(const Usage& usage);
  void on_departure(PageId page, CommitNumber version, Usage& usage);

 private:
  struct Sighting {
    PageId page = 0;
    std::uint32_t version = 0;  // Its low bits.
    std::uint32_t round = 0;
    Past past = Past::unknown;
  };

  [[nodiscard]] std::size_t place_of(PageId page) const;
  [[nodiscard]] Sighting& sighting_for(PageId page);
  [[nodiscard]] Past past_of(PageId page) const;
  void adjust(Past past, int notices);

  std::size_t places_;
  // Empty until the first debt. Each row of places is empty until it is first written, so that a
  // client with few pages spends little. A sighting ousts the last in its place.
  std::vector<std::vector<Sighting>> sightings_;
  std::uint32_t round_ = 1;
  std::array<int, kinds_of_past> balances_{};  // In notices.
};

}  // namespace strake::client
