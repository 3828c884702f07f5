// Accounts as records of the log: under power cuts, on a full disk, and for their readers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "store/commit/log_tail.hpp"
#include "store/recovery/stored_accounts.hpp"
#include "store/rig.hpp"
#include "store/state/journal.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;

// A rig, and a model of the accounts that each revision should have.
class Register {
 public:
  explicit Register(std::uint64_t seed, StoreOptions options = StoreOptions::tiny())
      : rig(seed, options) {
    EXPECT_EQ(change(AccountsReplaced{{"key"}, {{"admin"}}}), Admission::granted);
  }

  Admission change(AccountChange change) {
    const AccountRecord record{.revision = model.size() + 1, .change = std::move(change)};
    Admission admission{};
    while ((admission = rig.store->admit_accounts(record)) == Admission::later) {
      rig.flush_all();
      rig.store->maintain();
    }
    if (admission != Admission::granted) return admission;
    model.push_back(model.empty() ? Accounts{} : model.back());
    apply_record(model.back(), record);
    rig.store->append_accounts(record);
    rig.flush_all();
    confirmed_ = model.size();
    return admission;
  }

  Admission add(const std::string& name) {
    return change(AccountAdded{name, {Role::read_write, std::to_string(model.size()), {"hash"}}});
  }

  // Commits, with additions, revocations and new keys among them.
  void churn(int steps) {
    for (int i = 0; i < steps; ++i) {
      rig.churn(static_cast<int>(rig.draw(3)));
      const std::string name = fmt::format("user{}", rig.draw(6));
      if (rig.draw(10) == 0) {
        Accounts rekeyed = model.back();
        rekeyed.server.tls = std::to_string(model.size());
        ASSERT_EQ(change(as_record(rekeyed).change), Admission::granted);
      } else {
        const bool exists = model.back().by_name.contains(name);
        ASSERT_EQ(exists ? change(AccountRevoked{name}) : add(name), Admission::granted);
      }
    }
  }

  // They must be whole, and lack no confirmed change.
  void expect_current(const std::optional<Accounts>& found) const {
    ASSERT_TRUE(found);
    EXPECT_GE(found->revision, confirmed_) << "a confirmed change is lost";
    expect_as_modelled(*found);
  }

  void expect_as_modelled(const Accounts& found) const {
    EXPECT_EQ(found.by_name, model.at(found.revision - 1).by_name) << found.revision;
    EXPECT_EQ(found.server, model.at(found.revision - 1).server) << found.revision;
  }

  void restart(bool power_loss = true) {
    rig.disk.before = nullptr;
    rig.store.reset();
    if (power_loss) rig.disk.crash();
    expect_current(stored_accounts(rig.disk));
    rig.restart(false);
    expect_current(rig.store->accounts());
    confirmed_ = rig.store->accounts().value().revision;
    model.resize(confirmed_);
  }

  Rig rig;
  std::vector<Accounts> model;

 private:
  std::size_t confirmed_ = 0;
};

TEST(StoredAccounts, OfTheNewestCommitAreKeptApartFromLaterChanges) {
  Register site(5);
  for (int round = 0; round < 100; ++round) {
    site.churn(static_cast<int>(site.rig.draw(4)));
    site.rig.churn(1);
    const Accounts wanted = site.rig.store->accounts().value();
    for (auto steps = site.rig.draw(8); steps > 0; --steps) {
      ASSERT_EQ(site.add(fmt::format("late{}-{}", round, steps)), Admission::granted);
      if (site.rig.draw(2) == 0) site.rig.idle();
      if (site.rig.draw(2) == 0) std::ignore = site.rig.store->checkpoint();
      if (site.rig.draw(3) == 0) site.restart();
      ASSERT_EQ(site.rig.store->accounts_of_commit(site.rig.store->newest()), wanted) << round;
    }
  }
}

TEST(StoredAccounts, SurviveAPowerCutAtEveryOperation) {
  int n = 0;
  for (bool cut = true; cut && !HasFailure(); ++n) {
    SCOPED_TRACE(n);
    Register site(3);
    site.rig.disk.before = [left = n](const SimDisk::Operation& operation) mutable {
      return operation.kind != Call::examine && operation.kind != Call::read && left-- == 0;
    };
    try {
      site.churn(60);
      site.rig.store->close();
      cut = false;
      // So the cuts have met both kinds of checkpoint.
      EXPECT_GT(storage::read_root(site.rig.disk).journal, 0);
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): that is the cut.
    }
    site.restart();
    site.churn(5);
    site.restart();
  }
  EXPECT_GT(n, 500);
}

