#include "core/dispatch.hpp"

#include <algorithm>
#include <limits>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/status.hpp"

namespace strake::core {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): every request is named here.
using Phase = Transaction::Phase;

constexpr std::size_t most_fences = 1 << 20;

void require(bool holds, const char* otherwise) {
  if (!holds) throw Violation(otherwise);
}

void run(Parts& core, Transaction& transaction, Time now) {
  while (!transaction.steps.empty()) {
    if (!core.transactions.acquire(transaction, now)) return;
    const Transaction::Step step = std::move(transaction.steps.front());
    transaction.steps.pop_front();
    const Asker asker{transaction.session, step.request};
    if (const auto* fetch = std::get_if<Fetch>(&step.then)) {
      core.caches.serve(asker, *fetch, core.caches.visible(), now);
    } else if (const auto* list = std::get_if<ListPages>(&step.then)) {
      core.sessions.reply(asker, PageList{core.space.pages_of(list->file)});
    }
  }
  if (transaction.phase == Phase::committing || transaction.phase == Phase::certifying) {
    core.committer.certify(transaction, now);
  }
}

class Dispatcher {
 public:
  Dispatcher(Parts& core, Session& session, Time now)
      : core_(core), session_(session), asker_{session.id, session.received}, now_(now) {}

  void take_in(Disclosure disclosure, CommitNumber horizon, const Commit* commit) {
    for (const Key key : disclosure.ended) end(key);
    for (const Key key : disclosure.anchored) {
      require_new(key);
      session_.readers[key] = {core_.caches.visible(), now_};
      session_.notices.anchors.push_back({key, core_.caches.visible().commit()});
    }
    for (Begin& begin : disclosure.begun) {
      require_new(begin.key);
      require(begin.label.size() <= limits::label, "a label is too long");
      core_.transactions.begin(session_, std::move(begin), now_);
    }
    for (Progress& progress : disclosure.progress) {
      // C6: a transaction that has lost takes no more locks.
      Transaction* transaction = running(progress.key);
      if (transaction == nullptr ||
          !core_.transactions.verify_reads(*transaction, progress.read, horizon))
        continue;
      if (commit != nullptr && commit->key == progress.key && transaction->parts.empty()) {
        last_reads_ = std::move(progress.read);
      } else if (core_.transactions.lock_reads(*transaction, progress.read, now_)) {
        lock_writes(*transaction, progress.written);
      }
    }
    for (const PageId page : disclosure.evicted) core_.copies.evict(page, session_.id);
  }

  void operator()(std::monostate /*nothing*/) {}
  void operator()(Goodbye /*goodbye*/) {}
  void operator()(Ping /*ping*/) { reply(Done{}); }

  void operator()(Fetch& fetch) {
    require(fetch.pages.size() <= limits::pages_per_fetch &&
                fetch.confirm.size() <= limits::confirmations_per_fetch,
            "a fetch names too many pages");
    if (const auto* reader = find_in(session_.readers, fetch.key)) {
      return core_.caches.serve(asker_, fetch, reader->snapshot, now_);
    }
    Transaction* transaction = running_or_reply(fetch.key);
    if (transaction == nullptr) return;
    Transaction::Step step{.request = asker_.request};
    for (const PageRequest& request : fetch.pages) {
      if (request.objects.empty()) continue;
      Lock lock = Lock::reading(request.objects);
      // An X lock that could never be used must not overrule a claim's holder.
      if (fetch.for_update && may_write() &&
          !core_.claims.obstacle(session_.id, request.page, request.objects)) {
        lock.write = lock.read;
      }
      step.wanted.push_back({Granule::of(request.page), std::move(lock)});
    }
    step.then = std::move(fetch);
    core_.transactions.add_step(*transaction, std::move(step));
  }

  void operator()(const ListPages& list) {
    if (!core_.space.exists(list.file)) return reply(no_such(list.file));
    if (session_.readers.contains(list.key))
      return reply(PageList{core_.space.pages_of(list.file)});
    if (Transaction* transaction = running_or_reply(list.key)) {
      core_.transactions.add_step(*transaction,
                                  {.wanted = {{Granule::of(list.file), Lock::of(Mode::s)}},
                                   .request = asker_.request,
                                   .then = list});
    }
  }

  void operator()(const TakePages& take) {
    if (take.file && !core_.space.exists(*take.file)) return reply(no_such(*take.file));
    if (!may_allocate()) return;
    const auto run = core_.space.take_pages(take.file, take.count);
    if (!run)
      return reply(Failure{Cause::limit_exceeded, "the database has used all its page numbers"});
    core_.committer.log_extent(extent_of(run->first));
    core_.committer.reply_when_forced(asker_, PageList{{*run}});
  }

