#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_trail_page : Holder<TrailPage> {
  static constexpr c::Kind kind{"strake_trail_page"};
  using Holder::Holder;

  const std::string next = value.next.to_string();
  const std::string begins = value.begins.to_string();
  const strake_trail_info info{next.c_str(), value.more ? 1 : 0, begins.c_str()};

  std::size_t given = 0;
  // The last that was given, and what it points to.
  strake_trail_entry entry{};
  std::string position;
  std::vector<strake_object_id> objects;
  std::vector<strake_file_id> emptied_files;
  std::vector<strake_file_id> dropped_files;
  std::vector<strake_index_id> indexes;
  std::vector<strake_index_id> dropped_indexes;
};

namespace {

template <class Id, class Number>
const Number* copy_of_ids(const std::vector<Id>& ids, std::vector<Number>& numbers) {
  numbers.clear();
  for (const Id id : ids) numbers.push_back(to_c(id));
  return numbers.data();
}

}  // namespace

strake_code strake_position(strake_db* db, char** position) {
  return give(position,
              [&](Call& call) { return new_text(call.use(db).value.position().to_string()); });
}

strake_code strake_commits(strake_db* db, const char* after, const strake_file_id* files,
                           size_t file_count, size_t most, strake_trail_page** page) {
  return give(page, [&](Call& call) {
    strake_db& source = call.use(db);
    TrailPage found = source.value.commits(TrailPosition::parse(or_empty(after)),
                                           to_ids<FileId>(files, file_count),
                                           most != 0 ? most : TrailPage::usual_commits);
    return open_handle(std::make_unique<strake_trail_page>(std::move(found)), &source);
  });
}

strake_code strake_history(strake_db* db, strake_object_id id, const char* before, size_t most,
                           strake_trail_page** page) {
  return give(page, [&](Call& call) {
    strake_db& source = call.use(db);
    TrailPage found = source.value.history(ObjectId{id}, TrailPosition::parse(or_empty(before)),
                                           most != 0 ? most : TrailPage::usual_changes);
    return open_handle(std::make_unique<strake_trail_page>(std::move(found)), &source);
  });
}

strake_code strake_trail_page_next(strake_trail_page* page, const strake_trail_entry** entry) {
  return give(entry, [&](Call& call) -> const strake_trail_entry* {
    strake_trail_page& open = call.use(page);
    if (open.given == open.value.entries.size()) return nullptr;
    TrailEntry& next = open.value.entries[open.given];
    escape_nuls(next.label);
    open.position = next.position.to_string();
    open.entry = {.position = open.position.c_str(),
                  .commit = next.position.commit,
                  .time_ns = std::chrono::nanoseconds(next.time.time_since_epoch()).count(),
                  .account = next.account.c_str(),
                  .label = next.label.c_str(),
                  .event = next.event.c_str(),
                  .objects = copy_of_ids(next.objects, open.objects),
                  .object_count = next.objects.size(),
                  .emptied_files = copy_of_ids(next.emptied_files, open.emptied_files),
                  .emptied_file_count = next.emptied_files.size(),
                  .dropped_files = copy_of_ids(next.dropped_files, open.dropped_files),
                  .dropped_file_count = next.dropped_files.size(),
                  .indexes = copy_of_ids(next.indexes, open.indexes),
                  .index_count = next.indexes.size(),
                  .dropped_indexes = copy_of_ids(next.dropped_indexes, open.dropped_indexes),
                  .dropped_index_count = next.dropped_indexes.size(),
                  .catalogue = next.catalogue ? 1 : 0};
    ++open.given;
    return &open.entry;
  });
}

strake_code strake_trail_page_info(strake_trail_page* page, const strake_trail_info** info) {
  return give(info, [&](Call& call) { return &call.use(page).info; });
}
