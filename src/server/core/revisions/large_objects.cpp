#include "core/revisions/large_objects.hpp"

#include "model/remnant.hpp"
#include "model/stub.hpp"

namespace strake::core {
namespace {

// What it cannot read may be the same, so it notes the damage and goes on.
class ChunkComparer {
 public:
  ChunkComparer(Store& store, const Rights* rights) : store_(store), rights_(rights) {}

  ChunkVerdict run(const ObjectVersion& one, const ObjectVersion& other) && {
    const bool differs = !may_be_the_same(one, other);
    if (differs) verdict_.damage.reset();
    verdict_.same = !differs && !verdict_.damage;
    return std::move(verdict_);
  }

 private:
  bool may_be_the_same(const ObjectVersion& one, const ObjectVersion& other) {
    if (one.object.kind == Kind::plain) return may_be_its_one_chunk(one.object.bytes, other);
    if (other.object.kind == Kind::plain) return may_be_its_one_chunk(other.object.bytes, one);
    if (one.object.kind != Kind::stub || other.object.kind != Kind::stub) return false;
    const auto stub = Stub::read(one.object.bytes);
    const auto other_stub = Stub::read(other.object.bytes);
    if (!stub || !other_stub || stub->size != other_stub->size) return false;
    const std::vector<PageId> chunks = chunks_of(one.state, *stub);
    const std::vector<PageId> other_chunks = chunks_of(other.state, *other_stub);
    if (verdict_.damage) return true;
    return !chunks.empty() &&
           std::ranges::equal(chunks, other_chunks, [&](PageId id, PageId other_id) {
             if (id == other_id && store_.version(id, one.state) == store_.version(id, other.state))
               return true;
             const Page page = read(id, one.state);
             return note_damage(page) ||
                    (holds_chunk(page) && may_hold(other_id, other.state, page[0].bytes));
           });
  }

  // A small object is stored as a stub too, if its page is crowded.
  bool may_be_its_one_chunk(Bytes small, const ObjectVersion& other) {
    const auto stub = Stub::direct(other.object);
    return stub && stub->size == small.size() && stub->pages.size() == 1 &&
           may_read_all(stub->pages) && may_hold(stub->pages.front(), other.state, small);
  }

  bool may_hold(PageId chunk, const Snapshot& state, Bytes bytes) {
    const Page page = read(chunk, state);
    return note_damage(page) || (holds_chunk(page) && std::ranges::equal(page[0].bytes, bytes));
  }

  // Empty if their list is damaged or malformed, or one is forbidden.
  std::vector<PageId> chunks_of(const Snapshot& state, const Stub& stub) {
    if (!may_read_all(stub.pages)) return {};
    if (Stub::is_direct(stub.size)) return stub.pages;
    std::vector<PageId> chunks;
    for (const Page& page : store_.read(stub.pages, state, /*bulk=*/true)) {
      if (note_damage(page) || !holds_chunk(page)) return {};
      for (Bytes rest = page[0].bytes; rest.size() >= sizeof(PageId);
           rest = rest.subspan(sizeof(PageId)))
        chunks.push_back(load<PageId>(rest.data()));
    }
    return may_read_all(chunks) ? chunks : std::vector<PageId>();
  }

  [[nodiscard]] bool may_read_all(std::span<const PageId> pages) const {
    return std::ranges::all_of(pages, [&](PageId page) { return may_read(rights_, page); });
  }

  Page read(PageId id, const Snapshot& state) {
    Page page = store_.read(id, state, /*bulk=*/true);
    verdict_.read_bytes += page.size();
    return page;
  }

  // Says whether there is any.
  bool note_damage(const Page& page) {
    const auto remnant = Remnant::of(page);
    if (remnant) verdict_.damage = remnant->loss.cause;
    return remnant.has_value();
  }

  Store& store_;
  const Rights* rights_;
  ChunkVerdict verdict_;
};

}  // namespace

ChunkVerdict compare_chunks(Store& store, const Rights* rights, const ObjectVersion& one,
                            const ObjectVersion& other) {
  return ChunkComparer(store, rights).run(one, other);
}

}  // namespace strake::core
