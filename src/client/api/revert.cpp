// Transaction::revert().
#include <deque>
#include <set>

#include <fmt/format.h>
#include <strake/transaction.hpp>

#include "api/catalogue.hpp"
#include "api/revisions.hpp"
#include "api/staging.hpp"
#include "engine/writing/page_scan.hpp"
#include "model/remnant.hpp"

namespace strake {
namespace {

constexpr std::uint64_t reverted_part_bytes = 32 * limits::mib;
constexpr std::size_t reverted_piece_bytes = 4 * limits::mib;
// It keeps the chunks of this many bytes of large objects at once.
constexpr std::uint64_t most_prefetched_bytes = 16 * limits::mib;

std::vector<ObjectId> next_ids(api::DifferenceStream& stream) {
  std::vector<ObjectId> ids;
  for (const Difference& difference : stream.next_batch()) ids.push_back(difference.object);
  return ids;
}

// So that what no transaction could hold is refused before any of it is fetched.
std::deque<std::vector<ObjectId>> list_all(api::DifferenceStream& stream) {
  std::deque<std::vector<ObjectId>> batches;
  for (std::uint64_t count = 0; !batches.emplace_back(next_ids(stream)).empty();) {
    count += batches.back().size();
    if (stream.small_bytes() + (count * client::WriteSet::record_overhead) >
        limits::transaction_redo) {
      throw LimitExceeded(fmt::format(
          "a transaction may write {} MiB, and more of this file differs: revert it in parts",
          limits::transaction_redo / limits::mib));
    }
  }
  return batches;
}

// Writes into an update what differs between a revision and the present. It reads the present
// through a view, which begins once the update has locked the file, and so shows what that must
// see.
class Reverter {
 public:
  Reverter(api::Attempt::Open& update, client::Work& old, client::Work& now,
           std::optional<ObjectId> part_after)
      : update_(update), old_(old), now_(now), part_after_(part_after) {}

  // The views know nothing of `own`, which the update has written itself.
  Reverted run(FileId file, std::vector<ObjectId> own) {
    const ObjectId after = part_after_.value_or(ObjectId{});
    api::DifferenceStream stream(old_, now_, file, page_of(after));
    std::deque<std::vector<ObjectId>> listed;
    if (!part_after_) listed = list_all(stream);
    for (bool more = true; more && !done_.stopped_after; listed.pop_front()) {
      if (listed.empty()) listed.push_back(next_ids(stream));
      const std::vector<ObjectId>& ids = listed.front();
      more = !ids.empty();
      const auto later = more ? std::ranges::upper_bound(own, ids.back()) : own.end();
      std::vector<ObjectId> all;
      std::set_union(ids.begin(), ids.end(), own.begin(), later, std::back_inserter(all));
      own_ = {own.begin(), later};
      own.erase(own.begin(), later);
      revert_batch({std::ranges::upper_bound(all, after), all.end()});
    }
    return done_;
  }

 private:
  void revert_batch(std::span<const ObjectId> ids) {
    if (ids.empty()) return;
    update_.work.prefetch(ids);
    while (!ids.empty()) {
      const std::size_t count = prefetch_some(ids);
      for (const ObjectId id : ids.first(count)) {
        revert(id);
        if (!part_after_ || bytes_ < reverted_part_bytes) continue;
        done_.stopped_after = id;
        return;
      }
      ids = ids.subspan(count);
      old_.release();
      now_.release();
    }
  }

  // Fetches the old bytes of the first few, and says of how many.
  std::size_t prefetch_some(std::span<const ObjectId> ids) {
    old_.prefetch(ids);
    std::vector<ObjectId> to_compare;
    std::size_t count = 0;
    for (std::uint64_t bytes = 0; count < ids.size() && bytes < most_prefetched_bytes; ++count) {
      const auto object = old_.find(ids[count]);
      if (!object || object->kind != Kind::stub) continue;
      const std::uint64_t size = api::Chunks::size_of(object->bytes);
      bytes += size;
      if (!is_own(ids[count]) && update_.objects.find(ids[count]) &&
          update_.objects.size(ids[count]) == size) {
        to_compare.push_back(ids[count]);
      }
    }
    api::Objects(old_).prefetch(ids.first(count));
    api::Objects(now_).prefetch(to_compare);
    return count;
  }

