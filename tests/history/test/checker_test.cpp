#include "history/checker.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "history/text.hpp"
#include "history/workload/surroundings.hpp"

namespace strake::history {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using Operations = std::vector<Operation>;

constexpr Key x{Key::Space::object, 1};
constexpr Key y{Key::Space::object, 2};
constexpr Key size{Key::Space::file_size, 1};

Operation read(Key key, Value value) { return {Operation::Kind::read, key, value}; }
Operation write(Key key, Value value) { return {Operation::Kind::write, key, value}; }
Operation create(Key key, Value value) { return {Operation::Kind::create, key, value}; }
Operation add(Key key, Value value) { return {Operation::Kind::add, key, value}; }

// Starts with x = y = 1 as commit 1. Times are in seconds.
class Checker : public testing::Test {
 protected:
  Checker() { commit(1, 0, 1, {write(x, 1), write(y, 1)}); }

  static Duration at(int time) { return std::chrono::seconds(time); }

  void view(int begin, int end, Operations operations) {
    history.emplace_back(Attempt{machine, 1, at(begin), at(end), {}, std::move(operations)});
  }
  TransactionId offer(int begin, Operations operations) {
    const TransactionId id{1, 1, 1, history.size()};
    history.emplace_back(Attempt{machine, 1, at(begin), at(begin), id, std::move(operations)});
    return id;
  }
  void answer(int time, TransactionId id, std::optional<CommitNumber> number) {
    const Verdict verdict{number ? Outcome::committed : Outcome::aborted, number};
    history.emplace_back(Answer{machine, at(time), id, verdict});
  }
  TransactionId commit(CommitNumber number, int begin, int end, Operations operations) {
    const TransactionId id = offer(begin, std::move(operations));
    answer(end, id, number);
    return id;
  }

  std::vector<Anomaly> found(Duration clock_error = {}) {
    std::vector<Anomaly> anomalies;
    for (const Breach& breach : check_history(history, {.clock_error = clock_error}).breaches) {
      anomalies.push_back(breach.anomaly);
    }
    return anomalies;
  }

