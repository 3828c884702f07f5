#include "core/dispatch.hpp"

#include <algorithm>
#include <limits>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/check_out_requests.hpp"
#include "core/disclosure.hpp"
#include "core/resumption.hpp"
#include "core/revision_requests.hpp"
#include "core/runner.hpp"
#include "core/status.hpp"
#include "core/turns.hpp"
#include "store/epochs.hpp"

namespace strake::core {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): every request is named here.
using Phase = Transaction::Phase;

// Carries out a message's request.
class Dispatcher : private Exchange {
 public:
  Dispatcher(Exchange exchange, std::vector<PageObjects> last_reads)
      : Exchange(exchange), last_reads_(std::move(last_reads)) {}

  void operator()(std::monostate /*nothing*/) {}
  void operator()(Goodbye /*goodbye*/) {}
  void operator()(Ping /*ping*/) { reply(Done{}); }

  void operator()(Fetch& fetch) {
    if (auto state = session.mailbox().view(fetch.key)) {
      return core.sessions.reply_with(asker,
                                      coherence::Gathering{std::move(fetch), std::move(*state)});
    }
    Transaction* transaction = running_or_reply(fetch.key);
    if (transaction == nullptr) return;
    Transaction::Step step{.request = asker.request};
    for (const PageRequest& request : fetch.pages) {
      if (request.objects.empty()) continue;
      Lock lock = Lock::reading(request.objects);
      // An X lock that could never be used must not overrule a claim's holder.
      if (may_write()) {
        ObjectSet writes = to_lock_for_writing(*this, *transaction, request, fetch.for_update);
        if (!writes.empty() && !core.guard.obstacle(session, request.page, writes))
          lock.write.objects = std::move(writes);
      }
      step.wanted.push_back({Granule::of(request.page), std::move(lock)});
    }
    step.then = std::move(fetch);
    core.transactions.add_step(*transaction, std::move(step));
  }

  void operator()(const ListPages& list) {
    if (!core.space.exists(list.file)) return reply(no_such(list.file));
    if (const auto snapshot = session.mailbox().view(list.key)) {
      return reply(core.occupancy.list(list.file, snapshot->commit()));
    }
    if (Transaction* transaction = running_or_reply(list.key)) {
      core.transactions.add_step(*transaction,
                                 {.wanted = {{Granule::of(list.file), Lock::of(Mode::s)}},
                                  .request = asker.request,
                                  .then = list});
    }
  }

  void operator()(const TakePages& take) {
    if (take.file && !core.space.exists(*take.file)) return reply(no_such(*take.file));
    if (!may_allocate()) return;
    const auto fresh = core.occupancy.take_pages(session.id, take.file, take.count);
    if (!fresh)
      return reply(Failure{Cause::limit_exceeded, "the database has used all its page numbers"});
    std::set<ExtentIndex> changed;
    if (fresh->run.count > 0) changed.insert(extent_of(fresh->run.first));
    for (const Vacancy& vacancy : fresh->vacancies) changed.insert(extent_of(vacancy.page));
    for (const ExtentIndex extent : changed) {
      core.adoptions.note_grant(extent, session.id);
      core.committer.log_extent(extent);
    }
    core.committer.reply_when_forced(asker, *fresh);
  }

  void operator()(TakeSerials take) {
    if (!core.space.exists(take.extent))
      return reply(Failure{Cause::not_found, "there is no such page"});
    if (!may_allocate()) return;
    const Serials serials = core.space.take_serials(take.extent);
    core.adoptions.note_grant(take.extent, session.id);
    core.committer.log_extent(take.extent);
    core.committer.reply_when_forced(asker, serials);
  }

  void operator()(TakeRoom take) {
    require(take.bytes > 0 && take.bytes <= limits::transaction_redo, "it asks for too much room");
    if (!may_write()) return reply(read_only_account());
    if (Transaction* transaction = running_or_reply(take.key)) {
      require(!transaction->room && transaction->parts.empty(), "it asks for room too late");
      core.transactions.add_step(*transaction,
                                 {.request = asker.request, .then = Transaction::Room{take.bytes}});
    }
  }

