#include "engine/id_pool.hpp"

#include <algorithm>

namespace strake::client {

std::optional<OpenPage> IdPool::take_page(FileId file) {
  std::vector<protocol::FreshPages>& fresh = files_[file].fresh;
  if (fresh.empty()) return std::nullopt;
  const OpenPage page{fresh.front().run.first++, fresh.front().first_serial};
  if (--fresh.front().run.count == 0) fresh.erase(fresh.begin());
  return page;
}

void IdPool::add_pages(const protocol::FreshPages& pages) {
  files_[pages.file].fresh.push_back(pages);
  id_origin_ = pages.id_origin;
}

std::uint32_t IdPool::appetite(FileId file) {
  std::uint32_t& appetite = files_[file].appetite;
  return std::exchange(appetite, std::min(2 * appetite, extent_pages));
}

std::optional<OpenPage> IdPool::borrow(FileId file) {
  std::vector<OpenPage>& open = files_[file].open;
  if (open.empty()) return std::nullopt;
  const OpenPage page = open.back();
  open.pop_back();
  return page;
}

std::optional<Serial> IdPool::take_serial(PageId page) {
  Block* block = find_in(blocks_, extent_of(page));
  if (block == nullptr) return std::nullopt;
  std::uint32_t& used = block->used[page];
  return used < block->serials.count ? std::optional(block->serials.first + used++) : std::nullopt;
}

std::optional<FileId> IdPool::file_of(PageId page) const {
  const Block* block = find_in(blocks_, extent_of(page));
  return block != nullptr ? std::optional(block->serials.file) : std::nullopt;
}

void IdPool::add_serials(ExtentIndex extent, protocol::Serials serials) {
  constexpr std::size_t most_blocks = 4096;
  if (blocks_.size() == most_blocks) blocks_.clear();
  blocks_[extent] = {serials};
}

void IdPool::note_adopted(std::span<const protocol::PageObjects> adopted) {
  for (const auto& [page, objects] : adopted) adopted_[page].add(objects);
}

bool IdPool::is_adopted(ObjectId id) const {
  const ObjectSet* objects = find_in(adopted_, page_of(id));
  return objects != nullptr && objects->contains(serial_of(id));
}

void IdPool::drain() {
  files_.clear();
  blocks_.clear();
}

void IdPool::start_afresh() {
  drain();
  adopted_ = {};
  ++generation_;
}

}  // namespace strake::client
