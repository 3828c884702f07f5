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

// A bucket begins with what its first key is bound to. Nothing for any other object.
Bytes first_key_of(const Object& bucket) {
  if (bucket.kind != Kind::internal || bucket.serial < tree::first_bucket_serial) return {};
  return bucket.bytes.first(std::min(bucket.bytes.size(), sizeof(ObjectId)));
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
    const auto image = extras.image(page);
    const auto chunk = image ? image->find(chunk_serial) : std::nullopt;
    if (!chunk) continue;
    probe<"chunk sent with its stub">();
    extras.add_whole(page);
    each(chunk->bytes);
  }
}

// Goes breadth first, and meets each object once. So each level is a stretch of `reached_`.
class Follower {
 public:
  Follower(Extras& extras, std::size_t budget)
      : extras_(extras), page_limit_(extras.reply().page_limit), budget_(budget) {}

  // The client has these objects, but not what they refer to. This comes before all else.
  void start_from(std::span<const protocol::PageRequest> requests) {
    for (const protocol::PageRequest& request : requests) {
      const auto image = request.objects.empty() ? std::nullopt : extras_.image(request.page);
      if (!image) continue;
      image->for_each_in(request.objects, [&](const Object& object) {
        const ObjectId id = object_id(request.page, object.serial);
        reached_.add(id);
        found_.push_back({id, object.kind == Kind::plain ? object.bytes : first_key_of(object)});
      });
    }
    next_begins_ = reached_.size();
    for (const Found& found : found_) add_references(found.bytes);
  }

  void add_to_next(ObjectId id) { reached_.add(id); }

  // Takes the live objects of the next level if they all fit, and says whether there were any.
  bool take_whole_level() {
    const std::span<const ObjectId> level = begin_level();
    if (level.empty() || !could_fit(level.size())) return false;
    extras_.warm(level);
    for (const ObjectId id : level) {
      const auto image = extras_.image(page_of(id));
      const auto object = image ? image->find(serial_of(id)) : std::nullopt;
      if (is_users(object) && !afford(id, object)) return false;
    }
    finish_level([&] { return could_fit(next_size()); });
    return !found_.empty();
  }

  // Takes as much of the next level as fits, and says whether that was all of it.
  bool take_level(bool descend) {
    std::span<const ObjectId> rest = begin_level();
    rest = rest.first(std::min(rest.size(), most_in_a_level()));
    bool all = true;
    while (all && !rest.empty()) {
      const auto some = rest.first(std::min(rest.size(), loaded_together));
      rest = rest.subspan(some.size());
      load(some);
      all = std::ranges::all_of(some, [&](ObjectId id) {
        const auto image = extras_.image(page_of(id));
        return !image || afford(id, image->find(serial_of(id)));
      });
    }
    finish_level([&] { return descend; });
    return all;
  }

  [[nodiscard]] bool has_next() const { return next_size() > 0; }

 private:
  // Few enough that little is read from disk that the budget then has no room for.
  static constexpr std::size_t loaded_together = 256;
  static constexpr std::uint32_t usual_objects = 128;

  struct Found {
    ObjectId id{};
    Bytes bytes;  // To look for references in. They belong to a page that `extras_` keeps.
  };

  [[nodiscard]] std::size_t next_size() const { return reached_.size() - next_begins_; }
  // One more than could fit, so that it shows if they do not.
  [[nodiscard]] std::size_t most_in_a_level() const { return (budget_ / followed_overhead) + 1; }

  [[nodiscard]] bool could_fit(std::size_t objects) const {
    return objects * (followed_overhead + least_object) <= budget_;
  }

  // What it gives is valid until another object is reached.
  [[nodiscard]] std::span<const ObjectId> begin_level() {
    found_.clear();
    chunks_.clear();
    return reached_.ids().subspan(std::exchange(next_begins_, reached_.size()));
  }

  void load(std::span<const ObjectId> ids) {
    SmallVector<PageId, loaded_together> pages;
    std::ranges::transform(ids, std::back_inserter(pages), page_of);
    extras_.load({pages.data(), pages.size()});
    extras_.warm(ids);
  }

  void add_references(Bytes bytes) {
    const std::size_t most = next_begins_ + most_in_a_level();
    for_each_reference(bytes, page_limit_, [&](ObjectId id) {
      if (reached_.size() < most) reached_.add(id);
    });
  }

  // A large object whose chunks do not fit goes without them.
  bool afford(ObjectId id, const std::optional<Object>& object) {
    const std::size_t cost = followed_overhead + (object ? object->bytes.size() : 0);
    if (cost > budget_) return false;
    budget_ -= cost;
    const bool plain = object && object->kind == Kind::plain;
    found_.push_back({id, plain ? object->bytes : Bytes()});
    warm(found_.back().bytes);
    if (object && object->kind == Kind::stub) {
      std::ranges::copy(afford_chunks(*object, budget_), std::back_inserter(chunks_));
    }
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
    if (!chunks_.empty()) take_chunks(extras_, chunks_, scan);
  }

  Extras& extras_;
  const PageId page_limit_;
  std::size_t budget_;
  Numbering<ObjectId, usual_objects> reached_;
  std::size_t next_begins_ = 0;
  SmallVector<Found, usual_objects> found_;  // Of this level, as are the chunks.
  std::vector<PageId> chunks_;
};

}  // namespace

void guess(Extras& extras) {
  Follower follower(extras, extras.fetch().follow_bytes);
  follower.start_from(extras.fetch().pages);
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
    if (!reply.content.has_stubs()) continue;
    reply.content.for_each_in(named, [&](const Object& object) {
      std::ranges::copy(afford_chunks(object, budget), std::back_inserter(pages));
    });
  }
  take_chunks(extras, pages, [](Bytes /*chunk*/) {});
}

}  // namespace strake::serving
