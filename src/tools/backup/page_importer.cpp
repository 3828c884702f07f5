#include "backup/page_importer.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t bytes_per_import = 4 << 20;
// The store lists the pages that no checkpoint has yet.
constexpr std::size_t pages_per_checkpoint = 4 << 20;

}  // namespace

PageImporter::PageImporter(NewDatabase& database) : database_(database) {
  database_.commit(std::array{RedoBuilder().finish()});
  database_.flush();
}

void PageImporter::add(PageId id, const Page& page) {
  batch_.emplace_back(id, page);
  batch_bytes_ += page.size();
  if (batch_bytes_ < bytes_per_import) return;
  if (writing_.valid()) writing_.get();
  writing_ =
      std::async(std::launch::async, &PageImporter::write, this, std::exchange(batch_, {}), false);
  batch_bytes_ = 0;
}

void PageImporter::finish() {
  if (writing_.valid()) writing_.get();
  write(batch_, true);
  // The checkpoint has passed the first commit, and an archive dates a history by one in its log.
  database_.commit(std::array{RedoBuilder().finish()});
}

void PageImporter::write(const Batch& pages, bool last) {
  Store& store = database_.store();
  if (!pages.empty()) database_.await([&] { return store.import_pages(pages); });
  since_checkpoint_ += pages.size();
  if (!last && since_checkpoint_ < pages_per_checkpoint) return;
  database_.await([&] { return store.checkpoint(); });
  since_checkpoint_ = 0;
}

}  // namespace strake::backup
