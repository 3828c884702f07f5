// Makes a compatibility fixture in a new folder. See ../README.md.
#include <cstring>
#include <iostream>

#include "base/check.hpp"
#include "compatibility/listings.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

// Packs small, yet no two of its lines are alike.
std::string numbered_lines(const std::string& label, std::size_t size) {
  std::string text;
  while (text.size() < size) {
    text += label + std::to_string(text.size()) + std::string(250, '.') + '\n';
  }
  text.resize(size);
  return text;
}

// The commit up to which a database's pages hold every change, as in docs/internals/formats.md.
CommitNumber checkpoint_of(const fs::path& folder) {
  CommitNumber commit = 0;
  std::memcpy(&commit, &read_file(folder / "state/root").at(12 + 68), sizeof commit);
  return commit;
}

class Maker {
 public:
  void make(const fs::path& into) {
    check(fs::create_directory(into), "the fixture's folder is new");
    expected_["address"] = server_.port().address();
    expected_["url"] = server_.url();
    expected_["reader_url"] = server_.add_user("reader", "read-only");
    expected_["revoked_url"] = server_.add_user("leaver", "read-write");

    add_one_of_everything("old");
    write_until_checkpointed();
    server_.set_flags({"--archive", into / "archive"});
    server_.restart();
    check(run_at(server_.url(), {"backup", into / "backup"}).code == 0, "the backup succeeds");
    record("backup");

    server_.restart();
    commit([](Transaction& tx) { tx.drop_file("filler"); });
    const CommitNumber first_new = newest_;
    add_one_of_everything("new");
    change_and_erase("old", 7);
    check(run_strake({"user", "revoke", server_.folder(), "leaver"}).code == 0, "it is revoked");
    record("database");
    Transaction undecided = db_.begin();
    undecided.bind("undecided", undecided.create(undecided.file("new").value(), {}));
    expected_["aborted"].push_back(undecided.id().to_string());
    server_.kill();

    check(checkpoint_of(server_.folder()) < first_new, "the new commits are only in the log");
    fs::copy(server_.folder(), into / "database", fs::copy_options::recursive);
    write_file(into / "expected.json", expected_.dump(1));
  }

 private:
  void add_one_of_everything(const std::string& age) {
    Upload upload = db_.upload();
    upload.append(bytes_of(numbered_lines(age + " upload ", 4'500'000)));
    commit([&](Transaction& tx) {
      const FileId file = tx.create_file(age);
      const IndexId index = tx.create_index(age);
      for (int i = 0; i < 1500; ++i) {
        const std::string key = age + " part " + std::to_string(i);
        tx.bind(index, key, tx.create(file, bytes_of(key)));
      }
      for (const std::size_t size : {0, 1, 2000, 5000, 300'000}) {
        const std::string name = age + " of " + std::to_string(size);
        tx.bind(name, tx.create(file, bytes_of(numbered_lines(name, size))));
      }
      tx.bind(age + " upload", tx.create(file, upload));
      const std::string odd = age + " gr\u00f6\u00dfe \"\n" + '\0';
      tx.bind(odd, tx.create(tx.create_file(odd), bytes_of(odd)));
      tx.create_file(age + " empty");
      tx.create_index(age + " empty");
    });
    check_out_and_freeze(age);
    change_and_erase(age, 1);

    const TransactionId unused = db_.new_transaction_id();
    check(db_.outcome(unused).outcome == Outcome::aborted, "asking aborts an undecided id");
    expected_["aborted"].push_back(unused.to_string());
  }

  // Leaves two check-outs, one of them broken, and a revision. One of each comes and goes.
  void check_out_and_freeze(const std::string& age) {
    const ObjectId object =
        db_.view([&](View& view) { return view.lookup(age + " of 1").value(); });
    const FileId file = db_.view([&](View& view) { return view.file(age + " empty").value(); });
    db_.check_in(db_.check_out(object));
    db_.break_check_out(db_.check_out(object, age + " object"));
    std::ignore = db_.check_out(file, age + " file");

    db_.drop_revision(db_.create_revision("dropped"));
    expected_["revision_contents"][age] = contents_of(db_);
    db_.create_revision(age);
  }

  // Changes three parts from `first` on and the large objects, and drops a file and an index.
  void change_and_erase(const std::string& age, int first) {
    const auto key = [&](int i) { return age + " part " + std::to_string(first + i); };
    ObjectId in_dropped_file{};
    ObjectId large{};
    ObjectId small{};
    commit([&](Transaction& tx) {
      in_dropped_file = tx.create(tx.create_file("dropped"), bytes_of("dropped"));
      large = tx.create(tx.file(age).value(), bytes_of(numbered_lines("erased ", 100'000)));
      tx.bind("unbound", large);
      tx.bind(tx.create_index("dropped"), "key", large);
    });
    commit([&](Transaction& tx) {
      const IndexId index = tx.index(age).value();
      tx.write(tx.lookup(index, key(0)).value(), bytes_of(numbered_lines("grown ", 20'000)));
      tx.patch(tx.lookup(index, key(1)).value(), 2, bytes_of("patched"));
      tx.patch(tx.lookup(age + " upload").value(), first * 500'000, bytes_of("patched"));
      tx.add(tx.lookup(age + " of 2000").value(), 100, first);
      small = tx.lookup(index, key(2)).value();
      tx.unbind(index, key(2));
      tx.erase(small);
      tx.unbind("unbound");
      tx.erase(large);
      tx.drop_file("dropped");
      tx.drop_index("dropped");
    });
    erased_.insert(erased_.end(), {in_dropped_file, large, small});
  }

  void commit(const std::function<void(Transaction&)>& change) {
    const TransactionId id = db_.update([&](Transaction& tx) {
      change(tx);
      return tx.id();
    });
    newest_ = db_.outcome(id).commit.value();
    expected_["committed"][id.to_string()] = newest_;
  }

  // A checkpoint is due only after enough log.
  void write_until_checkpointed() {
    const std::string filler(1'000'000, '.');
    const ObjectId id =
        db_.update([](Transaction& tx) { return tx.create(tx.create_file("filler"), {}); });
    while (checkpoint_of(server_.folder()) < newest_) {
      db_.update([&](Transaction& tx) { tx.write(id, {}); });
      db_.update([&](Transaction& tx) { tx.write(id, bytes_of(filler)); });
    }
  }

  void record(const std::string& state) {
    expected_[state] = {{"contents", contents_of(db_)},
                        {"erased", erased_},
                        {"check_outs", check_outs_of(db_)},
                        {"revisions", revisions_of(db_)}};
  }

  ServerProcess server_{{.memory = "2GiB"}};
  Database db_ = Database::connect(server_.url());
  nlohmann::json expected_;
  std::vector<ObjectId> erased_;
  CommitNumber newest_ = 0;
};

}  // namespace
}  // namespace strake::test

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: strake-make-fixture NEW-FOLDER");
  strake::test::Maker().make(argv[1]);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
