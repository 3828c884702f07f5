// The calls that programs built against 0.3.0 or 0.4.0 make, where a struct has since grown. Each
// has the name of the present call, with the symbol version STRAKE_0.3, which is what the loader
// gives a program that asks for no version. See cmake/exports.map.
#include <utility>

#include <strake/database.hpp>

namespace strake::earlier {

struct Options {
  std::size_t cache_bytes;
  std::chrono::milliseconds timeout;
  std::string label;
};

struct WatchOptions {
  std::chrono::milliseconds within;
};

struct News {
  bool reread;
  std::vector<Change> changes;
  std::vector<Author> authors;
};

// A member function is called like a function whose first argument is the object.
// NOLINTBEGIN(misc-use-internal-linkage): they are exported, under the names at the end.
Database connect(std::string_view url, Options options) asm("earlier_connect");
Watch watch(Database& database, std::span<const ObjectId> objects, std::span<const FileId> files,
            WatchOptions options) asm("earlier_watch");
Watch watch_object(Database& database, ObjectId object,
                   WatchOptions options) asm("earlier_watch_object");
Watch watch_file(Database& database, FileId file, WatchOptions options) asm("earlier_watch_file");
News next(Watch& watch, std::chrono::milliseconds wait) asm("earlier_next");
// NOLINTEND(misc-use-internal-linkage)

Database connect(std::string_view url, Options options) {
  return Database::connect(url, {.cache_bytes = options.cache_bytes,
                                 .timeout = options.timeout,
                                 .label = std::move(options.label)});
}

Watch watch(Database& database, std::span<const ObjectId> objects, std::span<const FileId> files,
            WatchOptions options) {
  return database.watch(objects, files, {.within = options.within});
}

Watch watch_object(Database& database, ObjectId object, WatchOptions options) {
  return database.watch(object, {.within = options.within});
}

Watch watch_file(Database& database, FileId file, WatchOptions options) {
  return database.watch(file, {.within = options.within});
}

News next(Watch& watch, std::chrono::milliseconds wait) {
  strake::News news = watch.next(wait);
  return {news.reread, std::move(news.changes), std::move(news.authors)};
}

}  // namespace strake::earlier

// Link-time optimisation could part these from their functions, so this file is built without it.
asm(".symver earlier_connect, "
    "_ZN6strake8Database7connectESt17basic_string_viewIcSt11char_traitsIcEENS_7OptionsE"
    "@STRAKE_0.3");
asm(".symver earlier_watch, "
    "_ZN6strake8Database5watchESt4spanIKNS_8ObjectIdELm18446744073709551615EES1_IKNS_"
    "6FileIdELm18446744073709551615EENS_12WatchOptionsE@STRAKE_0.3");
asm(".symver earlier_watch_object, "
    "_ZN6strake8Database5watchENS_8ObjectIdENS_12WatchOptionsE@STRAKE_0.3");
asm(".symver earlier_watch_file, "
    "_ZN6strake8Database5watchENS_6FileIdENS_12WatchOptionsE@STRAKE_0.3");
asm(".symver earlier_next, "
    "_ZN6strake5Watch4nextENSt6chrono8durationIlSt5ratioILl1ELl1000EEEE@STRAKE_0.3");
