#include "core/revisions/large_objects.hpp"

#include "model/stub.hpp"

namespace strake::core {
namespace {

bool may_read_all(const Rights* rights, std::span<const PageId> pages) {
  return std::ranges::all_of(pages, [&](PageId page) { return may_read(rights, page); });
}

// Empty if their list is damaged, or one is forbidden.
std::vector<PageId> chunks_of(Store& store, const Rights* rights, const Snapshot& state,
                              const Stub& stub) {
  if (!may_read_all(rights, stub.pages)) return {};
  if (Stub::is_direct(stub.size)) return stub.pages;
  std::vector<PageId> chunks;
  for (const Page& page : store.read(stub.pages, state, /*bulk=*/true)) {
    if (!page.whole() || !holds_chunk(page)) return {};
    for (Bytes rest = page[0].bytes; rest.size() >= sizeof(PageId);
         rest = rest.subspan(sizeof(PageId)))
      chunks.push_back(load<PageId>(rest.data()));
  }
  return may_read_all(rights, chunks) ? chunks : std::vector<PageId>();
}

// A small object is stored as a stub too, if its page is crowded.
bool is_its_one_chunk(Store& store, const Rights* rights, Bytes small, const ObjectVersion& other,
                      std::size_t& read_bytes) {
  const auto stub = Stub::direct(other.object);
  if (!stub || stub->size != small.size() || stub->pages.size() != 1) return false;
  if (!may_read(rights, stub->pages.front())) return false;
  const Page page = store.read(stub->pages.front(), other.state, /*bulk=*/true);
  read_bytes += page.size();
  return page.whole() && holds_chunk(page) && std::ranges::equal(page[0].bytes, small);
}

}  // namespace

bool have_same_chunks(Store& store, const Rights* rights, const ObjectVersion& one,
                      const ObjectVersion& other, std::size_t& read_bytes) {
  if (one.object.kind == Kind::plain)
    return is_its_one_chunk(store, rights, one.object.bytes, other, read_bytes);
  if (other.object.kind == Kind::plain)
    return is_its_one_chunk(store, rights, other.object.bytes, one, read_bytes);
  if (one.object.kind != Kind::stub || other.object.kind != Kind::stub) return false;
  const auto stub = Stub::read(one.object.bytes);
  const auto other_stub = Stub::read(other.object.bytes);
  if (!stub || !other_stub || stub->size != other_stub->size) return false;
  const auto same = [&](PageId id, PageId other_id) {
    if (id == other_id && store.version(id, one.state) == store.version(id, other.state))
      return true;
    const Page page = store.read(id, one.state, /*bulk=*/true);
    const Page other_page = store.read(other_id, other.state, /*bulk=*/true);
    read_bytes += page.size() + other_page.size();
    return page.whole() && other_page.whole() && holds_chunk(page) && holds_chunk(other_page) &&
           std::ranges::equal(page[0].bytes, other_page[0].bytes);
  };
  const std::vector<PageId> chunks = chunks_of(store, rights, one.state, *stub);
  return !chunks.empty() &&
         std::ranges::equal(chunks, chunks_of(store, rights, other.state, *other_stub), same);
}

}  // namespace strake::core
