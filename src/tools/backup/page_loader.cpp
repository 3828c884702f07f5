#include "backup/page_loader.hpp"

#include <strake/errors.hpp>

#include "model/limits.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t bytes_per_commit = limits::mib;
constexpr std::size_t pages_per_commit = 4096;

void replace_page(PageId id, const Page& old, const Page& fresh, RedoBuilder& redo) {
  std::size_t gone = 0;
  const auto erase_below = [&](std::uint64_t serial) {
    for (; gone < old.count() && old.serial(gone) < serial; ++gone) {
      redo.erase(object_id(id, old.serial(gone)));
    }
    if (gone < old.count() && old.serial(gone) == serial) ++gone;
  };
  for (std::size_t i = 0; i < fresh.count(); ++i) {
    const Object object = fresh[i];
    erase_below(object.serial);
    redo.put(object_id(id, object.serial), object.kind, object.bytes);
  }
  erase_below(std::numeric_limits<std::uint64_t>::max());
}

}  // namespace

void PageLoader::add(const PageRecord& record) {
  if (record.page == revisions_page) return make_revision(record.image);
  waiting_bytes_ += waiting_.emplace_back(record).image.size();
  if (waiting_bytes_ >= bytes_per_commit || waiting_.size() >= pages_per_commit) flush();
}

void PageLoader::flush() {
  std::vector<PageId> ids;
  ids.reserve(waiting_.size());
  for (const PageRecord& record : waiting_) ids.push_back(record.page);
  const std::vector<Page> old = last_revision_
                                    ? database_.store().read(ids, *last_revision_, /*bulk=*/true)
                                    : std::vector<Page>(ids.size());
  RedoBuilder redo;
  redo.reserve(2 * std::exchange(waiting_bytes_, 0), ids.size());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    // Writing a page that is as it was would make the revision keep a copy of it.
    if (!std::ranges::equal(old[i].encoded().bytes(), waiting_[i].image.encoded().bytes())) {
      replace_page(ids[i], old[i], waiting_[i].image, redo);
    }
  }
  waiting_.clear();
  database_.commit(std::array{redo.finish()});
}

void PageLoader::make_revision(const Page& records) {
  flush();
  std::vector<Object> added = records.objects();
  std::erase_if(added, [&](const Object& object) { return records_.find(object.serial); });
  const auto record = added.size() == 1 ? RevisionRecord::read(added.front()) : std::nullopt;
  if (!record) throw Corrupt("the backup's record of a revision is damaged. Use another backup");

  const Object& object = added.front();
  RedoBuilder redo;
  redo.put(object_id(revisions_page, object.serial), object.kind, object.bytes);
  database_.commit(std::array{redo.finish()});
  database_.flush();
  last_revision_ = database_.store().open_revision({record->name, object.serial}).value().state;
  records_ = records;
}

}  // namespace strake::backup
