// Plants faults in a real database under each profile, and expects each to be caught.
#include <map>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/hot/totals.hpp"
#include "bench/library/keys.hpp"
#include "bench/library/reissue.hpp"
#include "bench/library/vessel_target.hpp"
#include "bench/work/planner.hpp"
#include "support/server_process.hpp"

namespace strake::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

using Contents = std::map<ObjectId, std::vector<std::byte>>;

auto is_caught(const std::string& message = "") {
  return ThrowsMessage<WrongAnswer>(HasSubstr(message));
}

// One client, who repeats one edit, or a view of all that it reads.
class Planted {
 public:
  Planted(Profile profile, Job job) : model_(model_of(profile)) {
    const Shape shape(smallest_model);
    load_vessel(server_.url(), model_, shape, 2);
    target_ = vessel_opener(model_)(server_.url());
    client_ = target_->connect(server_.url(), ledger_);
    const Territory territory({.profile = profile, .engineers = 1, .seed = 1}, shape);
    Planner planner(territory, 0);
    // Some edits of `review` are smaller than those of the other profiles.
    do {
      plan = planner.plan(job, {});
    } while (profile == Profile::review && plan.changes.size() < runs_per_edit);
  }

  void edit() {
    ++plan.seed;
    execute(plan);
  }
  void view() {
    Plan viewed = plan;
    viewed.changes.clear();
    viewed.reads_newest = true;
    execute(viewed);
  }
  void audit() {
    Counter objects;
    for (const std::uint32_t block : ledger_.edited_blocks(target_->shape())) {
      std::uint32_t attempts = 0;
      client_->inspect(
          {.reads_tops = true, .first_block = block, .objects_read = &objects, .audits = true},
          attempts);
    }
    ASSERT_GT(objects.get(), 0);
  }

  // The objects that an edit changes in the files with `part` in their names, as they were before.
  Contents changed_by_an_edit(std::string_view part) {
    Contents before = contents(part);
    edit();
    const Contents after = contents(part);
    std::erase_if(before, [&](const auto& object) {
      return !after.contains(object.first) || after.at(object.first) == object.second;
    });
    view();
    audit();
    return before;
  }

  void put(const Contents& objects) {
    database.update([&](Transaction& transaction) {
      for (const auto& [id, bytes] : objects) transaction.write(id, bytes);
    });
  }

  [[nodiscard]] IndexId index(const char* name) { return index_in(database, model_, name); }
  [[nodiscard]] std::map<std::string, ObjectId> bindings(IndexId index) {
    return database.view([&](View& view) {
      std::map<std::string, ObjectId> all;
      for (const auto& [key, id] : view.scan(index)) all.emplace(key, id);
      return all;
    });
  }

  Contents contents(std::string_view part) {
    return database.view([&](View& view) {
      Contents all;
      for (const auto& [name, file] : view.files()) {
        if (name.find(part) == std::string_view::npos) continue;
        for (const auto& [id, bytes] : view.scan(file)) all[id].assign(bytes.begin(), bytes.end());
      }
      return all;
    });
  }

 private:
  void execute(const Plan& chosen) {
    std::uint32_t attempts = 0;
    client_->execute(chosen, attempts);
  }

  test::ServerProcess server_;
  Model model_;
  Ledger ledger_;
  std::unique_ptr<Target> target_;
  std::unique_ptr<Client> client_;

 public:
  Database database = Database::connect(server_.url());
  Plan plan;
};

class RunChecks : public testing::TestWithParam<Profile> {};

TEST_P(RunChecks, CatchALostEditAndEachLostWrite) {
  Planted planted(GetParam(), Job::edit);
  const Contents before = planted.changed_by_an_edit("block");
  const Contents after = planted.contents("block");
  ASSERT_GE(before.size(), 55);
  for (const auto& lost : {*before.begin(), *before.rbegin()}) {
    planted.put({lost});
    EXPECT_THAT([&] { planted.audit(); }, is_caught());
    planted.put({*after.find(lost.first)});
  }
  planted.put(before);
  EXPECT_THAT([&] { planted.view(); }, is_caught());
}

INSTANTIATE_TEST_SUITE_P(Of, RunChecks,
                         testing::Values(Profile::yard, Profile::share, Profile::spatial,
                                         Profile::keys, Profile::tangle, Profile::review,
                                         Profile::reissue),
                         [](const auto& test) { return name_of(test.param); });

TEST(SpatialChecks, CatchALostWriteAtEachLevel) {
  Planted planted(Profile::spatial, Job::edit);
  planted.plan.levels_rewritten = tree_levels;
  const Contents before = planted.changed_by_an_edit("tree");
  const Contents after = planted.contents("tree");
  EXPECT_EQ(before.size(), tree_levels);
  for (const auto& lost : before) {
    planted.put({lost});
    EXPECT_THAT([&] { planted.view(); }, is_caught("a node of the tree"));
    EXPECT_THAT([&] { planted.audit(); }, is_caught("a node of the tree"));
    planted.put(after);
  }
}