// A store's answer shares the grants that it has, so it can have replayed none of them.
TEST(StoredAccounts, AreNotReplayedForEachUse) {
  Register site(6);
  const auto grant = [&](const std::string& who, std::uint64_t file) {
    return site.change(NotedGrantChange{GrantGiven{{who, {Resource::Kind::file, file}}}});
  };
  for (std::uint64_t file = 0; file < 50; ++file) ASSERT_EQ(grant("ann", file), Admission::granted);
  ASSERT_EQ(site.change(NotedGrantChange{GroupJoined{"welders", {"bob", "ann", "bob"}}}),
            Admission::granted);
  const Grants before = site.rig.store->accounts().value().grants;
  ASSERT_EQ(grant("bob", 1), Admission::granted);
  const Grants after = site.rig.store->accounts().value().grants;
  EXPECT_EQ(after.given_to("ann").data(), before.given_to("ann").data());
  EXPECT_EQ(after.group("welders"), before.group("welders"));
  EXPECT_THAT(after.group("welders")->members, testing::ElementsAre("ann", "bob"));

  ASSERT_EQ(site.change(AccountRevoked{"ann"}), Admission::granted);
  EXPECT_EQ(after.given_to("ann").size(), 50);
  EXPECT_EQ(after.group("welders")->members.size(), 2);
  site.restart();
  EXPECT_EQ(site.rig.store->accounts().value().grants, site.model.back().grants);
}

TEST(StoredAccounts, ForgetTheRecordsThatNoSnapshotNeeds) {
  Register site(7);
  site.churn(10);
  site.rig.churn(1);
  std::optional<Snapshot> old = site.rig.store->newest();
  const std::uint64_t revision = site.model.size();
  site.rig.churn(1);
  const std::uint64_t checkpoints = site.rig.store->status().checkpoints;
  while (site.rig.store->status().checkpoints < checkpoints + 3 && !old->expired()) {
    ASSERT_EQ(site.add(std::to_string(site.model.size())), Admission::granted);
    site.rig.store->maintain();
  }
  EXPECT_EQ(site.rig.store->accounts_at(*old).value().revision, revision);

  const Snapshot unheld(old->commit(), nullptr);
  old.reset();
  site.churn(100);
  EXPECT_GT(site.rig.store->accounts_at(unheld).value().revision, revision);
  site.expect_as_modelled(site.rig.store->accounts_at(unheld).value());
}

TEST(StoredAccounts, AreReadBesideAStoreThatIsAtWork) {
  Register site(4);
  site.churn(20);
  int n = 0;
  for (bool interrupted = true; interrupted; ++n) {
    const std::uint64_t before = site.model.size();
    interrupted = false;
    // Meanwhile the log and the journal that the reader is about to use are let go.
    site.rig.disk.before = [&, left = n](const SimDisk::Operation& /*operation*/) mutable {
      if (left-- != 0) return false;
      interrupted = true;
      site.churn(40);
      return false;
    };
    const Accounts found = stored_accounts(site.rig.disk).value();
    site.rig.disk.before = nullptr;
    EXPECT_GE(found.revision, before) << n;
    site.expect_as_modelled(found);
  }
  EXPECT_GT(n, 10);
}

TEST(StoredAccounts, AreReadWithoutAWriteOrTheLogThatHasNone) {
  Register site(5, {});
  ASSERT_EQ(site.add("ann"), Admission::granted);
  for (int i = 0; i < 300; ++i) {
    site.rig.commit(Rig::put(object_id(Rig::nth_page(0), 0), std::string(20'000, 'x')));
  }
  site.rig.store->close();
  ASSERT_GT(site.rig.store->status().log_bytes, 6 << 20);
  std::size_t bytes = 0;
  site.rig.disk.before = [&](const SimDisk::Operation& operation) {
    EXPECT_THAT(operation.kind, testing::AnyOf(Call::examine, Call::read));
    for (const File::Read& read : operation.reads) bytes += read.into.size();
    return false;
  };
  site.expect_current(stored_accounts(site.rig.disk));
  site.rig.disk.before = nullptr;
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(0), testing::Lt(2 << 20)));
}

TEST(StoredAccounts, AreNeverReadWithoutAConfirmedRevocation) {
  Register site(6, {});
  const std::uint64_t address = site.rig.store->status().log_bytes;
  ASSERT_EQ(site.change(AccountRevoked{"admin"}), Admission::granted);
  site.rig.store.reset();
  auto& log = site.rig.disk.contents("log/segment-0000000000000000");
  log.at(address + 80) ^= std::byte{1};
  site.expect_current(stored_accounts(site.rig.disk));  // From the parity.
  log.at(address + block_size + 90) ^= std::byte{1};
  EXPECT_THROW(std::ignore = stored_accounts(site.rig.disk), Corrupt);
}

TEST(StoredAccounts, OfASnapshotAreThoseBeforeTheNextCommit) {
  Register site(7, {});
  site.rig.churn(1);
  const Snapshot state = site.rig.store->newest();
  ASSERT_EQ(site.add("early"), Admission::granted);
  site.rig.churn(1);
  ASSERT_EQ(site.change(AccountRevoked{"early"}), Admission::granted);
  site.rig.idle();
  EXPECT_TRUE(site.rig.store->accounts_at(state).value().by_name.contains("early"));
  EXPECT_FALSE(site.rig.store->accounts().value().by_name.contains("early"));
}

// It starts again from what each run gives it, so that must be exact.
void follow(Register& site, std::optional<Accounts>& copy) {
  const auto excerpt = site.rig.store->tail().read();
  if (excerpt.accounts) copy = excerpt.accounts;
  for (const AccountRecord& record : excerpt.account_records) {
    if (!copy) copy.emplace();
    ASSERT_EQ(record.revision, copy->revision + 1);
    apply_record(*copy, record);
  }
  site.expect_current(copy);
}

TEST(StoredAccounts, ReachAFollowerInOrderAcrossPowerCutsAndSkips) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    StoreOptions options = StoreOptions::tiny();
    options.kept_log_bytes = seed % 2 == 0 ? 1 << 30 : 64 << 10;
    Register site(seed, options);
    std::optional<Accounts> copy;
    for (int round = 0; round < 20; ++round) {
      site.churn(static_cast<int>(site.rig.draw(20)));
      if (site.rig.draw(3) == 0) {
        site.restart();
        copy.reset();
      }
      if (site.rig.draw(2) == 0) follow(site, copy);
    }
  }
}

