#include "serving/seek.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/branch.hpp"

namespace strake::serving {
namespace {

class Seeker {
 public:
  explicit Seeker(Extras& extras) : extras_(extras), budget_(extras.fetch().reach_bytes) {}

  // Adds what the seek needs of `page`, and gives the page that it goes on to, if any.
  std::optional<PageId> visit(const protocol::Seek& seek, PageId page) try {
    const auto image = extras_.image(page);
    if (!image) return std::nullopt;
    if (const auto branch = tree::branch_in(page, image->find(tree::branch_serial))) {
      if (!take_whole(page, *image)) return std::nullopt;  // A branch has its page to itself.
      return branch->child_for(seek.key);
    }
    if (!take(page, *image, seek.bucket) || !take(page, *image, tree::header_serial)) {
      return std::nullopt;
    }
    const bool scans = seek.bucket == tree::header_serial;
    if (scans || (seek.whole_leaf && page != seek.from)) take_whole(page, *image);
    const PageId donor = tree::donor_in(image->find(tree::header_serial));
    if (const auto left = donor != 0 ? extras_.image(donor) : std::nullopt) {
      scans ? take_whole(donor, *left) : take(donor, *left, seek.bucket);
    }
    return std::nullopt;
  } catch (const Corrupt&) {
    return std::nullopt;
  }

 private:
  bool spend(std::size_t bytes) {
    if (bytes > budget_) return false;
    budget_ -= bytes;
    return true;
  }

  bool take(PageId page, const PageView& image, Serial serial) {
    if (extras_.has(object_id(page, serial))) return true;
    const auto object = image.find(serial);
    if (!spend(Page::footprint(object ? object->bytes.size() : 0))) return false;
    extras_.add(object_id(page, serial));
    return true;
  }

  bool take_whole(PageId page, const PageView& image) {
    if (extras_.has(object_id(page, tree::branch_serial))) return true;
    if (!spend(image.size())) return false;
    extras_.add_whole(page);
    return true;
  }

  Extras& extras_;
  std::size_t budget_;
};

}  // namespace

void seek(Extras& extras) {
  std::vector<const protocol::Seek*> seeks;
  std::vector<PageId> pages;  // Where each has got to.
  for (const protocol::Seek& seek : extras.fetch().seeks) {
    seeks.push_back(&seek);
    pages.push_back(seek.from);
  }
  Seeker seeker(extras);
  for (unsigned level = 0; level < tree::most_levels && !seeks.empty(); ++level) {
    extras.load(pages);
    std::size_t left = 0;
    for (std::size_t i = 0; i < seeks.size(); ++i) {
      const auto next = seeker.visit(*seeks[i], pages[i]);
      if (!next) continue;
      probe<"tree descended by the server">();
      seeks[left] = seeks[i];
      pages[left++] = *next;
    }
    seeks.resize(left);
    pages.resize(left);
  }
}

}  // namespace strake::serving
