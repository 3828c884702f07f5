#include "engine/connection/search.hpp"

#include <map>

#include <gmock/gmock.h>

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Cause;
using testing::ElementsAre;
using testing::Key;

class SearchForAServer : public testing::Test, private Link {
 public:
  void wait_for(Duration span) { search.advance(time += span); }
  void refuse(const std::string& address, Cause cause, const std::string& named = {}) {
    search.on_greeted(dialed.at(address), time);
    search.on_failure(dialed.at(address), {.cause = cause, .holder = named}, time);
    search.advance(time);
  }
  void welcome(const std::string& address) { std::ignore = search.on_welcome(dialed.at(address)); }

  void says(const std::string& address, const Lineage& lineage,
            std::vector<std::string> members = {}) {
    search.on_members(dialed.at(address), {std::move(members), {lineage}}, time);
  }
  bool passes_over(const std::string& address) {
    return search.objection_to(dialed.at(address)).has_value();
  }

  Time time;
  std::map<std::string, std::uint64_t> dialed;
  Search search{*this, {"a", "b", "c"}, std::nullopt};

 private:
  void SetUp() override { search.advance(time); }
  void start(Listener& /*listener*/) override {}
  void stop() override {}
  void connect(Attempt attempt, const std::string& address) override {
    EXPECT_TRUE(dialed.emplace(address, attempt).second);
  }
  void send(Attempt /*attempt*/, Buffer /*frame*/) override {}
  void disconnect(Attempt attempt) override {
    std::erase_if(dialed, [&](const auto& entry) { return entry.second == attempt; });
  }
  Time now() override { return time; }
  std::uint64_t random() override { return Duration(60ms).count(); }
  void wait(std::unique_lock<std::mutex>& /*lock*/, Time /*deadline*/,
            Wakeup& /*wakeup*/) override {}
  void wake(Wakeup& /*wakeup*/) override {}
};

TEST_F(SearchForAServer, DialsTheOthersIfTheFirstIsSilentAndKeepsOnlyTheOneThatWelcomes) {
  EXPECT_THAT(dialed, ElementsAre(Key("a")));
  wait_for(100ms);
  EXPECT_EQ(dialed.size(), 3U);
  welcome("c");
  EXPECT_THAT(dialed, ElementsAre(Key("c")));
}

TEST_F(SearchForAServer, FollowsARedirectAtOnceButNotRoundInACircle) {
  refuse("a", Cause::not_primary, "d");
  EXPECT_THAT(dialed, ElementsAre(Key("d")));
  refuse("d", Cause::not_primary, "a");
  EXPECT_THAT(dialed, ElementsAre());
}

TEST_F(SearchForAServer, LeavesTheOthersAloneWhileASuccessorTakesOver) {
  welcome("a");
  search.anticipate("b", time);
  search.suspend(time);
  refuse("a", Cause::leaving, "b");
  wait_for(900ms);
  EXPECT_THAT(dialed, ElementsAre(Key("b")));
  wait_for(100ms);
  EXPECT_EQ(dialed.size(), 3U);
}

TEST_F(SearchForAServer, IsDeniedByThePrimaryButNotByOneWrongKey) {
  search.on_failure(dialed.at("a"), {Cause::denied, "its key differs"}, time);
  EXPECT_EQ(search.trouble().cause, Cause::unavailable);
  wait_for(0ms);
  refuse("b", Cause::denied);
  EXPECT_EQ(search.trouble().cause, Cause::denied);
}

TEST_F(SearchForAServer, PassesOverAServerOfAnEarlierGenerationThanItsCluster) {
  says("a", Lineage::numbered(7), {"a", "b", "c"});
  welcome("a");
  search.give_up({Cause::unavailable, {}}, time);
  wait_for(100ms);
  EXPECT_TRUE(passes_over("a"));
  for (const std::uint64_t generation : {6, 7, 8}) {
    says("a", Lineage::numbered(generation));
    says("b", Lineage::numbered(generation), {"a", "b", "c"});
    EXPECT_EQ(passes_over("a"), generation < 7);
    EXPECT_EQ(passes_over("b"), generation < 7);
  }
}

class SearchBesideAnOldCopy : public SearchForAServer {
 protected:
  bool takes(const std::string& address, const Lineage& lineage,
             std::vector<std::string> members = {}) {
    says(address, lineage, std::move(members));
    if (!passes_over(address) && !search.is_premature(dialed.at(address), time)) return true;
    refuse(address, Cause::unavailable);
    return false;
  }

  const Lineage old = Lineage().successor(1);
  const Lineage later = old.successor(2);
};

TEST_F(SearchBesideAnOldCopy, PrefersTheGenerationThatReplacesIt) {
  EXPECT_FALSE(takes("a", old));
  says("b", later, {"a", "b", "c"});
  refuse("b", Cause::unavailable);
  wait_for(3s);
  EXPECT_FALSE(takes("a", old));
  EXPECT_TRUE(takes("c", later, {"a", "b", "c"}));
}