  void operator()(TakeSerials take) {
    if (!core_.space.exists(take.extent))
      return reply(Failure{Cause::not_found, "there is no such page"});
    if (!may_allocate()) return;
    const Serials serials = core_.space.take_serials(take.extent);
    core_.committer.log_extent(take.extent);
    core_.committer.reply_when_forced(asker_, serials);
  }

  void operator()(Upload& upload) {
    Transaction* transaction = running_or_reply(upload.key);
    if (transaction == nullptr) return;
    const bool taken = core_.committer.upload(*transaction, std::move(upload.part), now_);
    reply(taken ? Reply{Done{}} : Reply{lost()});
  }

  void operator()(Commit& commit) {
    require(commit.sequence < std::numeric_limits<std::uint64_t>::max(),
            "a transaction id is out of range");
    Transaction* transaction = running_or_reply(commit.key);
    if (transaction == nullptr) return;
    const std::uint64_t id = transaction->id();
    if (!core_.committer.commit(*transaction, asker_.request, std::move(commit), now_)) return;
    // Most commits enter the log at once, and so would release these S locks as they took them.
    run(core_, *transaction, now_);
    transaction = core_.transactions.find(id);
    if (transaction != nullptr && transaction->phase != Phase::logged) {
      core_.transactions.lock_reads(*transaction, last_reads_, now_);
    }
  }

  void operator()(const AskOutcome& ask) {
    const TransactionId& id = ask.id;
    const std::vector<Epoch>& epochs = core_.store.epochs();
    if (id.history != core_.store.history() ||
        std::ranges::find(epochs, id.epoch, &Epoch::id) == epochs.end()) {
      return reply(Failure{Cause::history_discarded,
                           "this server does not have the history of that transaction id: it is "
                           "from another database, or from before a restore"});
    }
    if (id.epoch == epochs.back().id) {
      if (const auto failure = fence(id)) return reply(*failure);
    }
    core_.committer.reply_when_forced(asker_, Verdict{}, {.verdict_of = id});
  }

  void operator()(TakeClaim& take) {
    require(take.label.size() <= limits::label, "a label is too long");
    if (!may_write()) return reply(read_only_account());
    const auto failure = core_.claims.take(
        {session_.id, take.key}, {describe(session_, take.label), now_, std::move(take.objects)});
    if (failure) return reply(*failure);
    // Writers that are already in the log finish first.
    core_.committer.reply_when_forced(asker_, Done{});
  }

  void operator()(TakeWatch& take) {
    const auto failure = core_.watches.add(session_, std::move(take));
    reply(failure ? Reply{*failure} : Reply{Done{}});
  }

  void operator()(const JoinSnapshot& join) {
    require_new(join.key);
    if (join.name.history != core_.store.history()) {
      return reply(Failure{Cause::history_discarded,
                           "that snapshot token is from another database, or from before a "
                           "restore; connect to the server that it came from"});
    }
    const Session* owner = join.name.epoch == core_.store.epochs().back().id
                               ? core_.sessions.find(join.name.session)
                               : nullptr;
    const auto* view = owner != nullptr ? find_in(owner->readers, join.name.view) : nullptr;
    if (view == nullptr || view->snapshot.commit() != join.name.commit ||
        view->snapshot.expired()) {
      return reply(Failure{Cause::snapshot_expired,
                           "the view that shared this snapshot has ended or expired; share a new "
                           "one, and keep it open while others use its token"});
    }
    probe<"snapshot joined">();
    session_.readers.emplace(join.key, Session::Reader{view->snapshot, now_});
    reply(Done{});
  }

  void operator()(AskStatus /*ask*/) {
    core_.sessions.reply(asker_, Status{}, {.report = std::make_shared<Report>(core_, now_)});
  }

  void operator()(AskInventory ask) {
    if (ask.credentials && !is_administrator()) return reply(only_administrators());
    const auto* reader = find_in(session_.readers, ask.key);
    if (reader == nullptr) return reply(lost());
    core_.sessions.reply(
        asker_, Inventory{core_.store.history(), reader->snapshot.commit(), core_.space.all()},
        {.with_credentials = ask.credentials});
  }

  void operator()(End end) {
    if (!is_administrator()) return reply(only_administrators());
    Session* target = core_.sessions.find(end.session);
    if (target == nullptr || !target->open || target == &session_ ||
        (end.snapshot && target->readers.erase(*end.snapshot) == 0)) {
      return reply(
          Failure{Cause::not_found, "it is not open; `strake status` shows those that are"});
    }
    if (end.snapshot) {
      target->notices.losses.push_back(
          {*end.snapshot, {Cause::snapshot_expired, "an administrator ended the view's snapshot"}});
      core_.sessions.hurry(*target);
    } else {
      core_.dismissed = target;
    }
    reply(Done{});
  }