TEST(SpatialChecks, CatchALostPatchAndADamagedDrawing) {
  Planted planted(Profile::spatial, Job::edit);
  const Contents before = planted.changed_by_an_edit("drawings");
  ASSERT_EQ(before.size(), 1);
  Contents damaged = planted.contents("drawings");
  damaged.at(before.begin()->first).back() ^= std::byte{1};
  planted.put(before);
  EXPECT_THAT([&] { planted.view(); }, is_caught("a drawing"));
  EXPECT_THAT([&] { planted.audit(); }, is_caught("a drawing"));
  planted.put(damaged);
  EXPECT_THAT([&] { planted.view(); }, is_caught("checksum"));
}

TEST(KeysChecks, CatchALostRebinding) {
  Planted planted(Profile::keys, Job::edit);
  const IndexId names = planted.index(names_index);
  auto before = planted.bindings(names);
  planted.edit();
  planted.audit();
  const auto after = planted.bindings(names);
  std::erase_if(before, [&](const auto& name) { return after.at(name.first) == name.second; });
  ASSERT_EQ(before.size(), planted.plan.lookups / 3);

  planted.database.update([&](Transaction& transaction) {
    transaction.rebind(names, before.begin()->first, before.begin()->second);
  });
  planted.plan.lookups = run_parts * static_cast<std::uint32_t>(planted.plan.runs.size());
  EXPECT_THAT([&] { planted.view(); }, is_caught("a name and its assembly"));
  EXPECT_THAT([&] { planted.audit(); }, is_caught("a name and its assembly"));
}

TEST(KeysChecks, CatchALostEntry) {
  Planted planted(Profile::keys, Job::edit);
  const IndexId edits = planted.index(edits_index);
  planted.edit();
  planted.edit();
  planted.view();
  planted.audit();
  const auto entries = planted.bindings(edits);
  const auto lose = [&](const auto entry) {
    planted.database.update(
        [&](Transaction& transaction) { transaction.unbind(edits, entry->first); });
  };
  lose(std::next(entries.begin()));
  EXPECT_THAT([&] { planted.audit(); }, is_caught("lacks an acknowledged edit"));
  lose(entries.begin());
  EXPECT_THAT([&] { planted.view(); }, is_caught("lack an acknowledged edit"));
}

TEST(KeysLoader, TakesNoLockForEachNameOfASmallModel) {
  const test::ServerProcess server;
  load_vessel(server.url(), Model::keys, Shape(smallest_model), 8);
  const auto status = nlohmann::json::parse(Database::connect(server.url()).status_json());
  EXPECT_LT(status["counters"]["messages_received"], 1000);
}

TEST(TangleChecks, CatchPartOfAChainsEditAndAllOfIt) {
  Planted planted(Profile::tangle, Job::route_edit);
  Contents before = planted.contents("block");
  planted.edit();
  planted.audit();
  const Contents after = planted.contents("block");
  std::erase_if(before,
                [&](const auto& object) { return after.at(object.first) == object.second; });
  ASSERT_GE(before.size(), shortest_chain);
  ASSERT_LE(before.size(), longest_chain);
  for (const Contents& lost : {Contents{*before.begin()}, before}) {
    planted.put(lost);
    EXPECT_THAT([&] { planted.edit(); }, is_caught("a chain"));
    EXPECT_THAT([&] { planted.audit(); }, is_caught("a chain"));
  }
}

TEST(RefitChecks, CatchALostWriteALostEditAndDamage) {
  Planted planted(Profile::refit, Job::edit);
  const Contents whole = planted.contents("outfit");
  const Contents before = planted.changed_by_an_edit("outfit");
  const Contents after = planted.contents("outfit");
  ASSERT_EQ(before.size(), 2);
  // A spool's sheet is created after its surfaces.
  const auto& [surface, coarse] = *before.begin();
  const auto& [sheet, old_sheet] = *before.rbegin();
  EXPECT_EQ(after.at(surface).size(), 2 * coarse.size());
  EXPECT_GE(std::ranges::count_if(after, [&](auto& one) { return !whole.contains(one.first); }),
            10);

  const auto damaged = [&](ObjectId id) {
    auto bytes = after.at(id);
    bytes.back() ^= std::byte{1};
    return bytes;
  };
  for (const auto& [id, bytes, fault] : {std::tuple{surface, coarse, "part of an edit"},
                                         {sheet, old_sheet, "had been committed before"},
                                         {surface, damaged(surface), "piece fails its checksum"},
                                         {sheet, damaged(sheet), "sheet fails its checksum"}}) {
    planted.put({{id, bytes}});
    EXPECT_THAT([&] { planted.view(); }, is_caught(fault));
    EXPECT_THAT([&] { planted.audit(); }, is_caught(fault));
    planted.put({*after.find(id)});
  }
  planted.audit();
}

