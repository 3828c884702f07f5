// Revisions, for a small change and a large one, from near and far.
#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

// Creates a revision, and drops it in the end.
class Revised {
 public:
  explicit Revised(Lab& lab)
      : lab_(lab), revision_(lab.database().create_revision(lab.new_name())) {}
  Revised(const Revised&) = delete;
  Revised& operator=(const Revised&) = delete;
  ~Revised() {
    try {
      lab_.database().drop_revision(revision_);
    } catch (const Error& error) {
      fmt::print(stderr, "revision {} is left behind: {}\n", revision_.name, error.what());
    }
  }
  const strake::Revision& operator*() const { return revision_; }

 private:
  Lab& lab_;
  strake::Revision revision_;
};

void rewrite_in_batches(Lab& lab, std::span<const ObjectId> ids) {
  constexpr std::size_t batch = 50'000;
  const auto bytes = lab.noise(object_size);
  for (; !ids.empty(); ids = ids.subspan(std::min(ids.size(), batch))) {
    lab.database().update([&](Transaction& update) {
      for (const ObjectId id : ids.first(std::min(ids.size(), batch))) update.write(id, bytes);
    });
  }
}

void time_catalogue(Lab& lab, Database& database, const char* where) {
  const std::string name = lab.new_name();
  bool exists = false;
  const auto have = [&](bool wanted) {
    if (std::exchange(exists, wanted) == wanted) return std::size_t{0};
    wanted ? void(database.create_revision(name)) : database.drop_revision(name);
    return std::size_t{1};
  };
  lab.time(
      fmt::format("create a revision, {}", where), "call", [&] { return have(true); },
      [&] { have(false); });
  lab.time(fmt::format("list revisions, {}", where), "call",
           [&] { return std::min<std::size_t>(database.revisions().size(), 1); });
  lab.time(
      fmt::format("drop a revision, {}", where), "call", [&] { return have(false); },
      [&] { have(true); });
}

}  // namespace

void time_revisions(Lab& lab) {
  const FileId file = lab.new_file();
  const auto ids = lab.fill(file, lab.sized(1'000'000), object_size);
  const Revised original(lab);
  rewrite_in_batches(lab, std::span(ids).first(1));
  const Revised touched(lab);
  rewrite_in_batches(lab, ids);
  const Revised rewritten(lab);

  const FarSite site(lab);
  Database near = lab.connect();
  Database far = site.connect();
  for (const auto& [database, where] : {std::pair(&near, "near"), std::pair(&far, "far")}) {
    const auto time = [&, where = where](const std::string& name, const auto& body) {
      lab.time(fmt::format("{}, {}", name, where), "object", body);
    };
    Database& db = *database;
    time_catalogue(lab, db, where);
    time("read 1 in a revision", [&] {
      const ObjectId id = ids[lab.random().below(ids.size())];
      return db.view([&](View& view) { return view.read(id).size() / object_size; }, *original);
    });
    time(fmt::format("scan {} in a revision", ids.size()), [&] {
      const auto scan = [&](View& view) { return count_of(view.scan(file)); };
      return expect(db.view(scan, *original), ids.size(), "objects scanned");
    });
    time("list 1 change",
         [&] { return expect(count_of(db.changes(*original, *touched)), 1, "changes"); });
    time(fmt::format("list {} changes", ids.size()),
         [&] { return expect(count_of(db.changes(*touched, *rewritten)), ids.size(), "changes"); });
  }
}

}  // namespace strake::bench
