#pragma once
#include <string>

#include "model/page.hpp"

namespace strake {

// What is left of a page whose stored image cannot be read: the objects that have been written
// whole since, and the rest of its redo, in case that image can be read again one day. It is stored
// and sent in the page's place:
//
//   u64 1 << 63 | size of `objects`, their image, `loss`
struct Remnant {
  struct Loss {
    // The `commit` of a reader's copy if the image was not read this time, since another thread was
    // trying it.
    static constexpr CommitNumber untried = ~CommitNumber{0};
    // That of what a limited account is sent in place of a page that it may not read.
    static constexpr CommitNumber forbidden = untried - 1;

    std::string cause;                     // For the user. It names the place.
    ObjectSet serials = ObjectSet::all();  // Those of which nothing is known.
    bool one_object = false;  // The page holds no other, so a put or an erase makes it whole.
    // The damaged image, as its row of the page table had it. That may be a remnant too. Zero in a
    // reader's copy, which keeps no records.
    CommitNumber commit = 0;
    std::uint64_t location = 0;
    // What has happened to that image's objects: redo records, in the order of their commits.
    std::vector<std::byte> records;

    [[noreturn]] void raise() const;  // Throws Corrupt, or Denied if the page is forbidden.
  };

  Page objects;
  Loss loss;

  [[nodiscard]] static bool is_encoded_in(Bytes image);
  [[nodiscard]] static Remnant parse(const Buffer& image);  // Throws Malformed.
  // Nothing if the page is whole.
  [[nodiscard]] static std::optional<Remnant> of(const Page& page);
  // A whole page, if no serial is lost.
  [[nodiscard]] Page as_page() const;
  // Whether anything is known of the page's objects.
  [[nodiscard]] bool tells_anything() const { return objects.size() > 0 || !loss.serials.is_all(); }
  // Whether it was sent in place of a page that the account may not read.
  [[nodiscard]] static bool is_denial(const Page& page);
  // The objects that are known, of any page.
  [[nodiscard]] static Page known_part(const Page& page);
};

}  // namespace strake
