// What a discarded history handed out names nothing in the history that replaces it.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

struct Ids {
  FileId file{};
  IndexId index{};
  std::vector<ObjectId> objects;
  ObjectId reserved{};
};

// The parameter is the command that brings the old data back.
class DiscardedIds : public Operations, public testing::WithParamInterface<std::string> {
 protected:
  void keep_old_data() {
    if (GetParam() == "adopt") {
      server.stop();
      ASSERT_THAT(run({"cp", "-aT", server.folder(), target}), succeeds());
      server.start();
    } else if (GetParam() == "load") {
      write_file(target, ask({"dump"}).out);
    } else {
      ASSERT_THAT(ask({"backup", target}), succeeds());
    }
  }

  Database go_back() {
    if (GetParam() == "adopt") {
      server.stop();
      EXPECT_THAT(run({"cp", "-aT", target, server.folder()}), succeeds());
      EXPECT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
      server.start();
    } else {
      replace_database({GetParam(), target});
    }
    return Database::connect(url());
  }

  // A load makes new keys.
  [[nodiscard]] std::string url() const {
    const std::string line = run_strake({"url", server.folder()}).out;
    return line.substr(0, line.find('\n'));
  }

  // Takes ids in every way.
  [[nodiscard]] Ids create_in(Database& in, const std::string& name) const {
    return in.update([&](Transaction& tx) {
      Ids ids{tx.create_file(name), tx.create_index(name)};
      ids.objects = {tx.create(file, {}), tx.create_near(parts.back(), {}),
                     tx.create(ids.file, {})};
      ids.reserved = tx.reserve(ids.file, 0);
      tx.bind(ids.index, "key", ids.objects[0]);
      return ids;
    });
  }

  static void expect_to_name_nothing(Database& in, const Ids& ids) {
    const auto fails = [&](auto change) { EXPECT_THROW(in.update(change), NotFound); };
    for (const ObjectId id : ids.objects) fails([&](Transaction& tx) { tx.write(id, {}); });
    fails([&](Transaction& tx) { tx.create(ids.file, {}); });
    fails([&](Transaction& tx) { tx.rebind(ids.index, "key", ids.objects[0]); });
    EXPECT_THROW(in.view([&](View& view) { return view.lookup(ids.index, "key"); }), NotFound);
    EXPECT_THROW(in.update([&](Transaction& tx) { tx.create_at(ids.reserved, {}); }), Error);
  }

  static void expect_to_work(Database& in, const Ids& ids, const std::string& name) {
    in.update([&](Transaction& tx) {
      EXPECT_EQ(tx.file(name), ids.file);
      EXPECT_EQ(tx.index(name), ids.index);
      EXPECT_EQ(tx.lookup(ids.index, "key"), ids.objects[0]);
      for (const ObjectId id : ids.objects) tx.write(id, bytes_of(name));
      if (!tx.contains(ids.reserved)) tx.create_at(ids.reserved, {});
    });
  }
};

TEST_P(DiscardedIds, W4NameNothingAfterOneReturnToOldDataOrTwo) {
  keep_old_data();
  Database original = connect();
  const Ids first = create_in(original, "first");

  Database once = go_back();
  const Ids second = create_in(once, "second");
  expect_to_name_nothing(once, first);

  Database twice = go_back();
  const Ids third = create_in(twice, "third");
  expect_to_name_nothing(twice, first);
  expect_to_name_nothing(twice, second);
  expect_to_work(twice, third, "third");
}

TEST_P(DiscardedIds, W4DrawnIdsAreKeptByTheNextHistory) {
  keep_old_data();
  Database once = go_back();
  const Ids kept = create_in(once, "kept");
  ASSERT_THAT(run_at(url(), {"backup", backup}), succeeds());
  write_file(scratch.path() / "dump", run_at(url(), {"dump"}).out);

  for (const Command& command :
       {Command{"restore", backup}, Command{"load", scratch.path() / "dump"}}) {
    replace_database(command);
    Database next = Database::connect(url());
    expect_to_work(next, kept, "kept");
    expect_to_work(next, create_in(next, "more"), "more");
    next.update([](Transaction& tx) { tx.drop_index("kept"); });
    EXPECT_THROW(next.view([&](View& view) { return view.lookup(kept.index, "key"); }), NotFound);
  }
}

INSTANTIATE_TEST_SUITE_P(By, DiscardedIds, testing::Values("restore", "load", "adopt"),
                         [](const auto& command) { return command.param; });

}  // namespace
}  // namespace strake::test
