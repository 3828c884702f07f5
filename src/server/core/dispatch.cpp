#include "core/dispatch.hpp"

#include <algorithm>
#include <limits>
#include <set>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/disclosure.hpp"
#include "core/host/host_services.hpp"
#include "core/revision_requests.hpp"
#include "core/runner.hpp"
#include "core/turns.hpp"
#include "core/watches/resumption.hpp"
#include "model/sequence.hpp"

namespace strake::core {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): every request is named here.
using Phase = Transaction::Phase;

// Carries out a message's request.
class Dispatcher : private Exchange {
 public:
  Dispatcher(Exchange exchange, std::vector<PageObjects> last_reads, const Weigh& weigh)
      : Exchange(exchange), last_reads_(std::move(last_reads)), weigh_(weigh) {}

  void operator()(std::monostate /*nothing*/) {}
  void operator()(Goodbye /*goodbye*/) {}
  void operator()(Ping /*ping*/) { reply(Done{}); }

  void operator()(Fetch& fetch) {
    if (auto state = session.mailbox().view(fetch.key)) {
      return core.sessions.reply_with(requester,
                                      coherence::Gathering{std::move(fetch), std::move(*state)});
    }
    Transaction* transaction = running_or_reply(fetch.key);
    if (transaction == nullptr) return;
    if (transaction->lock_count() > 0) {
      const Duration travel = std::min(session.round_trip, core.settings.longest_patience);
      transaction->delays.add(now - travel, travel, core.settings.longest_patience);
    }
    Transaction::Step step{.request = requester.request};
    step.wanted.reserve(fetch.pages.size());
    for (PageRequest& request : fetch.pages) {
      if (request.objects.empty()) continue;
      Lock lock = Lock::reading(request.objects);
      if (may_write()) {
        ObjectSet writes = to_lock_for_writing(*this, *transaction, request, fetch.for_update);
        // An X lock that could never be used must not overrule a claim's holder.
        if (!writes.empty() && !core.claims.obstacle(session.id, request.page, writes)) {
          lock.write.objects = std::move(writes);
        }
        // The next in the queue would spend a round trip of its turn on the callback.
        const ObjectSet& turns = transaction->reserved ? request.objects : lock.write.objects;
        if (!turns.empty() && !core.contested.among(request.page, turns).empty()) {
          request.keep = std::min(request.keep, Keep::tracked);
        }
      }
      step.wanted.push_back({Granule::of(request.page), std::move(lock)});
    }
    step.then = std::move(fetch);
    add_step(*transaction, std::move(step));
  }

  void operator()(const ListPages& list) {
    if (!core.space.exists(list.file)) return reply(no_such(list.file));
    if (const auto snapshot = session.mailbox().view(list.key)) {
      return reply(core.occupancy.list(list.file, snapshot->commit()));
    }
    if (Transaction* transaction = running_or_reply(list.key)) {
      add_step(*transaction, {.wanted = {{Granule::of(list.file), Lock::of(Mode::s)}},
                              .request = requester.request,
                              .then = list});
    }
  }

  void operator()(const TakePages& take) {
    if (take.file && !core.space.exists(*take.file)) return reply(no_such(*take.file));
    allocate([&core = core, requester = requester, take] {
      if (!core.sessions.connected().contains(requester.session))
        return;  // It would hold them for ever.
      const auto fresh = core.occupancy.take_pages(requester.session, take.file, take.count);
      if (!fresh) {
        return core.sessions.reply(
            requester,
            Failure{Cause::limit_exceeded, "the database has used all its page numbers"});
      }
      std::set<ExtentIndex> changed;
      if (fresh->run.count > 0) changed.insert(extent_of(fresh->run.first));
      for (const Vacancy& vacancy : fresh->vacancies) changed.insert(extent_of(vacancy.page));
      for (const ExtentIndex extent : changed) {
        core.adoptions.note_grant(extent, requester.session);
        core.committer.log_extent(extent);
      }
      core.committer.reply_when_forced(requester, *fresh);
    });
  }

  void operator()(TakeSerials take) {
    if (!core.space.exists(take.extent))
      return reply(Failure{Cause::not_found, "there is no such page"});
    allocate([&core = core, requester = requester, take] {
      const Serials serials = core.space.take_serials(take.extent);
      core.adoptions.note_grant(take.extent, requester.session);
      core.committer.log_extent(take.extent);
      core.committer.reply_when_forced(requester, serials);
    });
  }

  void operator()(CommitPart& leading) {
    Transaction* transaction = running_or_reply(leading.key);
    if (transaction == nullptr) return;
    const std::size_t bytes = leading.part.size();
    if (!core.committer.add_part(*transaction, std::move(leading.part), now)) return reply(lost());
    core.large_commits.answer(*transaction, requester.request, bytes, now);
  }

