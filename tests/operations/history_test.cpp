#include "model/address.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

// A server, and the ways to go back to an earlier state of it.
class OldData : public Operations {
 protected:
  using Operations::Operations;

  void copy_folder() {
    server.stop();
    ASSERT_THAT(run({"cp", "-a", server.folder(), copy}), succeeds());
    server.start();
  }

  // Exchanges the server's folder and the copy.
  void swap_folders() {
    const fs::path aside = scratch.path() / "aside";
    fs::rename(server.folder(), aside);
    fs::rename(copy, server.folder());
    fs::rename(aside, copy);
  }

  [[nodiscard]] Ran adopt(const std::string& how) const {
    return run_strake({"adopt", server.folder(), how});
  }

  const fs::path copy = scratch.path() / "copy";
};

class NewHistory : public OldData, public testing::WithParamInterface<std::string> {
 protected:
  struct Made {
    FileId file{};
    IndexId index{};
    std::vector<ObjectId> objects;
  };

  void save() {
    for (const fs::path& path : {backup, copy}) fs::remove_all(path);
    if (GetParam() == "restore") {
      ASSERT_THAT(ask({"backup", backup}), succeeds());
    }
    if (GetParam() == "load") write_file(backup, ask({"dump"}).out);
    if (GetParam() == "adopt") copy_folder();
  }

  // Returns a connection to the new history, which `db` reaches too unless it has new keys.
  Database go_back() {
    if (GetParam() == "adopt") {
      server.stop();
      fs::remove_all(server.folder());
      fs::copy(copy, server.folder(), fs::copy_options::recursive);
      EXPECT_THAT(adopt("--new-history"), succeeds());
      server.start();
    } else {
      replace_database({GetParam(), backup});
    }
    return connect_anew();
  }

  [[nodiscard]] Database connect_anew() const {
    const std::string line = run_strake({"url", server.folder()}).out;
    return Database::connect(line.substr(0, line.find('\n')));
  }

  // Takes ids in every way. Two histories that do this from one state tend to get the same ones.
  Made make(Database& in, const std::string& name) {
    return in.update([&](Transaction& tx) {
      Made made{tx.create_file(name), tx.create_index(name)};
      for (int i = 0; i < 20; ++i) {
        made.objects.push_back(tx.create(file, bytes_of(name)));
        made.objects.push_back(tx.create(made.file, bytes_of(name)));
        made.objects.push_back(tx.create_near(parts[0], bytes_of(name)));
      }
      tx.bind(made.index, "key", made.objects[0]);
      return made;
    });
  }

  static void expect_unknown(Database& in, const Made& made) {
    Transaction tx = in.begin();
    for (const ObjectId id : made.objects) EXPECT_THROW(tx.write(id, bytes_of("x")), NotFound);
    EXPECT_THROW(tx.create(made.file, {}), NotFound);
    EXPECT_THROW(std::ignore = tx.lookup(made.index, "key"), NotFound);
    EXPECT_THROW(tx.rebind(made.index, "key", made.objects[0]), NotFound);
  }
};

TEST_P(NewHistory, W4GivesNoIdOfADiscardedOne) {
  const Contents before = contents_of(db);
  save();
  Database first = connect();
  std::vector discarded{make(first, "first")};
  for (const char* name : {"second", "third"}) {
    Database next = go_back();
    EXPECT_EQ(contents_of(next), before);
    const Made made = make(next, name);
    for (const Made& gone : discarded) expect_unknown(next, gone);
    discarded.push_back(made);
  }
}

TEST_P(NewHistory, W4PutsNoDiscardedObjectIntoAnotherFile) {
  save();
  const ObjectId gone = make(db, "first").objects[1];
  Database next = go_back();
  const ObjectId erased = make(next, "second").objects[1];
  ASSERT_EQ(page_of(erased), page_of(gone));
  EXPECT_THROW(next.update([&](Transaction& tx) { tx.create_at(gone, {}); }), Misuse);
  for (const ObjectId id : {erased, parts[0]}) {
    next.update([&](Transaction& tx) { tx.erase(id); });
    next.update([&](Transaction& tx) { tx.create_at(id, bytes_of("back")); });
    EXPECT_EQ(text(next, id), "back");
  }
}

