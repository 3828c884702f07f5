// A worker's use of check-outs. Each process has an account of its own, and its threads are the
// account's several tools.
#include <algorithm>

#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {

void Worker::work_at_shelf(Duration begin) try {
  const Layout::Fixture fixture = dice_.pick(steps_.layout().shelf);
  if (dice_.percent(10)) return break_a_check_out();
  if (!keeper_.empty()) clear_check_outs();
  if (shape_.crates && dice_.percent(60)) return dice_.percent(50) ? keep_crate() : drop_crate();
  if (dice_.percent(45)) return work_under_check_out(fixture);
  if (dice_.percent(15)) {
    const Claim claim = take_claim(std::array{steps_.layout().shelf.back().id});
    return steps_.think();
  }
  if (fixture.id == steps_.layout().shelf.back().id) return;  // That one is only claimed.
  try {
    update([&](Recording& txn) { steps_.rewrite(txn, fixture); });
  } catch (const ClaimLost&) {
    return;  // Another thread's check-out has been broken.
  }
} catch (const OutcomeUnknown& doubt) {
  if (doubt.id() == offered_) throw;
  note_doubt(doubt, begin);
}

void Worker::work_under_check_out(const Layout::Fixture& fixture) {
  const bool whole_file = dice_.percent(30);
  keeper_ = fmt::format("keeper {:x}", dice_.next());
  try {
    const CheckOutNumber number = whole_file ? database_.check_out(fixture.file, keeper_)
                                             : database_.check_out(fixture.id, keeper_);
    const Duration from = world_.now();
    for (auto thoughts = dice_.scale(1, 8); thoughts > 0; --thoughts) steps_.think();
    const std::vector<CheckOut> own = own_check_outs();
    if (own.size() != 1 || own[0].number != number) {
      return world_.record(Complaint{keeper_ + " does not have just the check-out that it took"});
    }
    const Duration until = world_.now();
    update([&](Recording& txn) {
      txn.require_check_out(number);
      if (fixture.id != steps_.layout().shelf.back().id) steps_.rewrite(txn, fixture);
    });
    if (own[0].broken_by) world_.record(Complaint{keeper_ + " saved under a broken check-out"});
    for (const Layout::Fixture& held : steps_.layout().shelf) {
      if (!whole_file && held.id != fixture.id) continue;
      world_.record(Tenure{world_.machine, world_.process, held.id, from, until});
    }
  } catch (const ClaimLost&) {
    return clear_check_outs();
  }
  if (dice_.percent(80)) clear_check_outs();
}

// A crate is an empty file, which one process checks out and only the others drop.
void Worker::keep_crate() {
  const std::string name = fmt::format("crate {}", world_.process);
  const FileId file = database_.update([&](Transaction& txn) {
    const std::optional<FileId> found = txn.file(name);
    return found ? *found : txn.create_file(name);
  });
  keeper_ = fmt::format("keeper {:x}", dice_.next());
  try {
    std::ignore = database_.check_out(file, keeper_);
  } catch (const NotFound&) {
    return;
  } catch (const ClaimLost&) {
    return;  // Another thread's check-out of it has been broken.
  }
  const bool exists = database_.view([&](View& view) { return view.file(name) == file; });
  const std::vector<CheckOut> own = own_check_outs();
  if (!exists && !own.empty() && !own[0].broken_by)
    world_.record(Complaint{keeper_ + " has checked out a file that was dropped"});
  clear_check_outs();
}

void Worker::drop_crate() {
  database_.update([&](Transaction& txn) {
    std::vector<std::string> crates;
    for (const auto& [name, file] : txn.files(KeyRange::prefix("crate"))) crates.emplace_back(name);
    std::erase(crates, fmt::format("crate {}", world_.process));
    if (!crates.empty()) txn.drop_file(dice_.pick(crates));
  });
}

void Worker::clear_check_outs() {
  // One whose outcome it does not know may yet be listed, but not under its next label.
  for (const CheckOut& own : own_check_outs()) {
    try {
      database_.check_in(own.number);
    } catch (const NotFound&) {
      continue;  // An earlier check-in that was not answered has come first.
    }
    if (std::ranges::count(own_check_outs(), own.number, &CheckOut::number) > 0) {
      world_.record(Complaint{keeper_ + " still has what it checked in"});
    }
  }
  keeper_.clear();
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

std::vector<CheckOut> Worker::own_check_outs() {
  std::vector<CheckOut> all = database_.check_outs();
  std::erase_if(all, [&](const CheckOut& one) { return one.label != keeper_; });
  return all;
}

}  // namespace strake::history
