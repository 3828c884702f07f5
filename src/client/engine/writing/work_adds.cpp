// How a Work adds to objects without reading them. The server refuses a commit whose add misses its
// object, so what the client knows of an object's size is only a hint.
#include <strake/errors.hpp>

#include "engine/writing/work.hpp"

namespace strake::client {
namespace {

constexpr std::size_t most_sizes_remembered = 65536;
// Stands for the size of an object that the account may not read. The server alone can judge those.
constexpr std::size_t unknown_size = limits::stored_object + 1;

}  // namespace

bool Work::add(ObjectId id, std::uint64_t offset, std::uint64_t amount) {
  const WriteSet::Write* earlier = writes_.find(id);
  if (earlier != nullptr && !earlier->adds) return false;
  const Adds adds(earlier != nullptr ? earlier->bytes.bytes() : Bytes());
  const bool too_wide =
      pages_added_to_.size() == limits::pages_added_to && !pages_added_to_.contains(page_of(id));
  if (adds.is_full() || too_wide) return false;
  const bool lost = std::ranges::count(lost_writes_, id) > 0;
  // With the object locked, a write is the cheaper. But a limited account may have no right to one.
  if ((lost || reader_.has_locked(id)) && !limited_tag()) return false;
  const std::size_t size = size_for_adding(id);
  if (size < Adds::integer_size || offset > size - Adds::integer_size) {
    const Lock lock = participant_.lock();
    client_.sizes_for_adding_.erase(id);
    return false;
  }
  pages_added_to_.insert(page_of(id));
  write(page_of(id), {.serial = serial_of(id),
                      .kind = Kind::plain,
                      .bytes = adds.with(static_cast<std::uint32_t>(offset), amount),
                      .adds = true});
  return true;
}

std::size_t Work::size_for_adding(ObjectId id) {
  auto& sizes = client_.sizes_for_adding_;
  Lock lock = participant_.lock();
  std::ignore = writable();
  if (client_.claimed_.knows(id)) return 0;  // A lost claim is checked under a lock.
  if (const std::size_t* size = find_in(sizes, id)) return *size;
  lock.unlock();
  std::size_t size = 0;
  try {
    const std::optional<Object> object = peek(id);
    if (!object || object->kind != Kind::plain) return 0;
    size = object->bytes.size();
  } catch (const Denied&) {
    size = unknown_size;
  }
  lock.lock();
  if (sizes.size() == most_sizes_remembered) sizes.clear();
  return sizes[id] = size;
}

std::optional<Object> Work::find_sum(ObjectId id, const WriteSet::Write& write) {
  if (const Sum* known = find_in(sums_, id); known && known->adds.data() == write.bytes.data()) {
    return lend(known->result);
  }
  const Adds adds(write.bytes.bytes());
  const std::optional<Object> committed = reader_.find_for_update(id);
  if (!committed || !adds.fit(committed)) {
    const Lock lock = participant_.lock();
    lose_add(id);
    return std::nullopt;
  }
  Buffer bytes = Buffer::build(committed->bytes.size(), [&](std::byte* to) {
    copy_bytes(committed->bytes, to);
    adds.apply(to);
  });
  return lend((sums_[id] = {write.bytes, {write.serial, Kind::plain, std::move(bytes)}}).result);
}

Page Work::with_changes(PageId page, Page committed) {
  if (pages_added_to_.contains(page)) {
    if (const auto missed = writes_.missed_add(page, committed)) {
      const Lock lock = participant_.lock();
      lose_add(*missed);
    }
  }
  return writes_.overlay(page, std::move(committed));
}

void Work::lose_add(ObjectId id) {
  const protocol::Failure failure = protocol::lost_add(id);
  doubt_sizes(failure);
  participant_.footprint().fail(failure);
  participant_.raise_failure();
}

void Work::check_adds(std::span<const Redo> parts) {
  if (pages_added_to_.empty()) return;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      for_each_adds(redo, [&](ObjectId id, Adds /*adds*/) {
        client_mutex.assume_held();
        if (client_.claimed_.knows(id)) lose_add(id);
      });
    }
  }
}

// The server names only the first object that an add missed. The others may have changed too.
void Work::doubt_sizes(const protocol::Failure& failure) {
  const WriteSet::Write* write = writes_.find(failure.object);
  if (write == nullptr || !write->adds) return;
  boost::unordered::erase_if(client_.sizes_for_adding_, [&](const auto& known) {
    return pages_added_to_.contains(page_of(known.first));
  });
}

}  // namespace strake::client
