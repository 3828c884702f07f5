#include "history/succession.hpp"

#include <gmock/gmock.h>

namespace strake::history {
namespace {

auto only_breach(Anomaly anomaly) {
  return testing::ElementsAre(testing::Field(&Breach::anomaly, anomaly));
}

History one_attempt(Operation operation) { return {Attempt{.operations = {operation}}}; }

TEST(Succession, CatchesAnIdOfADiscardedHistory) {
  const auto object = [](std::uint64_t id) {
    return one_attempt({Operation::Kind::create, {Key::Space::object, id}, 1});
  };
  const auto index = [](Value id) {
    return one_attempt({Operation::Kind::write, {Key::Space::index}, id});
  };
  EXPECT_THAT(check_succession({}, object(8), object(9)).breaches, testing::IsEmpty());
  EXPECT_THAT(check_succession({}, object(8), object(8)).breaches, only_breach(Anomaly::id_reused));
  EXPECT_THAT(check_succession({}, index(8), index(9)).breaches, testing::IsEmpty());
  EXPECT_THAT(check_succession({}, index(8), index(8)).breaches, only_breach(Anomaly::id_reused));
}

TEST(Succession, CatchesAReadOfADiscardedValue) {
  const Key key{Key::Space::object, 8};
  const TransactionId id{1, 1, 1, 1};
  const History discarded{Attempt{.id = id, .operations = {{Operation::Kind::create, key, 5}}},
                          Answer{.id = id, .verdict = {Outcome::committed, 1}}};
  EXPECT_THAT(
      check_succession({}, discarded, one_attempt({Operation::Kind::read, key, 5})).breaches,
      only_breach(Anomaly::uncommitted_read));
}

}  // namespace
}  // namespace strake::history
