#include <gmock/gmock.h>

#include "history/checker.hpp"
#include "history/text.hpp"

namespace strake::history {
namespace {

// Commit 1 creates objects 1 and 2. Commit 3 changes 1, erases 2 and creates 3. Commits 2 and 4
// make revisions, by 20 and 40 ns.
std::vector<Anomaly> with_revisions(std::initializer_list<const char*> lines) {
  const std::string first = TransactionId{1, 1, 1, 1}.to_string();
  const std::string second = TransactionId{1, 1, 1, 2}.to_string();
  History history;
  for (const std::string& line :
       {"attempt 0 1 0 1 " + first + " co1=a co2=b", "answer 0 2 " + first + " committed 1",
        "attempt 0 1 21 22 " + second + " wo1=c wo2=0 co3=d",
        "answer 0 23 " + second + " committed 3", std::string("revision c 0 1 10 20 2 2"),
        std::string("revision c 0 1 30 40 4 4")}) {
    history.push_back(parse_line(line));
  }
  for (const char* line : lines) {
    EXPECT_EQ(to_line(history.emplace_back(parse_line(line))), line);
  }
  std::vector<Anomaly> anomalies;
  for (const Breach& breach : check_history(history).breaches) anomalies.push_back(breach.anomaly);
  return anomalies;
}

const std::vector misrevised{Anomaly::misrevised};

TEST(RevisionChecks, PassRightAnswers) {
  EXPECT_THAT(
      with_revisions({"retrospect 1 2 ro1=a ro3=0", "retrospect 1 4 ro1=c ro2=0",
                      "comparison 1 2 4 o 1:1 2:2 3:0", "comparison 1 4 2 o 1:1 2:0 3:2",
                      "comparison 1 2 2 o", "revision l 0 1 35 45 0 2", "revision d 0 1 50 60 0 2",
                      "revision l 0 1 55 56 0 4", "revision l 0 1 55 56 0 2 4"}),
      testing::IsEmpty());
}

TEST(RevisionChecks, CatchAReadOfAnotherState) {
  EXPECT_EQ(with_revisions({"retrospect 1 2 ro1=c"}), misrevised);
  EXPECT_EQ(with_revisions({"retrospect 1 4 ro2=b"}), misrevised);
}

TEST(RevisionChecks, CatchWrongChanges) {
  EXPECT_EQ(with_revisions({"comparison 1 2 4 o 1:1 3:0"}), misrevised);
  EXPECT_EQ(with_revisions({"comparison 1 2 4 o 1:0 2:2 3:0"}), misrevised);
  EXPECT_EQ(with_revisions({"comparison 1 2 4 o 2:2 1:1 3:0"}), misrevised);
  EXPECT_EQ(with_revisions({"comparison 1 2 2 o 1:1"}), misrevised);
}

TEST(RevisionChecks, CatchOneThatIsLostOrComesBack) {
  EXPECT_EQ(with_revisions({"revision l 0 1 50 51 0 4"}), misrevised);
  EXPECT_EQ(with_revisions({"revision l 0 1 50 51 0 4", "revision d 0 1 52 53 0 2"}), misrevised);
  EXPECT_EQ(with_revisions({"revision d 0 1 50 51 0 2", "revision l 0 1 52 53 0 2 4"}), misrevised);
}

TEST(RevisionChecks, CatchOneThatLacksAnEarlierCommit) {
  EXPECT_EQ(with_revisions({"revision c 0 1 50 51 2 2"}), misrevised);
}

}  // namespace
}  // namespace strake::history
