#include "rules/actor.hpp"

#include <gtest/gtest.h>

#include "base/check.hpp"

namespace strake::sim {

Actor::~Actor() {
  station.machine.resume();
  rejoin();
  check(scheduler_.wait_until([this] { return std::ranges::all_of(threads_, &Task::done); }, 1h),
        "every call returns");
}

Pending<CommitNumber> Actor::start_commit(Transaction& txn) {
  // The thread owns the transaction, since a failing test may leave before it ends.
  return start([txn = std::move(txn)]() mutable { return txn.commit(); });
}

Pending<std::string> Actor::start_read(ObjectId id) {
  return start([this, id] { return read(id); });
}

Pending<void> Actor::start_write(ObjectId id, std::string text) {
  return start([this, id, text = std::move(text)] { write({id}, text); });
}

std::string Actor::read(ObjectId id) {
  return db.view([&](View& view) { return get(view, id); });
}

void Actor::write(std::initializer_list<ObjectId> ids, std::string_view text) {
  db.update([&](Transaction& txn) {
    for (const ObjectId id : ids) set(txn, id, text);
  });
}

void Actor::increment(ObjectId id) {
  db.update([&](Transaction& txn) { set(txn, id, std::to_string(std::stoi(get(txn, id)) + 1)); });
}

void Actor::retain(const std::vector<ObjectId>& ids) {
  for (int round = 0; round < 4; ++round) {
    exchange();
    const std::uint64_t sent = db.counters().messages_sent;
    for (const ObjectId id : ids) read(id);
    if (db.counters().messages_sent == sent) return;
  }
  ADD_FAILURE() << station.machine.name() << " was not given retained locks";
}

void Actor::isolate() {
  hold(to_server);
  hold(to_client);
}

void Actor::reset(Direction told) {
  for (const Direction direction : {to_server, to_client}) {
    station.route.connection()->sever(direction, direction == told);
  }
}

void Actor::rejoin() {
  station.route.release(to_server);
  station.route.release(to_client);
}

}  // namespace strake::sim