TEST(RefitChecks, CatchALostEraseALostCreateAndALostKey) {
  Planted planted(Profile::refit, Job::edit);
  const ObjectId sheet = planted.changed_by_an_edit("outfit").rbegin()->first;
  const auto sheet_bytes = planted.contents("outfit").at(sheet);
  const auto fitting = load<ObjectId>(&sheet_bytes[sheet_bytes.size() - 16]);
  const auto plant = [&](auto fault) { planted.database.update(fault); };

  plant([&](Transaction& transaction) { (void)transaction.create_near(sheet, sheet_bytes); });
  EXPECT_THAT([&] { planted.audit(); }, is_caught("spools list"));
  planted.view();
  plant([&](Transaction& transaction) { transaction.erase(fitting); });
  EXPECT_THAT([&] { planted.view(); }, is_caught());
  const IndexId index = planted.index("spools");
  const std::string key = index_key(planted.plan.spool.value());
  plant([&](Transaction& transaction) { transaction.unbind(index, key); });
  EXPECT_THAT([&] { planted.view(); }, is_caught("lost a spool"));
}

// Views draw what they search for, so it takes several to come upon one key.
void view_often(Planted& planted) {
  for (int view = 0; view < 3000; ++view) {
    ++planted.plan.seed;
    planted.view();
  }
}

TEST(ReissueChecks, CatchALostBindAndALostUnbindInEachIndex) {
  Planted planted(Profile::reissue, Job::edit);
  planted.plan.runs.resize(planted.plan.changes.back().index + 1);
  for (const PartIndex which : part_indexes) {
    SCOPED_TRACE(name_of(which));
    const IndexId index = planted.index(name_of(which));
    auto unbound = planted.bindings(index);
    planted.edit();
    planted.audit();
    auto bound = planted.bindings(index);
    std::erase_if(bound, [&](const auto& key) { return unbound.erase(key.first) > 0; });
    ASSERT_GE(bound.size(), runs_per_edit);
    ASSERT_EQ(unbound.size(), bound.size());

    const auto plant = [&](auto fault) { planted.database.update(fault); };
    const auto& lost = *bound.rbegin();
    const auto& left = *unbound.begin();
    plant([&](Transaction& transaction) { transaction.rebind(index, lost.first, left.second); });
    EXPECT_THAT([&] { planted.audit(); }, is_caught("does not lead to it"));
    plant([&](Transaction& transaction) { transaction.unbind(index, lost.first); });
    EXPECT_THAT([&] { planted.audit(); }, is_caught());
    if (which == PartIndex::name || which == PartIndex::serial) {
      EXPECT_THAT([&] { view_often(planted); }, is_caught());
    }
    plant([&](Transaction& transaction) { transaction.bind(index, lost.first, lost.second); });

    plant([&](Transaction& transaction) { transaction.bind(index, left.first, left.second); });
    EXPECT_THAT([&] { planted.audit(); }, is_caught("keys for"));
    plant([&](Transaction& transaction) { transaction.unbind(index, left.first); });
  }
  view_often(planted);
}

// A server can follow a link only if some object holds an id as it is.
TEST(Models, HoldNoPlainIdOfAPartWhereTheirLinksAreMasked) {
  for (const Profile profile : {Profile::yard, Profile::share, Profile::spatial, Profile::keys}) {
    Planted planted(profile, Job::edit);
    planted.edit();
    const Contents all = planted.contents("");
    std::size_t plain_links = 0;
    for (const auto& [id, bytes] : all) {
      // Only the benchmark's own start reads groups, and the tree's nodes are larger.
      if (load<Header>(bytes.data()).slot == group_slot && bytes.size() < 296) continue;
      for (std::size_t at = 0; at + sizeof id <= bytes.size(); at += sizeof id) {
        const auto link = load<ObjectId>(&bytes[at]);
        // Headers hold small numbers, which can look like ids.
        if (at >= 32 && all.contains(link)) ++plain_links;
      }
    }
    EXPECT_EQ(plain_links > 0, profile == Profile::yard) << name_of(profile) << ": " << plain_links;
  }
}

TEST(HotChecks, CatchALostEditAndOneThatCountedTwice) {
  const test::ServerProcess server;
  Database database = Database::connect(server.url());
  Totals totals;
  const std::size_t total = totals.add_file(database, 1);
  const ObjectId id = totals.id(total);
  const auto raise = [&] {
    std::uint32_t attempts = 0;
    totals.use(database, std::array{Totals::Use{total, Totals::Use::raise}}, attempts);
  };
  const auto plant = [&](std::uint32_t count) {
    database.update([&](Transaction& transaction) {
      const Bytes old = transaction.read(id);
      std::vector bytes(old.begin(), old.end());
      store(&bytes[offsetof(Header, version)], count);
      seal(bytes);
      transaction.write(id, bytes);
    });
  };
  raise();
  raise();
  EXPECT_EQ(totals.audit(database), 1);
  plant(3);
  EXPECT_THAT([&] { totals.audit(database); }, is_caught("counts 3 edits"));
  plant(1);
  EXPECT_THAT([&] { totals.audit(database); }, is_caught("counts 1 edits"));
  EXPECT_THAT(raise, is_caught("counts 1 edits"));
}

}  // namespace
}  // namespace strake::bench