TEST_F(SearchBesideAnOldCopy, GivesASilentAddressTwoSeconds) {
  EXPECT_FALSE(takes("a", old));
  refuse("b", Cause::unavailable);
  wait_for(1900ms);
  EXPECT_FALSE(takes("a", old));
  wait_for(100ms);
  EXPECT_TRUE(takes("a", old));
}

TEST_F(SearchBesideAnOldCopy, AsksNobodyElseIfAQuorumWelcomes) {
  EXPECT_TRUE(takes("a", old, {"a", "d", "e"}));
  EXPECT_THAT(dialed, ElementsAre(Key("a")));
}

TEST_F(SearchBesideAnOldCopy, TakesAQuorumThatIsListed) {
  wait_for(100ms);
  says("b", later);
  EXPECT_TRUE(takes("a", old, {"a", "b", "c"}));
}

TEST_F(SearchBesideAnOldCopy, AsksNobodyElseWhenItComesBack) {
  says("a", old);
  welcome("a");
  search.give_up({Cause::unavailable, {}}, time);
  wait_for(100ms);
  EXPECT_TRUE(takes("a", old));
}

class SearchBesideARestore : public SearchForAServer {
 protected:
  void meet_cluster_and_lose_it() {
    says("a", Lineage::numbered(7), {"a", "b", "c"});
    welcome("a");
    search.give_up({Cause::unavailable, {}}, time);
    wait_for(100ms);
  }
  bool follows(std::uint64_t generation) {
    says("a", Lineage::numbered(generation));
    const bool premature = search.is_premature(dialed.at("a"), time);
    wait_for(0ms);
    return !premature;
  }
};

TEST_F(SearchBesideARestore, LA11StaysWithAClusterThatNamesAPrimary) {
  meet_cluster_and_lose_it();
  for (int second = 0; second < 4; ++second) {
    EXPECT_FALSE(follows(99));
    says("b", Lineage::numbered(7), {"a", "b", "c"});
    refuse("b", Cause::not_primary, "c");
    wait_for(1s);
  }
  EXPECT_FALSE(follows(99));
  time += 2s;
  EXPECT_TRUE(follows(99));
}

TEST_F(SearchBesideARestore, LA11FollowsAtOnceIfTheClusterHasStopped) {
  meet_cluster_and_lose_it();
  EXPECT_FALSE(follows(99));
  refuse("b", Cause::unavailable);
  EXPECT_FALSE(follows(99));
  refuse("c", Cause::unavailable);
  EXPECT_TRUE(follows(99));
}

TEST_F(SearchBesideARestore, ME3CountsNoFailureFromBeforeThatAnswered) {
  meet_cluster_and_lose_it();
  refuse("b", Cause::unavailable);
  refuse("c", Cause::unavailable);
  EXPECT_FALSE(follows(99));
  EXPECT_EQ(dialed.size(), 3U);
  time += 16s;
  EXPECT_TRUE(search.is_premature(dialed.at("a"), time));
}

TEST_F(SearchForAServer, FollowsOnlyAGenerationThatListsTheOneThatItKnows) {
  const Lineage first = Lineage().successor(0x50);
  const Lineage known = first.successor(0x30);
  EXPECT_FALSE(passes_over("a")) << "it knows of none yet";
  says("a", known);
  welcome("a");
  EXPECT_EQ(search.lineage().lineage, known);
  search.give_up({Cause::unavailable, {}}, time);
  wait_for(100ms);

  for (const Lineage& other : {Lineage(), first, first.successor(0x70)}) {
    says("a", other);
    EXPECT_TRUE(passes_over("a"));
  }
  EXPECT_THAT(search.objection_to(dialed.at("a")),
              testing::Optional(testing::AllOf(
                  testing::HasSubstr("serves generation 8000000000000070"),
                  testing::HasSubstr("strake adopt DIR --current --replaces 8000000000000030"))));
  for (const Lineage& other : {known, known.successor(0x10), known.successor(2).successor(1)}) {
    says("a", other);
    EXPECT_FALSE(passes_over("a"));
    EXPECT_FALSE(search.is_premature(dialed.at("a"), time)) << "it knows of no cluster";
  }
}

TEST_F(SearchForAServer, DropsItsListOnlyForAServingQuorumThatIsOnIt) {
  const Lineage first = Lineage().successor(0x50);
  const Lineage known = first.successor(0x30);
  says("a", known);
  welcome("a");
  search.give_up({Cause::unavailable, {}}, time);
  wait_for(100ms);
  const auto quorum_says = [&](const Lineage& lineage) {
    search.on_members(dialed.at("a"), {.signed_lineage = {lineage}, .in_serving_quorum = true},
                      time);
  };

  says("a", first);
  quorum_says(known);
  quorum_says(first.successor(0x70));
  EXPECT_EQ(search.lineage().lineage, known);
  quorum_says(first);
  EXPECT_EQ(search.lineage().lineage, Lineage());
  EXPECT_TRUE(passes_over("a"));
}

}  // namespace
}  // namespace strake::client