  void operator()(Upload& upload) {
    Transaction* transaction = running_or_reply(upload.key);
    if (transaction == nullptr) return;
    const bool taken = core.committer.upload(*transaction, std::move(upload.part), now);
    reply(taken ? Reply{Done{}} : Reply{lost()});
  }

  void operator()(Commit& commit) {
    require(commit.sequence < std::numeric_limits<std::uint64_t>::max(),
            "a transaction id is out of range");
    Transaction* transaction = running_or_reply(commit.key);
    if (transaction == nullptr) return;
    if (const auto failure = core.claims.missing(session.id, commit.claims)) {
      core.transactions.abort(*transaction, *failure);
      return reply(*failure);
    }
    const std::uint64_t id = transaction->id();
    if (!core.committer.commit(*transaction, asker.request, std::move(commit), now)) return;
    if (!core.adoptions.vet(session, *transaction)) return;
    learn_from_end(core, *transaction, now);
    // Most commits enter the log at once, and so would release these S locks as they took them.
    run_transaction(core, *transaction, now);
    transaction = core.transactions.find(id);
    if (transaction != nullptr && transaction->phase != Phase::logged) {
      core.transactions.lock_reads(*transaction, last_reads_, now);
    }
  }

  void operator()(const AskOutcome& ask) {
    const TransactionId& id = ask.id;
    const std::vector<Epoch>& epochs = core.store.epochs();
    if (id.history != core.store.history() ||
        std::ranges::find(epochs, id.epoch, &Epoch::id) == epochs.end()) {
      return reply(Failure{Cause::history_discarded,
                           "this server does not have the history of that transaction id: it is "
                           "from another database, or from before a restore"});
    }
    if (id.epoch == epochs.back().id) {
      if (const auto failure = fence(id)) return reply(*failure);
    }
    const auto answer = [&sessions = core.sessions, to = asker, id] {
      sessions.reply_with(to,
                          [id](Store& store, Premises* /*unused*/) { return store.outcome(id); });
    };
    core.committer.when_forced(answer,
                               [&](const Transaction& writer) { return writer.commit_id == id; });
  }

  void operator()(TakeClaim& take) {
    require(take.label.size() <= limits::label, "a label is too long");
    if (!may_write()) return reply(read_only_account());
    for (const auto& [page, objects] : take.objects) {
      if (auto failure = core.check_outs.obstacle(session.peer.account, page, objects))
        return reply(std::move(*failure));
    }
    const auto failure = core.claims.take(
        {session.id, take.key},
        {session.peer.account, describe(session, take.label), now, std::move(take.objects)},
        take.claimant);
    failure ? reply(*failure) : grant_when_clear(*this);
  }

  void operator()(ChangeCheckOuts& request) { change_check_outs(*this, std::move(request)); }
  void operator()(ListCheckOuts /*list*/) { list_check_outs(*this); }
  void operator()(DropFile request) { drop_file(*this, request); }

  void operator()(TakeWatch& take) {
    if (take.since && !has_missed_nothing(take, core.visible.pin(), core.store, core.space)) {
      return reply(Failure{Cause::snapshot_expired, "the watch may have missed a change"});
    }
    const auto failure = core.watches.add(session, std::move(take));
    reply(failure ? Reply{*failure} : Reply{Done{}});
  }

  void operator()(const JoinSnapshot& join) {
    require_new(join.key);
    if (join.name.history != core.store.history()) {
      return reply(Failure{Cause::history_discarded,
                           "that snapshot token is from another database, or from before a "
                           "restore; connect to the server that it came from"});
    }
    const Session* owner = join.name.epoch == core.store.epochs().back().id
                               ? core.sessions.find(join.name.session)
                               : nullptr;
    const auto state = owner != nullptr ? owner->mailbox().view(join.name.view) : std::nullopt;
    if (!state || state->commit() != join.name.commit || state->expired()) {
      return reply(Failure{Cause::snapshot_expired,
                           "the view that shared this snapshot has ended or expired; share a new "
                           "one, and keep it open while others use its token"});
    }
    probe<"snapshot joined">();
    session.mailbox().open_view(join.key, *state, now);
    reply(Done{});
  }

  void operator()(const RevisionRequest& request) { answer(*this, request); }