TEST(StoredAccounts, AreAllRevokedOnAFullDiskAcrossRestarts) {
  Register site(8);
  constexpr int users = 60;  // Their records take more than the log keeps for restarts.
  for (int i = 0; i < users; ++i) ASSERT_EQ(site.add(std::to_string(i)), Admission::granted);
  site.rig.disk.set_capacity(site.rig.disk.used_bytes() + (512 << 10));
  for (PageId page = 1;; ++page) {
    const auto put = Rig::put(object_id(page, 0), std::string(4000, 'x'));
    if (site.rig.commit(put) == Admission::disk_full) break;
  }
  for (int i = 0; i < users; ++i) {
    site.rig.disk.set_capacity(site.rig.disk.used_bytes());
    ASSERT_EQ(site.change(AccountRevoked{std::to_string(i)}), Admission::granted) << i;
    if (i % 3 == 0) site.restart();
  }
  site.restart();
  EXPECT_EQ(site.rig.store->accounts().value().by_name.size(), 1);
}

TEST(StoredAccounts, TakeTheSameLogAndLittleCheckpointHoweverManyThereAre) {
  Register site(9, {});
  constexpr std::uint64_t users = 2000;
  Store& store = *site.rig.store;
  const std::uint64_t before = store.status().log_bytes_written;
  for (std::uint64_t i = 0; i < users; ++i) {
    const AccountRecord record{.revision = i + 2, .change = AccountAdded{std::to_string(i)}};
    while (store.write_accounts(record) != Admission::granted) store.maintain();
  }
  EXPECT_EQ(store.status().log_bytes_written - before, users * 2 * block_size);
  site.rig.idle();
  EXPECT_THAT(storage::read_root(site.rig.disk).journal_bytes,
              testing::AllOf(testing::Gt(users * 10), testing::Lt(users * 100)));
  site.rig.restart();
  EXPECT_EQ(site.rig.store->accounts().value().by_name.size(), users + 1);
}

TEST(StoredAccounts, HaveTheirTypesAndReservedTypesAreRefused) {
  const storage::SharedAccountRecord record(AccountRecord{.change = AccountRevoked{"ann"}});
  EXPECT_EQ(encode(storage::LogRecord(record)).bytes()[0], std::byte{5});
  EXPECT_EQ(encode(storage::JournalEntry(std::vector{record})).bytes()[0], std::byte{8});
  EXPECT_THROW(std::ignore = decode<storage::LogRecord>(std::array{std::byte{4}, std::byte{}}),
               Malformed);
  EXPECT_THROW(std::ignore = decode<storage::JournalEntry>(std::array{std::byte{7}, std::byte{}}),
               Malformed);
  const storage::SharedAccountRecord king(AccountRecord{.change = AccountAdded{"ann", {Role{9}}}});
  EXPECT_THROW(std::ignore = decode<storage::LogRecord>(encode(storage::LogRecord(king)).bytes()),
               Malformed);
}

// A restore of an earlier history learns from this list whom to leave out.
TEST(Revocations, AreRememberedHoweverManyFollow) {
  Accounts accounts;
  for (int i = 0; i < 10'000; ++i) {
    apply_record(accounts, {.change = AccountAdded{"temp", {Role::read_only, std::to_string(i)}}});
    apply_record(accounts, {.change = AccountRevoked{"temp"}});
  }
  EXPECT_THAT(accounts.server.ended, testing::Contains(digest_of("0")));
}

}  // namespace
}  // namespace strake::test