  History history;
  Machine machine = 0;
};

TEST_F(Checker, CatchesAWatchThatNamesTheWrongAuthor) {
  commit(2, 6, 7, {write(x, 2)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  const ObjectId a{x.index};
  history.push_back(parse_line(to_line(Telling{machine, 1, 5s, {a}, {{2, a}}, {{2, 2}}})));
  EXPECT_THAT(found(), IsEmpty());
  std::get<Telling>(history.back()).authors = {{2, 3}};
  EXPECT_THAT(found(), ElementsAre(Anomaly::mistold));
}

TEST_F(Checker, CatchesADirtyReadOfAWriteThatCommitsLater) {
  commit(2, 2, 9, {write(x, 2)});
  std::get<Attempt>(history.end()[-2]).end = at(8);
  view(3, 4, {read(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::uncommitted_read));
}

TEST_F(Checker, AcceptsEitherStateDuringACommit) {
  commit(2, 2, 9, {read(x, 1), write(x, 2), write(y, 2)});
  view(3, 20, {read(x, 1), read(y, 1)});
  view(3, 4, {read(x, 2), read(y, 2)});
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Checker, AcceptsAnEmptyCommitAtAnEarlierState) {
  commit(2, 2, 4, {write(x, 2)});
  commit(3, 3, 5, {read(x, 1)});
  commit(2, 6, 7, {read(x, 2)});
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Checker, AcceptsAValueThatReturns) {
  commit(2, 2, 3, {write(x, absent)});
  commit(3, 4, 5, {write(x, 1), write(y, 3)});
  view(6, 7, {read(x, 1), read(y, 3)});
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Checker, CatchesAWatchThatMissesInventsOrMisorders) {
  commit(2, 2, 6, {write(x, 2)});
  commit(3, 7, 8, {write(x, 3), write(y, 3)});
  commit(4, 9, 10, {write(y, 4)});
  const ObjectId a{x.index};
  const ObjectId b{y.index};
  const auto told = [&](decltype(Telling::changes) changes) {
    history.push_back(parse_line(to_line(Telling{machine, 1, 5s, {a, b}, std::move(changes)})));
    auto anomalies = found();
    history.pop_back();
    return anomalies;
  };
  EXPECT_THAT(told({{2, a}, {3, a}, {3, b}}), IsEmpty());
  EXPECT_THAT(told({{3, a}, {3, b}, {4, b}}), IsEmpty());
  EXPECT_THAT(told({{4, b}}), ElementsAre(Anomaly::mistold));
  EXPECT_THAT(told({{3, a}}), ElementsAre(Anomaly::mistold));
  EXPECT_THAT(told({{2, a}, {2, b}}), ElementsAre(Anomaly::mistold));
  EXPECT_THAT(told({{3, a}, {3, b}, {2, a}}), ElementsAre(Anomaly::mistold));
}

TEST_F(Checker, CatchesADirtyRead) {
  answer(5, offer(2, {write(x, 2)}), std::nullopt);
  view(3, 4, {read(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::uncommitted_read));
}

TEST_F(Checker, CatchesAnIntermediateRead) {
  commit(2, 2, 3, {write(x, 2), write(x, 3)});
  view(2, 4, {read(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::uncommitted_read));
}

TEST_F(Checker, CatchesAnEarlierRerunThatTookEffect) {
  const TransactionId id = offer(2, {write(x, 2)});
  history.emplace_back(Attempt{0, 1, at(3), at(3), id, {write(y, 2)}});
  answer(4, id, 2);
  view(2, 6, {read(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::uncommitted_read));
}

TEST_F(Checker, CatchesADirtyWrite) {
  commit(2, 2, 5, {write(x, 2), write(y, 2)});
  commit(3, 2, 5, {write(x, 3), write(y, 3)});
  view(6, 7, {read(x, 2), read(y, 3)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::fractured_read));
}

TEST_F(Checker, CatchesReadSkewInAnAttemptThatAborts) {
  commit(2, 2, 9, {write(x, 2), write(y, 2)});
  answer(10, offer(3, {read(x, 1), read(y, 2), write(x, 3)}), std::nullopt);
  EXPECT_THAT(found(), ElementsAre(Anomaly::fractured_read));
}

TEST_F(Checker, CatchesALostUpdate) {
  commit(2, 2, 5, {read(x, 1), write(x, 2)});
  commit(3, 2, 5, {read(x, 1), write(x, 3)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::not_serializable));
}

TEST_F(Checker, CatchesWriteSkew) {
  commit(2, 2, 5, {read(y, 1), write(x, 2)});
  commit(3, 2, 5, {read(x, 1), write(y, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::not_serializable));
}

TEST_F(Checker, CatchesSkewOnAbsences) {
  const Key a{Key::Space::name, 1};
  const Key b{Key::Space::name, 2};
  commit(2, 2, 5, {read(a, absent), write(b, 7)});
  commit(3, 2, 5, {read(b, absent), write(a, 7)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::not_serializable));
}

TEST_F(Checker, CatchesAPhantom) {
  commit(2, 2, 5, {read(size, 0), create({Key::Space::object, 8}, 1), add(size, 1)});
  commit(3, 2, 5, {read(size, 0), create({Key::Space::object, 9}, 1), add(size, 1)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::not_serializable));
}

TEST_F(Checker, CatchesTheReadOnlyAnomaly) {
  commit(2, 3, 4, {read(y, 1), write(y, 2)});
  view(5, 6, {read(x, 1), read(y, 2)});
  commit(3, 2, 7, {read(x, 1), read(y, 1), write(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::not_serializable));
}

TEST_F(Checker, CatchesAStaleCachedView) {
  commit(2, 2, 3, {write(x, 2)});
  view(4, 5, {read(x, 1)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::stale_read));
}

TEST_F(Checker, CatchesAViewOlderThanAnEarlierView) {
  commit(2, 2, 9, {write(x, 2)});
  view(3, 4, {read(x, 2)});
  view(5, 6, {read(x, 1)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::stale_read));
}

TEST_F(Checker, CatchesAReadFromTheFuture) {
  view(2, 3, {read(x, 2)});
  commit(2, 4, 5, {write(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::uncommitted_read, Anomaly::commit_order));
}

TEST_F(Checker, CatchesCommitNumbersAgainstRealTime) {
  commit(3, 2, 3, {write(x, 2)});
  commit(2, 4, 5, {write(y, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::commit_order));
}

TEST_F(Checker, CatchesACommitNumberGivenTwice) {
  commit(1, 0, 1, {write(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::commit_order));
}

TEST_F(Checker, ForgivesClockErrorOnlyBetweenMachines) {
  commit(2, 5, 6, {write(x, 2)});
  machine = 1;
  view(8, 9, {read(x, 1)});
  EXPECT_THAT(found(3s), IsEmpty());
  EXPECT_THAT(found(1s), ElementsAre(Anomaly::stale_read));
  machine = 0;
  view(8, 9, {read(x, 1)});
  EXPECT_THAT(found(3s), ElementsAre(Anomaly::stale_read));
}

TEST_F(Checker, CatchesALostCommit) {
  answer(20, commit(2, 2, 3, {write(x, 2)}), std::nullopt);
  view(21, 22, {read(x, 1)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::outcome_changed, Anomaly::stale_read));
}

TEST_F(Checker, CatchesALateCommitAfterAborted) {
  const TransactionId id = offer(2, {write(x, 2)});
  answer(3, id, std::nullopt);
  answer(4, id, 2);
  EXPECT_THAT(found(), ElementsAre(Anomaly::outcome_changed));
}

TEST_F(Checker, CatchesACommitNumberThatChanges) {
  answer(9, commit(2, 2, 3, {write(x, 2)}), 3);
  EXPECT_THAT(found(), ElementsAre(Anomaly::outcome_changed));
}

TEST_F(Checker, CatchesACommitThatNobodyAskedFor) {
  answer(3, {9, 9, 9, 9}, 2);
  EXPECT_THAT(found(), ElementsAre(Anomaly::unasked_commit));
}

TEST_F(Checker, RefusesToJudgeWithAnUnknownOutcome) {
  offer(2, {write(x, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::unsettled));
}

TEST_F(Checker, CatchesAnIdReusedAfterAnAbort) {
  view(2, 3, {create({Key::Space::object, 8}, 1)});
  commit(2, 4, 5, {create({Key::Space::object, 8}, 2)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::id_reused));
}

TEST_F(Checker, CatchesALockThatOutlivesItsHolder) {
  history.emplace_back(Silence{0, 7, 5s, 30s});
  for (const Duration time : {15s, 29s}) history.emplace_back(Obstruction{0, 7, time, time + 2s});
  EXPECT_THAT(found(), IsEmpty());
  history.emplace_back(Obstruction{0, 7, 16s, 18s});
  EXPECT_THAT(found(), ElementsAre(Anomaly::lock_outlived));
}

TEST_F(Checker, CatchesAClaimWithTwoHolders) {
  const ObjectId part{5};
  history.insert(history.end(),
                 {Holding{0, 1, part, 1s, 2s, 8s}, Holding{0, 1, part, 3s, 4s, 4s},
                  Holding{0, 2, ObjectId{6}, 3s, 4s, 5s}, Holding{0, 2, part, 7s, 9s, 10s}});
  EXPECT_THAT(found(), IsEmpty());
  history.emplace_back(Holding{0, 3, part, 5s, 6s, 6s});
  EXPECT_THAT(found(), ElementsAre(Anomaly::two_holders));
}

TEST_F(Checker, CatchesAWriteWithinAnothersCheckOut) {
  history.emplace_back(Tenure{0, 2, ObjectId{x.index}, 3s, 8s});
  commit(2, 2, 4, {write(x, 2)});
  commit(3, 4, 5, {write(y, 2)});
  EXPECT_THAT(found(), IsEmpty());
  commit(4, 6, 7, {write(x, 3)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::trespass));
}

TEST_F(Checker, CatchesAClaimLostThatNoEditExplains) {
  const ObjectId part{x.index};
  history.insert(history.end(), {Holding{0, 2, part, 2s, 3s, 3s}, Refusal{0, 2, part, 6s, 7s}});
  commit(2, 4, 5, {write(y, 2)});
  commit(3, 4, 5, {write(x, 2)});
  EXPECT_THAT(found(), IsEmpty());
  std::get<Attempt>(history.end()[-2]).process = 2;
  commit(4, 8, 9, {write(x, 3)});
  EXPECT_THAT(found(), ElementsAre(Anomaly::false_loss));
}

TEST_F(Checker, LetsAnEarlierClaimExplainAClaimLostOnlyUntilItsProcessWritesAgain) {
  const ObjectId part{x.index};
  history.insert(history.end(), {Holding{0, 2, part, 2s, 3s, 3s}, Holding{0, 2, part, 6s, 7s, 7s},
                                 Refusal{0, 2, part, 12s, 13s}});
  commit(2, 4, 5, {write(x, 2)});
  EXPECT_THAT(found(), IsEmpty());
  commit(3, 8, 9, {write(x, 3)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  EXPECT_THAT(found(), ElementsAre(Anomaly::false_loss));
}

TEST_F(Checker, CatchesAnUnsureClaimLostThatNoEditOfThePageExplains) {
  const ObjectId part{x.index};
  history.insert(history.end(),
                 {Holding{0, 2, part, 2s, 3s, 3s}, Refusal{0, 2, part, 6s, 7s, false}});
  EXPECT_THAT(found(), ElementsAre(Anomaly::false_loss));
  commit(2, 4, 5, {write(x, 2)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  EXPECT_THAT(found(), ElementsAre(Anomaly::false_loss)) << "its own save explains nothing";
  commit(3, 4, 5, {write(y, 2)});
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Checker, CatchesASaveOverAnEditThatItsDraftLacked) {
  const ObjectId part{x.index};
  commit(2, 4, 5, {write(x, 2)});
  const ObjectId further{0xf0};
  const ObjectId unclaimed{y.index};
  commit(3, 5, 6, {write(y, 2), write({Key::Space::object, 0xf0}, 2)});
  const TransactionId id = commit(4, 8, 9, {read(x, 2), write(x, 3)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  history.emplace_back(Save{0, 2, part, 2, 3s, further, id});
  EXPECT_THAT(found(), IsEmpty());
  history.back() = Save{0, 2, part, 1, 3s, further, id};
  EXPECT_THAT(found(), ElementsAre(Anomaly::overwritten));
  history.insert(history.begin(), Refusal{0, 2, unclaimed, 6s, 7s});
  EXPECT_THAT(found(), ElementsAre(Anomaly::overwritten)) << "it was told of another claim";
  history.front() = Refusal{0, 2, further, 6s, 7s};
  EXPECT_THAT(found(), IsEmpty()) << "it was told of the wider claim";
  history.front() = Refusal{0, 2, part, 6s, 7s};
  EXPECT_THAT(found(), IsEmpty()) << "it was told, and had claimed again";
  history.back() = Save{0, 2, part, 1, 3s, {}, id};
  EXPECT_THAT(found(), ElementsAre(Anomaly::overwritten));
}

TEST_F(Checker, LetsASaveReplaceAnEditThatWasUndoneToItsOwnLaterWrite) {
  const ObjectId part{x.index};
  commit(2, 4, 5, {write(x, 2)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  commit(3, 6, 7, {write(x, 3)});
  commit(4, 8, 9, {write(x, 2)});
  const TransactionId id = commit(5, 10, 11, {read(x, 2), write(x, 5)});
  std::get<Attempt>(history.end()[-2]).process = 2;
  history.emplace_back(Save{0, 2, part, 1, 3s, {}, id});
  EXPECT_THAT(found(), IsEmpty());
  history.back() = Save{0, 2, part, 3, 7s, {}, id};
  EXPECT_THAT(found(), ElementsAre(Anomaly::overwritten)) << "its draft is newer than that write";
}

TEST_F(Checker, FindsOneStaleReadAmongAMillionTransactions) {
  constexpr int rounds = 500'000;
  Dice dice(1);
  std::vector<Value> values(1000, absent);
  for (int round = 1; round <= rounds; ++round) {
    const Key key{Key::Space::name, dice.below(values.size())};
    const Value old = std::exchange(values[key.index], round);
    commit(round + 1, 4 * round, 4 * round + 1, {read(key, old), write(key, round)});
    view(4 * round + 2, 4 * round + 3, {read(key, round == rounds / 2 ? old : round)});
  }
  EXPECT_THAT(found(), ElementsAre(Anomaly::stale_read));
}

TEST_F(Checker, ReadsBackWhatWasWrittenUpToATornLine) {
  commit(2, 2, 3, {read(x, 1), create(y, 0xabc), add(size, ~Value{0})});
  answer(4, offer(3, {}), std::nullopt);
  view(4, 5, {});
  history.insert(
      history.end(),
      {Silence{1, 2, 3s}, Obstruction{1, 2, 4s, 5s}, Holding{1, 2, ObjectId{0xab}, 4s, 5s, 6s},
       Refusal{1, 2, ObjectId{0xab}, 6s, 7s},
       Save{1, 2, ObjectId{0xab}, 0xcd, 6s, ObjectId{0xef}, {1, 2, 3, 4}}, Complaint{"a\nb"}});
  const auto path =
      std::filesystem::temp_directory_path() / ("history-" + std::to_string(getpid()));
  FileWriter writer(path);
  for (const Event& event : history) writer.append(event);
  std::ofstream(path, std::ios::app) << "attempt 1 2";

  History again;
  read_file(path, again);
  std::filesystem::remove(path);
  ASSERT_EQ(again.size(), history.size());
  for (std::size_t i = 0; i < again.size(); ++i) EXPECT_EQ(to_line(again[i]), to_line(history[i]));
  EXPECT_THAT(found(), Contains(Anomaly::complaint));
}

TEST(HistoryText, RefusesWhatItCannotRead) {
  for (const char* line : {"", "view 1", "attempt 1 2 3", "attempt 1 2 3 4 - zo1=2",
                           "attempt 1 2 3 4 id", "silence 1 2 3 x"}) {
    EXPECT_THROW((void)parse_line(line), std::invalid_argument) << line;
  }
}

}  // namespace
}  // namespace strake::history
