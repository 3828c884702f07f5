#include "history/workload/worker.hpp"

#include <set>

#include <fmt/format.h>

namespace strake::history {

std::string Worker::label() const { return fmt::format("{}{}", claim_label, world_.process); }

std::optional<Process> Worker::process_in(const std::string& text) {
  const std::size_t at = text.find(claim_label);
  if (at == std::string::npos) return std::nullopt;
  return std::stoul(text.substr(at + claim_label.size()));
}

Worker::Worker(Database& database, Surroundings world, Grapevine& grapevine, Shape shape,
               std::uint64_t seed)
    : database_(database),
      world_(std::move(world)),
      grapevine_(grapevine),
      shape_(shape),
      dice_(seed),
      steps_(world_, grapevine_, shape_, dice_) {}

bool Worker::step() {
  const Duration begin = world_.now();
  try {
    act();
    return true;
  } catch (const Claimed& error) {
    if (const auto holder = process_in(error.holder())) {
      world_.record(Obstruction{world_.machine, *holder, begin, world_.now()});
    }
  } catch (const ClaimLost& error) {
    note_refusal(error, begin);
  } catch (const OutcomeUnknown& error) {
    if (error.id() != offered_) {
      world_.record(Complaint{fmt::format("process {} was given the id {}, which is not its own",
                                          world_.process, error.id().to_string())});
    }
    grapevine_.transactions.tell(error.id());
  } catch (const Error& error) {
    if (!error.retryable()) {
      world_.record(Complaint{fmt::format("process {} got: {}", world_.process, error.what())});
    }
  }
  return false;
}

void Worker::note_refusal(const ClaimLost& error, Duration begin) const {
  world_.record(Refusal{world_.machine, world_.process, error.object(), begin, world_.now(),
                        is_certain(error)});
}

void Worker::populate() {
  update([&](Recording& txn) { steps_.populate(txn); });
}

void Worker::edit() {
  if (!steps_.has_layout()) view([&](Recording& txn) { steps_.load_layout(txn); });
  const Duration begin = world_.now();
  Layout::Fixture fixture;
  try {
    update([&](Recording& txn) { steps_.rewrite(txn, fixture = steps_.any_fixture()); });
  } catch (const ClaimLost& error) {  // A claim that it has let go of may refuse it once.
    const std::uint64_t session = database_.counters().sessions;
    if (!grapevine_.claims.may_refuse({world_.process, error.object()}, session)) throw;
    note_refusal(error, begin);
    update([&](Recording& txn) {
      std::ignore = txn.find(fixture.id);
      steps_.rewrite(txn, fixture);
    });
  }
}

void Worker::audit(std::span<const TransactionId> ids) {
  for (const TransactionId& id : ids) ask(id);
  view([&](Recording& txn) {
    steps_.load_layout(txn);
    steps_.read_everything(txn);
  });
  if (shape_.revisions > 0) audit_revisions();
}

void Worker::act() {
  if (!steps_.has_layout()) return view([&](Recording& txn) { steps_.load_layout(txn); });
  if (shape_.revisions > 0 && dice_.percent(shape_.revisions)) return use_revisions(world_.now());
  if (shape_.undos > 0 && dice_.percent(shape_.undos)) return edit_and_undo();
  if (dice_.percent(shape_.claims)) {
    return work_under_claim(dice_.percent(60) ? steps_.first_fixture() : steps_.any_fixture());
  }
  if (shape_.totals > 0 && dice_.percent(shape_.totals / 2)) return use_fickle_total();
  if (shape_.shelf > 0 && dice_.percent(shape_.shelf)) return work_at_shelf(world_.now());
  if (dice_.percent(shape_.uploads)) return upload();
  if (dice_.percent(shape_.watches)) return watch();
  if (dice_.percent(shape_.shares)) return share_snapshot();
  if (dice_.percent(shape_.shares * 2)) return join_snapshot();
  if (dice_.percent(shape_.questions)) {
    if (const auto id = grapevine_.transactions.hear(dice_)) return ask(*id);
  }
  const Body body = [&](Recording& txn) { steps(txn); };
  if (!dice_.percent(shape_.updates)) return view(body);
  if (dice_.percent(15)) return update(body, {.id = database_.new_transaction_id()});
  return dice_.percent(50) ? update(body) : update_once(body);
}

void Worker::steps(Recording& txn) {
  for (auto left = dice_.between(1, shape_.most_steps); left > 0; --left) steps_.any(txn);
}

void Worker::view(Database& source, const Body& body) {
  Duration begin = world_.now();
  source.view([&](View& view) {
    // A rerun began after the run before it did.
    Recording txn(world_, view, std::exchange(begin, world_.now()));
    body(txn);
  });
}

void Worker::update(const Body& body, UpdateOptions options) {
  options.label = label();
  Duration begin = world_.now();
  std::optional<TransactionId> last;
  const auto attempt = [&](Transaction& transaction) {
    if (last && last != transaction.id()) answer(*last, {Outcome::aborted});
    offered_ = last = transaction.id();
    grapevine_.transactions.tell(*last);
    Recording txn(world_, transaction, std::exchange(begin, world_.now()));
    body(txn);
    txn.offer();
  };
  std::optional<CommitNumber> commit;
  try {
    if (dice_.percent(50)) {
      database_.update(attempt, options);
    } else {
      commit = database_.update_numbered(attempt, options).commit;
    }
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error&) {
    if (last) answer(*last, {Outcome::aborted});
    throw;
  }
  answer(last.value(), {Outcome::committed, commit});
}

void Worker::update_once(const Body& body) {
  const Duration begin = world_.now();
  Transaction transaction = database_.begin();
  const TransactionId id = transaction.id();
  offered_ = id;
  grapevine_.transactions.tell(id);
  {
    Recording txn(world_, transaction, begin);
    body(txn);
    if (dice_.percent(5)) return;
    txn.offer();
  }
  try {
    answer(id, {Outcome::committed, transaction.commit()});
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error&) {
    answer(id, {Outcome::aborted});
    throw;
  }
}

// An add that commits though it missed leaves a value in the history that no later read finds.
void Worker::use_fickle_total() {
  const Layout::Fixture total = steps_.layout().fickle;
  if (dice_.percent(30)) {
    return update([&](Recording& txn) {
      std::vector<std::byte> bytes = total_of(dice_.next(), 0);
      if (dice_.percent(30)) bytes.pop_back();
      if (!txn.find(total.id)) return (void)txn.revive({total.id, total.file}, bytes);
      dice_.percent(30) ? txn.erase(total.id, total.file) : txn.write(total.id, bytes);
    });
  }
  try {
    update([&](Recording& txn) { txn.add(total.id, dice_.next()); });
  } catch (const NotFound&) {
    return;
  } catch (const Misuse&) {
    return;
  }
  view([&](Recording& txn) { txn.find(total.id); });
}

// With large enough objects, it takes several commits to stage.
void Worker::upload() {
  const Layout::Fixture fixture = steps_.any_fixture();
  const std::size_t size = dice_.between(shape_.small_object, 8UL * shape_.large_object);
  const std::vector<std::byte> bytes = steps_.fresh_bytes(fixture.file, size);
  const std::uint64_t session = database_.counters().sessions;
  Upload upload = database_.upload();
  try {
    upload.append(bytes);
    update([&](Recording& txn) { txn.write(fixture.id, upload, bytes); });
  } catch (const NotFound&) {
    if (database_.counters().sessions == session) throw;
    return;  // Its session ended, and another upload swept it away.
  }
  update([&](Recording& txn) {
    const Bytes old = txn.read_for_update(fixture.id);
    if (!std::ranges::equal(old, bytes)) return;
    const std::size_t offset = dice_.between(shape_.small_object, size);
    txn.patch(fixture.id, old, offset, steps_.fresh_bytes(fixture.file));
  });
  view([&](Recording& txn) { txn.read_in_pieces(fixture.id, dice_.scale(10'000, 1'000'000)); });
  update([&](Recording& txn) { txn.write(fixture.id, steps_.fresh_bytes(fixture.file)); });
}

void Worker::note_doubt(const OutcomeUnknown& doubt, Duration begin) {
  world_.record(Attempt{world_.machine, world_.process, begin, world_.now(), doubt.id()});
  if (world_.alive()) grapevine_.transactions.tell(doubt.id());
}

void Worker::ask(const TransactionId& id) { answer(id, database_.outcome(id)); }

void Worker::answer(const TransactionId& id, Verdict verdict) {
  world_.record(Answer{world_.machine, world_.now(), id, verdict});
}

std::vector<TransactionId> ids_in(const History& history) {
  std::set<TransactionId> ids;
  for (const Event& event : history) {
    if (const auto* attempt = std::get_if<Attempt>(&event); attempt != nullptr && attempt->id) {
      ids.insert(*attempt->id);
    } else if (const auto* answer = std::get_if<Answer>(&event)) {
      ids.insert(answer->id);
    }
  }
  return {ids.begin(), ids.end()};
}

}  // namespace strake::history
