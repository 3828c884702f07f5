// Making, reading, comparing and reverting to revisions.
#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

class RevisionPaths {
 public:
  RevisionPaths(Lab& lab, Database& far, std::size_t count, std::size_t size)
      : lab_(lab), far_(far), size_(size), ids_(lab.fill(file_, count, size)) {}

  void run() {
    Database& near = lab_.database();
    issued_ = near.create_revision(lab_.new_name());
    const auto change_one = [&] {
      near.update([&](Transaction& tx) { tx.write(ids_.back(), lab_.noise(size_)); });
    };
    const auto drop = [&] { near.update([&](Transaction& tx) { tx.drop_file(name_); }); };
    const auto list = [&](Database& database) {
      return database.view([&](View& view) { return count_of(view.changes(issued_)); });
    };
    const auto scan = [&](Database& database) {
      return database.view([&](View& view) { return count_of(view.scan(file_)); }, issued_);
    };
    const auto revert = [&](Database& database) {
      const Reverted done =
          database.update([&](Transaction& tx) { return tx.revert(name_, issued_); });
      return done.revived + done.rewritten;
    };
    time("create and drop beside", 1, [&](Database& database) {
      database.drop_revision(database.create_revision(lab_.new_name()));
      return 1;
    });
    change_one();
    time("list 1 change in", 1, list);
    time("revert 1 change in", 1, revert, change_one);
    time("revert a drop of", ids_.size(), revert, drop);
    drop();
    time("list a drop of", ids_.size(), list);
    time("scan in a revision", ids_.size(), scan);
    time_keys();
    near.drop_revision(issued_);
  }

 private:
  void time(const char* what, std::size_t expected,
            const std::function<std::size_t(Database&)>& body,
            const std::function<void()>& prepare = {}) {
    for (Database* database : {&lab_.database(), &far_}) {
      lab_.time(
          fmt::format("{} {} x {} B, {}", what, ids_.size(), size_,
                      database == &far_ ? "far" : "near"),
          "object", [&] { return expect(body(*database), expected, what); }, prepare);
    }
  }

  void time_keys() {
    const IndexId index = lab_.new_index();
    lab_.database().update([&](Transaction& tx) {
      for (const ObjectId id : ids_) tx.bind(index, fmt::to_string(fmt::underlying(id)), id);
    });
    time("list new keys of", ids_.size(), [&](Database& database) {
      return database.view([&](View& view) { return count_of(view.changed_keys(issued_, index)); });
    });
  }

  Lab& lab_;
  Database& far_;
  const std::size_t size_;
  const std::string name_ = lab_.new_name();
  const FileId file_ =
      lab_.database().update([&](Transaction& tx) { return tx.create_file(name_); });
  const std::vector<ObjectId> ids_;
  strake::Revision issued_;
};

}  // namespace

void time_revisions(Lab& lab) {
  const FarSite site(lab, FarSite::slow_link);
  Database far = site.connect();
  if (!lab.quick()) RevisionPaths(lab, far, 1, object_size).run();
  RevisionPaths(lab, far, lab.sized(30'000), object_size).run();
  if (!lab.quick()) RevisionPaths(lab, far, 300, 20'000).run();
}

}  // namespace strake::bench