 private:
  static Failure lost() { return {Cause::conflict, "the transaction has aborted; run it again"}; }
  static Failure only_administrators() {
    return {Cause::denied,
            "only an administrator may do that; use the URL that `strake url DIR` prints"};
  }
  static Failure no_such(FileId file) {
    return {Cause::not_found, fmt::format("there is no file {}", fmt::underlying(file))};
  }

  void reply(Reply reply) { core_.sessions.reply(asker_, std::move(reply)); }
  [[nodiscard]] bool is_administrator() const { return session_.peer.role == Role::administrator; }
  [[nodiscard]] bool may_write() const { return session_.peer.role != Role::read_only; }

  bool may_allocate() {
    const auto failure = may_write() ? core_.committer.refusal_to_log() : read_only_account();
    if (failure) reply(*failure);
    return !failure;
  }

  void require_new(Key key) const {
    require(!session_.readers.contains(key) && !session_.transactions.contains(key),
            "a key is in use");
    // Commits that a client has stopped waiting for count here too, so allow for them.
    require(session_.readers.size() + session_.transactions.size() < 4 * limits::open_transactions,
            "too many transactions are open");
  }

  [[nodiscard]] Transaction* running(Key key) const {
    Transaction* const* found = find_in(session_.transactions, key);
    if (found == nullptr) return nullptr;
    require((*found)->phase == Phase::running, "a transaction went on after its commit");
    require((*found)->steps.size() < core_.settings.waiting_requests,
            "a transaction has too many requests waiting");
    return *found;
  }

  Transaction* running_or_reply(Key key) {
    Transaction* transaction = running(key);
    if (transaction == nullptr) reply(lost());
    return transaction;
  }

  void end(Key key) {
    session_.readers.erase(key);
    core_.claims.release({session_.id, key});
    core_.watches.remove(session_.id, key);
    Transaction* const* found = find_in(session_.transactions, key);
    if (found != nullptr && (*found)->phase == Phase::running)
      core_.transactions.withdraw(**found, lost());
  }

  void lock_writes(Transaction& transaction, std::span<PageObjects> written) {
    if (written.empty()) return;
    if (!may_write()) return core_.transactions.abort(transaction, read_only_account());
    Transaction::Step step;
    for (auto& [page, objects] : written) {
      if (const auto claimed = core_.claims.obstacle(session_.id, page, objects)) {
        return core_.transactions.abort(transaction, *claimed);
      }
      if (!objects.empty())
        step.wanted.push_back({Granule::of(page), Lock::writing(std::move(objects))});
    }
    core_.transactions.add_step(transaction, std::move(step));
  }

  // S3: makes sure that an id of this epoch never enters the log, unless it already has.
  std::optional<Failure> fence(const TransactionId& id) {
    if (!core_.sessions.ever_opened(id.session)) {
      return Failure{Cause::misuse,
                     "no such transaction id has been issued; check it for a typing error"};
    }
    Session* owner = core_.sessions.find(id.session);
    if (owner == nullptr || !owner->open || boost::icl::contains(owner->logged, id.sequence))
      return std::nullopt;
    if (owner->fenced.size() >= most_fences) {
      return Failure{
          Cause::unavailable,
          "too many of that session's ids have been asked about; ask again when it has ended"};
    }
    probe<"transaction id fenced">();
    owner->fenced.insert(id.sequence);
    for (const auto& [key, transaction] : owner->transactions) {
      if (transaction->commit_id == id) {
        core_.transactions.abort(*transaction, settled_as_aborted());
        break;
      }
    }
    return std::nullopt;
  }

  Parts& core_;
  Session& session_;
  Asker asker_;
  Time now_;
  std::vector<PageObjects> last_reads_;  // Of the transaction that the message commits.
};

}  // namespace

void dispatch(Parts& core, Session& session, ClientMessage message, Time now) {
  ++core.messages_received;
  ++session.received;
  session.heard = now;
  require(message.seen <= session.sent && message.horizon <= core.caches.visible().commit(),
          "it answers a message that was never sent");
  if (!std::holds_alternative<std::monostate>(message.request)) {
    require(++session.unanswered <= core.settings.waiting_requests,
            "too many requests are waiting");
  }
  if (message.renew) {
    session.renewed = message.renew;
    session.read_lease_end = now + core.settings.read_lease_with_margin();
  }
  Dispatcher dispatcher(core, session, now);
  dispatcher.take_in(std::move(message.disclosure), message.horizon,
                     std::get_if<Commit>(&message.request));
  core.callbacks.on_answer(session, message.seen, now);
  std::visit(dispatcher, message.request);
}

void run_transactions(Parts& core, Time now) {
  while (Transaction* transaction = core.transactions.next_runnable()) run(core, *transaction, now);
}

}  // namespace strake::core