TEST_P(NewHistory, W4KeepsTheIdsThatAnEarlierOneDrew) {
  save();
  Database second = go_back();
  const Made kept = make(second, "kept");
  const Made dropped = make(second, "dropped");
  second.update([](Transaction& tx) {
    tx.drop_index("dropped");
    tx.drop_file("dropped");
  });
  const Contents before = contents_of(second);
  if (GetParam() == "load") {
    const std::string line = run_strake({"url", server.folder()}).out;
    write_file(backup, run_at(line.substr(0, line.find('\n')), {"dump"}).out);
  } else {
    save();
  }
  Database third = go_back();
  EXPECT_EQ(contents_of(third), before);
  make(third, "later");
  server.restart();
  third.update([&](Transaction& tx) {
    EXPECT_EQ(tx.lookup(kept.index, "key"), kept.objects[0]);
    tx.bind(kept.index, "more", tx.create(kept.file, {}));
    EXPECT_THROW(std::ignore = tx.lookup(dropped.index, "key"), NotFound);
    EXPECT_THROW(tx.create(dropped.file, {}), NotFound);
  });
}

INSTANTIATE_TEST_SUITE_P(By, NewHistory, testing::Values("restore", "adopt", "load"),
                         [](const auto& way) { return way.param; });

// The ways back that let a client reconnect.
class OldHandles : public NewHistory {
 protected:
  const std::string batches = std::string(20 << 20, 'u');
};

TEST_P(OldHandles, W14AnUploadIsRefusedAndNothingIsWritten) {
  Upload longer = db.upload();
  Upload appended = db.upload();
  longer.append(bytes_of(batches));
  appended.append(bytes_of(batches));
  save();
  longer.append(bytes_of(batches));
  go_back();
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.write(parts[0], longer); }), HistoryDiscarded);
  EXPECT_THROW(appended.append(bytes_of(batches)), HistoryDiscarded);
  EXPECT_EQ(text(db, parts[0]), "part 0");
}

TEST_P(OldHandles, W14AnUploadThatIsDroppedLeavesItsSuccessorAlone) {
  save();
  std::optional<Upload> old = db.upload();
  old->append(bytes_of(batches));
  go_back();
  Upload fresh = db.upload();
  fresh.append(bytes_of(batches));
  old.reset();
  db.update([&](Transaction& tx) { tx.write(parts[0], fresh); });
  EXPECT_TRUE(text(db, parts[0]) == batches);
}

TEST_P(OldHandles, W14TokensIdsAndCachesAreRefused) {
  save();
  const TransactionId id = db.new_transaction_id();
  db.update([&](Transaction& tx) { tx.write(parts[0], bytes_of("lost")); }, {.id = id});
  View shared = db.begin_view();
  const std::string token = shared.share();
  Database other = go_back();
  set(other, parts[1], "in its place");
  EXPECT_EQ(text(db, parts[0]), "part 0");
  EXPECT_EQ(db.counters().restores, 1);
  EXPECT_THROW(std::ignore = db.begin_view(token), HistoryDiscarded);
  EXPECT_THROW(std::ignore = db.outcome(id), HistoryDiscarded);
  EXPECT_THROW(db.update([](Transaction&) {}, {.id = id}), HistoryDiscarded);
}

INSTANTIATE_TEST_SUITE_P(By, OldHandles, testing::Values("restore", "adopt"),
                         [](const auto& way) { return way.param; });

using W7 = OldData;

TEST_F(W7, ACopyIsServedOnlyOnceItIsAdopted) {
  const TransactionId id = db.new_transaction_id();
  db.update([&](Transaction& tx) { tx.write(parts[0], bytes_of("kept")); }, {.id = id});
  EXPECT_THAT(adopt("--current"), fails(folder_in_use, "stop it"));
  server.stop();
  ASSERT_THAT(run({"cp", "-a", server.folder(), copy}), succeeds());
  swap_folders();
  for (int i = 0; i < 2; ++i) {
    EXPECT_THAT(run_serve(server.folder()), fails(copied_folder, "strake adopt"));
  }
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  EXPECT_THAT(run_strake({"adopt", server.folder()}), fails(misuse, "--current"));
  EXPECT_THAT(run_strake({"adopt", server.folder(), "--current", "--new-history"}),
              fails(misuse, "--current"));
  ASSERT_THAT(adopt("--current"), succeeds());
  server.start();
  EXPECT_EQ(db.outcome(id).outcome, Outcome::committed);
  EXPECT_EQ(db.counters().restores, 0);
}

