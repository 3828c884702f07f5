#include "serving/follow.hpp"

#include <algorithm>

#include "base/probe.hpp"
#include "model/branch.hpp"
#include "model/references.hpp"
#include "model/stub.hpp"

namespace strake::serving {
namespace {

// A level whose objects could fit only if they were smaller than this is not looked up.
constexpr std::size_t least_object = 32;

bool is_users(const std::optional<Object>& object) {
  return object && object->kind != Kind::internal;
}

// Takes the chunks' bytes from `budget`, if they fit. Gives their pages.
std::vector<PageId> afford_chunks(const Object& object, std::size_t& budget) {
  auto stub = Stub::direct(object);
  if (!stub || stub->size > budget) return {};
  budget -= stub->size;
  return std::move(stub->pages);
}

// Calls `each(Bytes)` for those that are to be had.
template <class Each>
void take_chunks(Extras& extras, std::span<const PageId> pages, Each each) {
  extras.load(pages);
  for (const PageId page : pages) {
    const PageView* image = extras.image(page);
    const auto chunk = image != nullptr ? image->find(chunk_serial) : std::nullopt;
    if (!chunk) continue;
    probe<"chunk sent with its stub">();
    extras.add_whole(page);
    each(chunk->bytes);
  }
}

// Goes breadth first, and meets each object once.
class Follower {
 public:
  Follower(Extras& extras, std::size_t budget) : extras_(extras), budget_(budget) {}

  // The client has the object, but not what it refers to.
  void start_from(PageId page, const Object& object) {
    reached_.insert(object_id(page, object.serial));
    object.kind == Kind::plain ? add_references(object.bytes) : start_from_key(object);
  }

  // A bucket begins with what its first key is bound to.
  void start_from_key(const Object& bucket) {
    if (bucket.kind == Kind::internal && bucket.serial >= tree::first_bucket_serial) {
      add_references(bucket.bytes.first(std::min(bucket.bytes.size(), sizeof(ObjectId))));
    }
  }

  void add_to_next(ObjectId id) {
    if (reached_.empty()) reached_.reserve(usual_objects);
    if (reached_.insert(id).second) next_.push_back(id);
  }

  void add_references(Bytes bytes) {
    for_each_reference(bytes, extras_.reply().page_limit, [&](ObjectId id) {
      if (next_.size() < most_in_a_level()) add_to_next(id);
    });
  }

  // Takes the live objects of the next level if they all fit, and says whether there were any.
  bool take_whole_level() {
    begin_level();
    if (!could_fit(level_)) return false;
    extras_.warm(level_);
    for (const ObjectId id : level_) {
      const PageView* image = extras_.image(page_of(id));
      const auto object = image != nullptr ? image->find(serial_of(id)) : std::nullopt;
      if (is_users(object) && !afford(id, object)) return false;
    }
    finish_level([&] { return could_fit(next_); });
    return !found_.empty();
  }

  // Takes as much of the next level as fits, and says whether that was all of it.
  bool take_level(bool descend) {
    begin_level();
    level_.resize(std::min(level_.size(), most_in_a_level()));
    const bool all = std::ranges::all_of(level_, [&](const ObjectId& id) {
      if ((&id - level_.data()) % loaded_together == 0) load_from(&id);
      const PageView* image = extras_.image(page_of(id));
      return image == nullptr || afford(id, image->find(serial_of(id)));
    });
    finish_level([&] { return descend; });
    return all;
  }

  [[nodiscard]] bool has_next() const { return !next_.empty(); }

 private:
  // Few enough that little is read from disk that the budget then has no room for.
  static constexpr std::ptrdiff_t loaded_together = 256;
  static constexpr std::size_t usual_objects = 100;

  struct Found {
    ObjectId id{};
    Bytes bytes;  // If it is plain. They point into an image that `extras_` keeps.
  };