  void operator()(Commit& commit) {
    require(commit.sequence < std::numeric_limits<std::uint64_t>::max(),
            "a transaction id is out of range");
    Transaction* transaction = running_or_reply(commit.key);
    if (transaction == nullptr) return;
    if (commit.check_outs) {
      require_sound(*commit.check_outs, transaction->redo_bytes + commit.last_part.size() > 0);
    }
    if (commit.revision) {
      const auto& [revision, drops] = *commit.revision;
      require(!commit.check_outs && transaction->redo_bytes + commit.last_part.size() == 0,
              "it changes both a revision and something else");
      require(!revision.name.empty() && revision.name.size() <= limits::revision_name &&
                  (drops || revision.id != 0),
              "a revision's name or id is out of range");
    }
    const std::uint64_t id = transaction->id();
    core.large_commits.release(*transaction, now);
    if (!core.committer.commit(*transaction, requester.request, std::move(commit), now)) return;
    if (!core.adoptions.vet(session, *transaction)) return;
    learn_from_end(core, *transaction, now);
    give_up_unused_writes(core, *transaction);
    weigh_(session, now);  // Once it is in the log, only its session's end could make room.
    transaction = core.transactions.find(id);
    if (transaction == nullptr) return;
    // Most commits enter the log at once, and so would release these S locks as they took them.
    run_transaction(core, *transaction, now);
    transaction = core.transactions.find(id);
    if (transaction != nullptr && transaction->phase != Phase::logged) {
      core.transactions.lock_reads(*transaction, last_reads_, now);
      if (!transaction->expected.empty()) core.transactions.stop_expecting(*transaction, now);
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
    const auto answer = [&sessions = core.sessions, to = requester, id] {
      sessions.reply_to_inquiry(
          to, [id](Store& store, HostServices* /*unused*/) { return store.outcome(id); });
    };
    core.committer.when_forced(answer,
                               [&](const Transaction& writer) { return writer.commit_id == id; });
  }

  void operator()(TakeClaim& take) {
    require(take.label.size() <= limits::label, "a label is too long");
    require_distinct(take.objects, &PageObjects::page);
    if (!may_write()) return reply(read_only_account());
    if (!core.committer.is_open(now)) {
      return reply(Failure{Cause::unavailable, "the server has only just started; try again"});
    }
    // Only an upload's record is ever claimed in that file.
    const bool of_upload = take.objects.size() == 1 &&
                           core.space.exists(extent_of(take.objects.front().page)) &&
                           core.space[extent_of(take.objects.front().page)].file == chunk_file;
    if (const auto unknown = of_upload ? std::nullopt : core.check_outs.why_unknown()) {
      return reply(*unknown);
    }
    const auto failure =
        core.claims.take({session.id, take.key},
                         {describe(session, take.label), now, std::move(take.objects), of_upload});
    if (failure) return reply(*failure);
    // Writers that are already in the log finish first.
    const auto& claimed = core.claims.all().at({session.id, take.key}).objects;
    core.committer.reply_when_forced(requester, Done{}, [&](const Transaction& writer) {
      return std::ranges::any_of(claimed, [&](const PageObjects& part) {
        const Lock* lock = writer.lock_on(Granule::of(part.page));
        return lock != nullptr && lock->write.objects.overlap(part.objects);
      });
    });
  }

  void operator()(ListCheckOuts /*list*/) {
    if (const auto failure = core.check_outs.why_unknown()) return reply(*failure);
    std::vector<CheckOutTable::Entry> entries;
    for (const auto& [slot, entry] : core.check_out_table.all()) entries.push_back(entry);
    auto copy = [entries = std::move(entries)](Store& /*unused*/, HostServices* /*unused*/) {
      protocol::CheckOuts list;
      for (const auto& entry : entries) list.all.push_back(*entry);
      return list;
    };
    core.committer.when_forced(
        [&sessions = core.sessions, to = requester, copy = std::move(copy)]() mutable {
          sessions.reply_to_inquiry(to, std::move(copy));
        });
  }

  void operator()(const RevisionRequest& request) { core::answer(*this, request); }

  void operator()(Identify identify) {
    require(!session.identity, "it names itself twice");
    if (Session* superseded = core.sessions.identify(session, identify.secret)) {
      core.claims.release_all(superseded->id);
      core.dismissal = {superseded, "its client has connected again"};
    }
    reply(Done{});
  }

  void operator()(Enclose& enclose) {
    require(enclose.outer.size() <= limits::enclosing_updates, "too many updates enclose one");
    if (Transaction* transaction = running(enclose.key)) {
      transaction->outer = std::move(enclose.outer);
    }
    reply(Done{});
  }

  void operator()(TakeWatch& take) {
    require_distinct(take.objects, &PageObjects::page);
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

  void operator()(AskStatus /*ask*/) { core.status_requesters.push_back(requester); }

  void operator()(AskInventory ask) {
    if (ask.credentials && !is_administrator()) return reply(only_administrators());
    Mailbox& mailbox = session.mailbox();
    const auto state = ask.credentials ? mailbox.hold_for_backup(ask.key) : mailbox.view(ask.key);
    if (!state) return reply(lost());
    Inventory inventory{
        .history = core.store.history(), .commit = state->commit(), .extents = core.space.all()};
    if (!ask.credentials) return reply(std::move(inventory));
    core.sessions.reply_with(requester, [inventory = std::move(inventory), state = *state](
                                            Store& store, HostServices* host_services) mutable {
      if (host_services != nullptr)
        inventory.credentials = host_services->credentials(store.accounts_at(state));
      return std::move(inventory);
    });
  }

  void operator()(NoteBackup note) {
    if (!is_administrator()) return reply(only_administrators());
    const auto state = session.mailbox().view(note.key);
    if (!state) return reply(lost());
    const CommitNumber commit = state->commit();
    const std::uint64_t epoch = epoch_of(commit, core.store.epochs());
    core.sessions.reply_with(requester,
                             [note, commit, epoch](Store& /*unused*/, HostServices* host_services) {
                               if (host_services == nullptr) return BackupDate{epoch};
                               const BackupDate date{epoch, host_services->time_of_day()};
                               if (note.stage == BackupStage::coming)
                                 host_services->before_backup();
                               if (note.stage == BackupStage::finished)
                                 host_services->on_backup(commit);
                               return date;
                             });
  }

  void operator()(BackupFinished backup) {
    if (!is_administrator()) return reply(only_administrators());
    if (backup.history != core.store.history() || backup.commit > core.publisher.witness().commit ||
        backup.epoch != epoch_of(backup.commit, core.store.epochs())) {
      return reply(Failure{Cause::history_discarded, "the backup is of another history or copy"});
    }
    core.sessions.reply_with(requester, [backup](Store& /*unused*/, HostServices* host_services) {
      if (host_services != nullptr) host_services->on_backup(backup.commit);
      return Done{};
    });
  }

  void operator()(const CheckChunks& chunks) {
    require(chunks.pages.size() <= limits::chunks_per_object, "an object has too many chunks");
    const auto damaged = [&](PageId page) { return core.store.is_damaged(page); };
    if (std::ranges::none_of(chunks.pages, damaged)) return reply(Done{});
    reply(Failure{Cause::corrupt,
                  "part of this upload is damaged on the server's disk: start another"});
  }

  void operator()(AskAside ask) {
    const bool may_read = is_administrator();
    core.sessions.reply_with(requester, [ask, may_read](Store& store, HostServices* /*unused*/) {
      AsidePages found = store.read_aside(ask.page);
      for (AsidePage& page : found.pages) {
        // These objects are erased, so others learn only that the page reads again.
        if (page.objects && !may_read) page.objects = Page();
      }
      return found;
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
    } else {
      core.dismissal = {target, "an administrator ended the session"};
    }
    reply(Done{});
  }

 private:
  static Failure no_such(FileId file) {
    return {Cause::not_found, fmt::format("there is no file {}", fmt::underlying(file))};
  }

  [[nodiscard]] bool is_administrator() const { return session.peer.role == Role::administrator; }

  void allocate(std::function<void()> grant) {
    if (!may_write()) return reply(read_only_account());
    core.committer.when_log_has_room(requester, std::move(grant), now);
  }

  void add_step(Transaction& transaction, Transaction::Step step) {
    if (!core.transactions.add_step(transaction, std::move(step))) reply(too_many_locks());
  }

  Transaction* running_or_reply(Key key) {
    Transaction* transaction = running(key);
    if (transaction == nullptr) reply(lost());
    return transaction;
  }

  // To whoever asks. Another session's fence may outlast it, and so counts against its account.
  bool charge_for_fence(Session& owner) {
    if (&owner == &session) {
      ++session.own_fences;
      return true;
    }
    std::size_t& fences = core.fences[session.peer.account];
    if (fences >= core.settings.fences) return false;
    ++fences;
    ++owner.others_fences[session.peer.account];
    return true;
  }

  // S3: makes sure that an id of this epoch never enters the log, unless it already has.
  std::optional<Failure> fence(const TransactionId& id) {
    if (!core.sessions.ever_opened(id.session)) {
      return Failure{Cause::misuse,
                     "no such transaction id has been issued; check it for a typing error"};
    }
    Session* owner = core.sessions.find(id.session);
    if (owner == nullptr || !owner->open ||
        boost::icl::contains(owner->logged, sequences::ordinal(id.session, id.sequence)))
      return std::nullopt;
    if (!owner->fenced.contains(id.sequence) && !charge_for_fence(*owner)) {
      return Failure{Cause::unavailable,
                     "this account has asked about too many unused ids of open sessions; ask "
                     "again when they have ended"};
    }
    probe<"transaction id fenced">();
    owner->fenced.insert(id.sequence);
    for (const auto& [key, transaction] : owner->transactions) {
      if (transaction->commit_id == id) {
        core.transactions.abort(*transaction, settled_as_aborted());
        break;
      }
    }
    return std::nullopt;
  }

  std::vector<PageObjects> last_reads_;  // Of the transaction that the message commits.
  const Weigh& weigh_;
};

}  // namespace

void dispatch(Parts& core, Session& session, MessageNumber number, ClientMessage& message, Time now,
              const Weigh& weigh) {
  const Exchange exchange{core, session, {session.id, number}, now};
  Dispatcher dispatcher(exchange, take_in_disclosure(exchange, message), weigh);
  core.callbacks.on_answer(session, message.seen, now);
  core.transactions.on_answer(session, now);
  std::visit(dispatcher, message.request);
}

}  // namespace strake::core
