#include "engine/id_pool.hpp"

#include <algorithm>

namespace strake::client {

std::optional<OpenPage> IdPool::take_page(FileId file) {
  std::vector<OpenPage>& unused = files_[file].unused;
  if (unused.empty()) return std::nullopt;
  const OpenPage page = unused.back();
  unused.pop_back();
  return page;
}

void IdPool::add_pages(const protocol::FreshPages& pages) {
  std::vector<OpenPage> given;
  given.reserve(pages.run.count + pages.vacancies.size());
  for (std::uint32_t i = 0; i < pages.run.count; ++i) {
    given.push_back({pages.run.first + i, pages.first_serial});
  }
  for (const auto [page, first_serial, size] : pages.vacancies) {
    given.push_back({.page = page, .first_serial = first_serial, .size = size});
  }
  id_origin_ = pages.id_origin;
  File& file = files_[pages.file];
  file.unused.insert(file.unused.begin(), given.rbegin(), given.rend());
  // The end of an extent cuts a run short, which says nothing of what is to be had.
  const auto last =
      pages.vacancies.empty() ? file.appetite : static_cast<std::uint32_t>(given.size());
  file.appetite = std::min(2 * last, extent_pages);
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

void IdPool::note_reserved(ObjectId id, FileId file) {
  // Those that other clients create stay here, and forgetting one costs only a fetch.
  constexpr std::size_t most_pages = 200'000;
  if (reserved_.size() == most_pages) reserved_.clear();
  reserved_.try_emplace(page_of(id), Reserved{file}).first->second.serials.add(serial_of(id));
}

std::optional<FileId> IdPool::take_reserved(ObjectId id) {
  Reserved* page = find_in(reserved_, page_of(id));
  if (page == nullptr || !page->serials.contains(serial_of(id))) return std::nullopt;
  const FileId file = page->file;
  page->serials.remove({serial_of(id), serial_of(id)});
  if (page->serials.empty()) reserved_.erase(page_of(id));
  return is_adopted(id) ? std::nullopt : std::optional(file);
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
  reserved_ = {};
  adopted_ = {};
  ++generation_;
}

}  // namespace strake::client
