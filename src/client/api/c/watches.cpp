#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_watch : Holder<Watch> {
  static constexpr c::Kind kind{"strake_watch"};
  using Holder::Holder;

  // The last news. Each of these points into the one before it.
  News last;
  std::vector<strake_change> changes;
  std::vector<const strake_change*> pointers;
  std::string position;
  strake_news news{};
  bool dropped_news = false;  // For lack of memory.
};

strake_code strake_begin_watch(strake_db* db, const strake_watch_options* options,
                               strake_watch** watch) {
  return give(watch, [&](Call& call) {
    const strake_watch_options given = to_options(options);
    strake_db& source = call.use(db);
    WatchOptions chosen;
    if (given.within_us != 0) chosen.within = to_milliseconds(given.within_us / 1000);
    chosen.after = TrailPosition::parse(or_empty(given.after));
    Watch begun = source.value.watch(to_ids<ObjectId>(given.objects, given.object_count),
                                     to_ids<FileId>(given.files, given.file_count), chosen);
    return open_handle(std::make_unique<strake_watch>(std::move(begun)), &source);
  });
}

strake_code strake_watch_next(strake_watch* watch, uint64_t wait_ms, const strake_news** news) {
  return give(news, [&](Call& call) {
    strake_watch& open = call.use(watch);
    const News& next = open.last =
        open.dropped_news ? News{.reread = true} : open.value.next(to_milliseconds(wait_ms));
    if (!next && call.gave_up()) throw Cancelled();
    open.dropped_news = true;
    for (Author& author : open.last.authors) escape_nuls(author.label);
    open.changes.clear();
    open.pointers.clear();
    for (const Change& change : next.changes) {
      const Author& author = next.author(change);
      open.changes.push_back({change.commit, to_c(change.object), author.account.c_str(),
                              author.label.c_str(), author.own ? 1 : 0});
    }
    for (const strake_change& change : open.changes) open.pointers.push_back(&change);
    open.position = next.position.to_string();
    open.dropped_news = false;
    open.news = {next.reread ? 1 : 0, open.pointers.size(), open.pointers.data(),
                 open.position.c_str()};
    return &open.news;
  });
}

strake_code strake_watch_descriptor(strake_watch* watch, int32_t* descriptor) {
  return give(descriptor, [&](Call& call) { return call.use(watch).value.descriptor(); });
}