TEST_F(W7, ACopyThatIsWrittenOverTheSameFilesIsNoticed) {
  server.freeze();
  ASSERT_THAT(run({"cp", "-a", server.folder(), copy}), succeeds());
  server.thaw();
  set(db, parts[0], "later");
  server.stop();
  ASSERT_THAT(run({"cp", "-a", copy / ".", server.folder()}), succeeds());
  EXPECT_THAT(run_serve(server.folder()), fails(copied_folder, "strake adopt"));
}

TEST_F(W7, ACopyOfOnlyTheStoreIsNoticed) {
  copy_folder();
  server.stop();
  for (const char* part : {"state", "log", "pages"}) {
    fs::remove_all(server.folder() / part);
    fs::rename(copy / part, server.folder() / part);
  }
  EXPECT_THAT(run_serve(server.folder()), fails(copied_folder, "strake adopt"));
}

TEST_F(W7, ACopyThatMissedTheMarkIsNoticed) {
  copy_folder();
  for (const fs::path& path : fs::directory_iterator(copy)) {
    if (path.filename().string().starts_with("home-")) fs::remove(path);
  }
  EXPECT_THAT(run_serve(copy), fails(copied_folder, "strake adopt"));
}

TEST_F(W7, RenamesLinksAndNewPermissionsNeedNoAdoption) {
  server.kill();
  fs::rename(server.folder(), target);
  fs::rename(target / "log", scratch.path() / "log");
  fs::create_directory_symlink(scratch.path() / "log", target / "log");
  fs::create_directory_symlink(target, server.folder());
  ASSERT_THAT(run({"chmod", "-R", "g+r", target}), succeeds());
  server.start();
  EXPECT_EQ(text(db, parts[0]), "part 0");
  server.stop();
}

TEST_F(W7, ADiskThatWasShownToBeOldCanStartANewHistory) {
  copy_folder();
  set(db, parts[0], "lost");
  server.stop();
  swap_folders();
  ASSERT_THAT(adopt("--current"), succeeds());
  server.start();
  ASSERT_EQ(server.wait(), halted);
  EXPECT_THAT(run_serve(server.folder()), fails(halted, "strake adopt"));
  ASSERT_THAT(adopt("--new-history"), succeeds());
  server.start();
  EXPECT_EQ(text(db, parts[0]), "part 0");
}

class Archived : public OldData {
 protected:
  Archived() : OldData(/*archiving=*/true) {}
};

TEST_F(Archived, AnAdoptedHistoryIsArchivedApartFromTheOneThatItReplaces) {
  copy_folder();
  for (int i = 0; i < 5; ++i) set(db, parts[i], "lost");
  server.stop();
  swap_folders();
  ASSERT_THAT(adopt("--new-history"), succeeds());
  server.start();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  db.update([&](Transaction& tx) {
    tx.bind(tx.create_index("later"), "key", tx.create(tx.create_file("later"), {}));
  });
  const Contents before = contents_of(db);
  EXPECT_THAT(status().at("problems"), testing::IsEmpty());
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(contents_of(db), before);
}

using W8 = OldData;

TEST_F(W8, AClientThatReadFromAnOldCopyDoesNotStopTheRealServer) {
  copy_folder();
  set(db, parts[0], "later");
  {
    const Database leaving = std::move(db);
  }
  server.stop();
  swap_folders();
  ASSERT_THAT(adopt("--current"), succeeds());
  server.start();
  Database reader = connect();
  ASSERT_EQ(text(reader, parts[0]), "part 0");
  server.stop();
  swap_folders();
  server.start();
  EXPECT_EQ(text(reader, parts[0]), "later");
}

}  // namespace
}  // namespace strake::test
