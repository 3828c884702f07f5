#include "core/revisions/comparison.hpp"

#include <strake/errors.hpp>

#include "core/revisions/large_objects.hpp"
#include "model/bucket.hpp"
#include "model/remnant.hpp"

namespace strake::core {
namespace {

constexpr std::size_t pages_per_comparison = 64;
constexpr std::size_t most_compared_bytes = 32 * limits::mib;
constexpr std::size_t most_bytes_at_once = 4 * limits::mib;

using Stored = std::optional<Object>;

// Calls `each(serial, before, after)` for the objects that differ as they are stored. A large
// object's stub changes whenever its chunks do.
template <class Each>
void for_each_difference(const Page& from, const Page& to, Each each) {
  std::size_t i = 0;
  std::size_t k = 0;
  while (i < from.count() || k < to.count()) {
    const Stored before = i < from.count() ? Stored(from[i]) : std::nullopt;
    const Stored after = k < to.count() ? Stored(to[k]) : std::nullopt;
    if (before && (!after || before->serial < after->serial)) {
      each(from[i++].serial, before, Stored());
    } else if (!before || !after || after->serial < before->serial) {
      each(to[k++].serial, Stored(), after);
    } else {
      if (before->kind != after->kind || !std::ranges::equal(before->bytes, after->bytes)) {
        each(before->serial, before, after);
      }
      ++i;
      ++k;
    }
  }
}

// Whether the key's leaf is that page, or has it as its donor.
bool leads_to(Store& store, const Snapshot& state, PageId root, tree::Key key, PageId wanted) {
  PageId id = root;
  for (unsigned level = 0; level <= tree::most_levels; ++level) {
    if (id == wanted) return level > 0;
    const Page node = store.read(id, state, /*bulk=*/false);
    const auto branch = tree::branch_in(id, node.find(tree::branch_serial));
    if (!branch) {
      const auto header = node.find(tree::header_serial);
      return header && tree::LeafHeader::parse(header->bytes).donor == wanted;
    }
    id = branch->child_for(key);
  }
  return false;
}

// No page names its tree. But its keys lie under their hashes, which are seeded with the root.
// Those of a few keys may fit by chance.
bool has_keys_of(Store& store, const Snapshot& state, PageId root, PageId id, const Page& page) {
  constexpr std::size_t enough = 4;
  const std::size_t first = page.lower_bound(tree::first_bucket_serial);
  const std::size_t count = std::min(page.count() - first, enough);
  tree::Key key;
  for (std::size_t index = first; index < first + count; ++index) {
    Bytes bucket = page[index].bytes;
    key = tree::take<tree::Value>(bucket).second;
    if (tree::bucket_serial(root, key) != page[index].serial) return false;
  }
  return count == 0 || count == enough || leads_to(store, state, root, key, id);
}

class Comparer {
 public:
  Comparer(Store& store, const Comparison& comparison) : store_(store), job_(comparison) {}

  protocol::Reply run() && {
    found_.next = job_.next;
    for (const auto& [pages, file] : job_.stretches) {
      if (!visit(pages, file)) break;
    }
    compare_waiting();
    // The versions that it went by are right only if both have lasted.
    if (job_.from.expired() || job_.to.expired()) {
      throw SnapshotExpired(
          "a state that was being compared has expired or been dropped; run the view again");
    }
    if (damage_) return protocol::Failure{protocol::Cause::corrupt, *damage_};
    return std::move(found_);
  }

 private:
  // If not, the next reply begins with the first page that it had no room for.
  bool has_room_for(PageId page) {
    if (!damage_ && told_bytes_ < limits::reply_bytes && read_bytes_ < most_compared_bytes)
      return true;
    found_.next = std::min(page, found_.next.value_or(page));
    return false;
  }

  // Says whether the reply has room for more.
  bool visit(PageRun pages, FileId file) {
    const auto* listing = std::get_if<protocol::Compare::Pages>(&job_.what);
    const auto [earlier, later] = std::ranges::minmax(job_.from, job_.to, {}, &Snapshot::commit);
    const CommitNumber since = listing != nullptr ? listing->since : earlier.commit();
    for (PageId page = pages.first; page - pages.first < pages.count; ++page) {
      if (store_.head(page) <= since || store_.version(page, later) <= since) continue;
      if (!may_read(job_.rights.get(), page)) continue;
      if (!has_room_for(page)) return false;
      if (listing != nullptr) {
        found_.pages.push_back(page);
        told_bytes_ += sizeof page;
        continue;
      }
      waiting_.push_back(page);
      files_.push_back(file);
      if (waiting_.size() == pages_per_comparison) compare_waiting();
    }
    return true;
  }