  void operator()(AskStatus /*ask*/) {
    core.sessions.reply_with(asker, [report = Report(core, now)](Store& store, Premises* premises) {
      return Status{
          report.to_json(store.status(), premises != nullptr ? premises->report() : HostReport{})};
    });
  }

  void operator()(AskInventory ask) {
    if (ask.credentials && !is_administrator()) return reply(only_administrators());
    const auto state = session.mailbox().view(ask.key);
    if (!state) return reply(lost());
    Inventory inventory{.history = core.store.history(),
                        .commit = state->commit(),
                        .extents = core.space.all(),
                        .epoch = epoch_of(core.store.epochs(), state->commit())};
    if (!ask.credentials) return reply(std::move(inventory));
    core.sessions.reply_with(asker, [inventory](Store& store, Premises* premises) mutable {
      inventory.entries = store.entries();
      if (premises != nullptr) {
        inventory.credentials = premises->credentials();
        inventory.time = premises->time_of_day();
      }
      return inventory;
    });
  }

  void operator()(BackedUp backup) {
    if (!is_administrator()) return reply(only_administrators());
    if (backup.history != core.store.history()) return reply(Done{});
    core.sessions.reply_with(asker, [backup](Store& /*unused*/, Premises* premises) {
      if (premises != nullptr) premises->on_backup(backup.commit);
      return Done{};
    });
  }

  void operator()(End end) {
    if (!is_administrator()) return reply(only_administrators());
    Session* target = core.sessions.find(end.session);
    if (target == nullptr || !target->open || target == &session ||
        (end.snapshot && !target->mailbox().close_view(*end.snapshot))) {
      return reply(
          Failure{Cause::not_found, "it is not open; `strake status` shows those that are"});
    }
    if (end.snapshot) {
      target->mailbox().post(Loss{
          *end.snapshot, {Cause::snapshot_expired, "an administrator ended the view's snapshot"}});
      core.sessions.wake(*target);
      return reply(Done{});
    }
    core.dismissed = target;
    // The answer means that its claims are free.
    const Time lease_end = target->mailbox().summary().read_lease_end;
    core.agenda.at(core.claims.ranges_of(target->id) > 0 ? lease_end : now, now,
                   [&sessions = core.sessions, to = asker] { sessions.reply(to, Done{}); });
  }

 private:
  [[nodiscard]] bool is_administrator() const { return session.peer.role == Role::administrator; }

  bool may_allocate() {
    const auto failure = may_write() ? core.committer.refusal_to_log() : read_only_account();
    if (failure) reply(*failure);
    return !failure;
  }

  Transaction* running_or_reply(Key key) {
    Transaction* transaction = running(key);
    if (transaction == nullptr) reply(lost());
    return transaction;
  }

  // S3: makes sure that an id of this epoch never enters the log, unless it already has.
  std::optional<Failure> fence(const TransactionId& id) {
    if (!core.sessions.ever_opened(id.session)) {
      return Failure{Cause::misuse,
                     "no such transaction id has been issued; check it for a typing error"};
    }
    Session* owner = core.sessions.find(id.session);
    if (owner == nullptr || !owner->open || boost::icl::contains(owner->logged, id.sequence))
      return std::nullopt;
    if (!core.sessions.fence(*owner, id.sequence, session.peer.account)) {
      return Failure{Cause::unavailable,
                     "this account has asked about too many uncommitted ids of open sessions; ask "
                     "again when that session has ended"};
    }
    probe<"transaction id fenced">();
    for (const auto& [key, transaction] : owner->transactions) {
      if (transaction->commit_id == id) {
        core.transactions.abort(*transaction, settled_as_aborted());
        break;
      }
    }
    return std::nullopt;
  }

  std::vector<PageObjects> last_reads_;  // Of the transaction that the message commits.
};

}  // namespace

void dispatch(Parts& core, Session& session, MessageNumber number, ClientMessage& message,
              Time now) {
  const Exchange exchange{core, session, {session.id, number}, now};
  Dispatcher dispatcher(exchange, take_in_disclosure(exchange, message));
  core.callbacks.on_answer(session, message.seen, now);
  std::visit(dispatcher, message.request);
}

}  // namespace strake::core
