// A worker's use of check-outs. Nobody else checks anything in or out for its account, so it knows
// what the server must list.
#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {
namespace {

std::string label_of(Process process) { return fmt::format("keeper {}", process); }

}  // namespace

void Worker::work_at_shelf() {
  if (dice_.percent(10)) return break_a_check_out();
  if (may_have_check_out_) clear_check_outs();
  if (dice_.percent(45)) return work_under_check_out();
  const Layout::Fixture fixture = dice_.pick(steps_.shelf());
  if (shape_.claims > 0 && dice_.percent(15)) return work_under_claim(fixture);
  update([&](Recording& txn) {
    if (dice_.percent(25)) {
      txn.create(fixture.file, steps_.fresh_bytes(fixture.file));
    } else {
      steps_.rewrite(txn, fixture);
    }
  });
}

void Worker::work_under_check_out() {
  const Layout::Fixture fixture = dice_.pick(steps_.shelf());
  const bool whole_file = dice_.percent(30);
  may_have_check_out_ = true;
  if (whole_file) {
    database_.check_out(fixture.file, label_of(world_.process));
  } else {
    database_.check_out(fixture.id, label_of(world_.process));
  }
  const Duration from = world_.now();
  const auto look = [&] {
    std::pair<std::string, std::size_t> seen;
    view([&](Recording& txn) {
      seen.first = text_of(txn.find(fixture.id).value_or(Bytes{}));
      if (whole_file) seen.second = txn.scan(fixture.file).size();
    });
    return seen;
  };
  const auto before = look();
  for (auto thoughts = dice_.scale(1, 8); thoughts > 0; --thoughts) steps_.think();
  const auto after = look();

  const Duration until = world_.now();
  const std::optional<CheckOut> own = own_check_out();
  if (!own) return complain("lost a check-out");
  if (!own->broken_by) {
    if (before != after) complain("saw a change to what it had checked out");
    for (const Layout::Fixture& held : steps_.shelf()) {
      if (!whole_file && held.id != fixture.id) continue;
      world_.record(Tenure{world_.machine, world_.process, held.id, from, until});
    }
  }
  try {
    update([&](Recording& txn) {
      txn.saves(fixture.id, bytes_of(before.first));
      steps_.rewrite(txn, fixture);
    });
    if (own->broken_by) complain("saved under a broken check-out");
  } catch (const Claimed& error) {
    // A claim of its own outlives a broken connection by the read lease.
    const std::string own_claim = fmt::format("(\"process {}\")", world_.process);
    if (!error.holder().ends_with(own_claim)) complain("was kept from what it had checked out");
  } catch (const ClaimLost&) {
    if (!own_check_out().value_or(CheckOut{}).broken_by) complain("was told of a break in vain");
  }
  if (dice_.percent(80)) clear_check_outs();
}

void Worker::clear_check_outs() {
  std::vector<ObjectId> objects;
  for (const Layout::Fixture& fixture : steps_.shelf()) objects.push_back(fixture.id);
  database_.check_in(objects, std::array{steps_.shelf().front().file});
  may_have_check_out_ = false;
  if (own_check_out()) complain("still has what it checked in");
}

void Worker::break_a_check_out() {
  const std::vector<CheckOut> all = database_.check_outs();
  if (all.empty()) return;
  try {
    database_.break_check_out(dice_.pick(all).number);
  } catch (const NotFound&) {
    return;  // It has been checked in meanwhile.
  }
}

std::optional<CheckOut> Worker::own_check_out() {
  std::vector<CheckOut> all = database_.check_outs();
  const auto own = std::ranges::find(all, label_of(world_.process), &CheckOut::label);
  return own != all.end() ? std::optional(std::move(*own)) : std::nullopt;
}

void Worker::complain(std::string_view text) {
  world_.record(Complaint{fmt::format("process {} {}", world_.process, text)});
}

}  // namespace strake::history