  // One more than could fit, so that it shows if they do not.
  [[nodiscard]] std::size_t most_in_a_level() const { return (budget_ / followed_overhead) + 1; }

  [[nodiscard]] bool could_fit(const std::vector<ObjectId>& level) const {
    return level.size() * (followed_overhead + least_object) <= budget_;
  }

  void begin_level() {
    level_.swap(next_);
    next_.clear();
    found_.clear();
    chunks_.clear();
  }

  void load_from(const ObjectId* first) {
    const auto rest = std::span(level_).subspan(first - level_.data());
    std::vector<PageId> pages;
    for (const ObjectId id : rest.first(std::min<std::size_t>(rest.size(), loaded_together))) {
      pages.push_back(page_of(id));
    }
    extras_.load(pages);
  }

  // A large object whose chunks do not fit goes without them.
  bool afford(ObjectId id, const std::optional<Object>& object) {
    const std::size_t cost = followed_overhead + (object ? object->bytes.size() : 0);
    if (cost > budget_) return false;
    budget_ -= cost;
    const bool plain = object && object->kind == Kind::plain;
    found_.push_back({id, plain ? object->bytes : Bytes()});
    warm(found_.back().bytes);
    if (object) std::ranges::copy(afford_chunks(*object, budget_), std::back_inserter(chunks_));
    return true;
  }

  // Looks for references for as long as `descend()` holds.
  template <class Descend>
  void finish_level(Descend descend) {
    const auto scan = [&](Bytes bytes) {
      if (descend()) add_references(bytes);
    };
    for (const Found& found : found_) {
      extras_.add(found.id);
      scan(found.bytes);
    }
    take_chunks(extras_, chunks_, scan);
  }

  Extras& extras_;
  std::size_t budget_;
  HashSet<ObjectId> reached_;
  std::vector<ObjectId> level_;
  std::vector<ObjectId> next_;
  std::vector<Found> found_;  // Of this level, as are the chunks.
  std::vector<PageId> chunks_;
};

}  // namespace

void guess(Extras& extras) {
  Follower follower(extras, extras.fetch().follow_bytes);
  for (const protocol::PageRequest& request : extras.fetch().pages) {
    const PageView* image = request.objects.empty() ? nullptr : extras.image(request.page);
    if (image == nullptr) continue;
    image->for_each_in(request.objects,
                       [&](const Object& object) { follower.start_from(request.page, object); });
  }
  for (const ObjectId id : extras.fetch().siblings) follower.add_to_next(id);
  if (!extras.fetch().siblings.empty()) {
    while (follower.has_next() && follower.take_level(true)) probe<"siblings followed">();
    return;
  }
  while (follower.take_whole_level()) probe<"references followed">();
}

bool follow_leads(Extras& extras) {
  Follower follower(extras, extras.fetch().reach_bytes);
  std::span<const protocol::Lead> leads = extras.fetch().leads;
  for (std::uint32_t depth = 0; follower.has_next() || !leads.empty(); --depth) {
    if (!follower.has_next()) depth = leads.front().depth;
    for (; !leads.empty() && leads.front().depth >= depth; leads = leads.subspan(1)) {
      follower.add_to_next(leads.front().id);
    }
    probe<"lead followed">();
    if (!follower.take_level(depth > 0) || extras.gave_up()) return false;
  }
  return !extras.is_full();
}

void add_chunks(Extras& extras) {
  std::size_t budget = extras.fetch().reach_bytes;
  std::vector<PageId> pages;
  for (auto request = extras.fetch().pages.begin(); const auto& reply : extras.reply().pages) {
    const ObjectSet& named = request++->objects;
    if (!reply.content.whole()) continue;
    reply.content.for_each_in(named, [&](const Object& object) {
      std::ranges::copy(afford_chunks(object, budget), std::back_inserter(pages));
    });
  }
  take_chunks(extras, pages, [](Bytes /*chunk*/) {});
}

}  // namespace strake::serving