  void compare_waiting() {
    for (std::size_t done = 0; done < waiting_.size() && has_room_for(waiting_[done]);) {
      auto some = std::span(waiting_).subspan(done);
      for (const Snapshot* state : {&job_.from, &job_.to})
        some = some.first(store_.fitting(some, *state, most_bytes_at_once));
      compare_pages(some, std::span(files_).subspan(done));
      done += some.size();
    }
    waiting_.clear();
    files_.clear();
  }

  void compare_pages(std::span<const PageId> ids, std::span<const FileId> files) {
    const std::vector<Page> from = store_.read(ids, job_.from, /*bulk=*/true);
    const std::vector<Page> to = store_.read(ids, job_.to, /*bulk=*/true);
    const auto* keys = std::get_if<protocol::Compare::Keys>(&job_.what);
    for (std::size_t i = 0; i < ids.size(); ++i) {
      if (!has_room_for(ids[i])) break;
      if (const auto left = Remnant::of(from[i].whole() ? to[i] : from[i])) {
        damage_ = left->loss.cause;
        break;
      }
      read_bytes_ += from[i].size() + to[i].size();
      if (keys == nullptr) {
        compare_objects(ids[i], files[i], from[i], to[i]);
      } else if (has_keys_of(store_, job_.from, keys->root, ids[i], from[i]) &&
                 has_keys_of(store_, job_.to, keys->root, ids[i], to[i])) {
        for_each_difference(from[i], to[i], std::bind_front(&Comparer::compare_buckets, this));
      }
    }
  }

  void compare_objects(PageId page, FileId file, const Page& from, const Page& to) {
    for_each_difference(from, to, [&](Serial serial, const Stored& before, const Stored& after) {
      if (before && after) {
        const ChunkVerdict verdict =
            compare_chunks(store_, job_.rights.get(), {job_.from, *before}, {job_.to, *after});
        read_bytes_ += verdict.read_bytes;
        if (verdict.damage) damage_ = verdict.damage;
        if (verdict.same) return;
      }
      using enum Difference::Kind;
      const Difference::Kind if_there_before = after ? changed : erased;
      found_.objects.push_back({object_id(page, serial), file, before ? if_there_before : created});
      if (before && before->kind == Kind::plain) found_.small_bytes += before->bytes.size();
      told_bytes_ += sizeof(Difference);
    });
  }

  void compare_buckets(Serial serial, const Stored& before, const Stored& after) {
    if (serial < tree::first_bucket_serial) return;
    const Bytes from = before ? before->bytes : Bytes();
    const Bytes to = after ? after->bytes : Bytes();
    const auto tell = [&](tree::Key key, tree::Value was, tree::Value is) {
      found_.keys.push_back({std::string(key), ObjectId{was}, ObjectId{is}});
      told_bytes_ += key.size() + (2 * sizeof(ObjectId));
    };
    for (Bytes rest = from; !rest.empty();) {
      const auto [was, key] = tree::take<tree::Value>(rest);
      if (const auto is = tree::find_in_bucket(to, key); is != was) tell(key, was, is.value_or(0));
    }
    for (Bytes rest = to; !rest.empty();) {
      const auto [is, key] = tree::take<tree::Value>(rest);
      if (!tree::find_in_bucket(from, key)) tell(key, 0, is);
    }
  }

  Store& store_;
  const Comparison& job_;
  std::vector<PageId> waiting_;
  std::vector<FileId> files_;  // Of those.
  protocol::Differences found_;
  std::optional<std::string> damage_;
  std::size_t told_bytes_ = 0;
  std::size_t read_bytes_ = 0;
};

}  // namespace

protocol::Reply compare(Store& store, const Comparison& comparison) {
  return Comparer(store, comparison).run();
}

}  // namespace strake::core