  void revert(ObjectId id) {
    const std::optional<Object> was = old_.find(id);
    const std::optional<Object> is = update_.objects.find(id);
    bytes_ += limits::page / 64;  // Even an erase takes a lock, and some memory.
    if (!was) {
      if (is) update_.objects.erase(id, *is);
      done_.erased += is ? 1 : 0;
      return;
    }
    if (is && has_same_bytes(id)) return;
    ++(is ? done_.rewritten : done_.revived);
    if (!is) update_.work.adopt(id);
    if (was->kind == Kind::plain) {
      bytes_ += was->bytes.size();
      return update_.objects.put(id, is, was->bytes);
    }
    const api::Chunks chunks(old_, was->bytes);
    const auto upload = std::make_shared<api::Staging>(update_.client);
    for (std::vector<std::byte> piece; upload->size() < chunks.size(); upload->append(piece)) {
      piece.resize(std::min<std::uint64_t>(chunks.size() - upload->size(), reverted_piece_bytes));
      chunks.read(upload->size(), piece);
    }
    bytes_ += chunks.size();
    upload->publish(update_, id, is);
  }

  [[nodiscard]] bool is_own(ObjectId id) const { return std::ranges::binary_search(own_, id); }

  // A large object may have been written and still be the same, as after an earlier revert. The
  // update would lock each of its chunks, and so in the end the database.
  bool has_same_bytes(ObjectId id) {
    api::Objects old(old_);
    const std::uint64_t size = old.size(id);
    if (update_.objects.size(id) != size) return false;
    api::Objects viewed(now_);
    const bool is_large = update_.objects.get(id).kind == Kind::stub;
    api::Objects& present = is_large && !is_own(id) ? viewed : update_.objects;
    // The view may have another state than the update, which need not know yet that it has lost.
    if (!present.find(id) || present.size(id) != size) return false;
    for (std::uint64_t at = 0; at < size; at += one_.size()) {
      one_.resize(std::min<std::uint64_t>(size - at, reverted_piece_bytes));
      other_.resize(one_.size());
      std::ignore = old.read_range(id, at, one_);
      std::ignore = present.read_range(id, at, other_);
      if (one_ != other_) return false;
    }
    return true;
  }

  api::Attempt::Open& update_;
  client::Work& old_;
  client::Work& now_;
  std::optional<ObjectId> part_after_;
  std::vector<ObjectId> own_;  // Of the present batch.
  Reverted done_;
  std::uint64_t bytes_ = 0;
  std::vector<std::byte> one_;
  std::vector<std::byte> other_;
};

void bring_file_back(api::Attempt::Open& update, std::string_view name, tree::Value file) {
  const auto present = api::find_key(update, api::roots::files, name);
  if (present == file) return;
  if (present) {
    throw AlreadyExists(fmt::format(
        "the file {} was dropped, and a new one has its name: drop that first", api::quoted(name)));
  }
  if (api::find_key(update, api::roots::file_ids, api::key_of(file))) {
    throw AlreadyExists(fmt::format(
        "file {} was {} then, and `strake lost` has since changed its name: drop it first", file,
        api::quoted(name)));
  }
  api::assign_key(update, api::roots::files, name, file);
  api::assign_key(update, api::roots::file_ids, api::key_of(file), 0);
  update.dropped.push_back(
      static_cast<FileId>(file));  // Check-outs refuse its return as they do a drop.
}

// An object that was made after the revision, and then set aside by `strake lost --erase`, is in
// neither state, so no write names it. Rewriting its page whole tells `--put-back` that it has
// changed since. What was set aside before the revision would have been in it, and may come back.
void supersede_what_is_aside(client::Work& update, FileId file, CommitNumber revision) {
  std::set<PageId> pages;
  for (const AsidePage& aside : update.aside().pages) {
    if (aside.commit <= revision || aside.touched.is_all()) continue;
    if (update.file_of(aside.page) == file) pages.insert(aside.page);
  }
  for (const PageId id : pages) {
    const Page page = update.read_page(id);
    if (const auto remnant = Remnant::of(page)) remnant->loss.raise();
    update.erase_lost(id, page);
  }
}

}  // namespace

Reverted Transaction::revert(std::string_view file, const Revision& to,
                             std::optional<ObjectId> part_after) & {
  api::check_key(file);
  return attempt().change([&](api::Attempt::Open& update) {
    client::Work old(*update.client);
    api::join(old, to);
    const auto number = tree::Tree(old, api::roots::files).find(file);
    if (!number) {
      throw NotFound(
          fmt::format("revision {} has no file {}", api::quoted(to.name), api::quoted(file)), {});
    }
    bring_file_back(update, file, *number);
    const auto id = static_cast<FileId>(*number);
    std::vector<ObjectId> own = client::PageScan::lock(update.work, id, old);
    client::Work now(*update.client);
    const Reverted done = Reverter(update, old, now, part_after).run(id, std::move(own));
    if (!done.stopped_after) {
      supersede_what_is_aside(update.work, id, old.participant().footprint().snapshot.value());
    }
    update.work.check_writable();  // Otherwise it has lost the lock, and `now` was another state.
    return done;
  });
}

}  // namespace strake
