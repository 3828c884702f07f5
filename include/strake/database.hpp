#pragma once
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include <strake/claim.hpp>
#include <strake/counters.hpp>
#include <strake/result.hpp>
#include <strake/trail.hpp>
#include <strake/transaction.hpp>
#include <strake/watch.hpp>

namespace strake {

struct Options {
  // Open transactions also keep the pages that they have read.
  std::size_t cache_bytes = std::size_t{256} << 20;
  // Bounds each wait for the server, and the rerunning; never how long a transaction may last.
  // It does not run while a slow link is carrying the request or its reply.
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // Names this connection in `strake status`, and to those whom it holds up.
  std::string label{};
  // Has a cluster's standby answer, so that long reads take nothing from the primary. If none can,
  // the primary does. Such a connection only has views: all else throws Misuse.
  bool prefer_standby = false;
  // A folder, as UTF-8, in which the cache is left when the connection closes. The next connection
  // with this account and label then fetches only what has changed. It holds objects unencrypted.
  std::string cache_folder{};
};

struct UpdateOptions {
  // From new_transaction_id(), to ask outcome() about later. It covers every rerun.
  std::optional<TransactionId> id{};
  // Names the transaction in `strake status`, and to those whom it holds up.
  std::string label{};
};

// What an update's function returned, and the commit that made it last. The number is missing only
// if the acknowledgement was lost, and the server then could not read it back from its disk.
template <class T>
struct Numbered {
  T result;
  std::optional<CommitNumber> commit;
};
template <>
struct Numbered<void> {
  std::optional<CommitNumber> commit;
};

// One connection and one cache. It reconnects by itself.
//
// Ownership  Move-only. The connection closes once the Database, its transactions, claims and
//            watches are all gone, in any order.
// Threads    Any number may call it at once, but not while it is moved or destroyed.
// Forks      In a child, using it or anything made from it is Misuse, and destroying them is
//            harmless. The child can connect by itself.
// Failures   A call that needs the server throws Unavailable after the timeout. A call after a
//            move throws Misuse.
class Database {
 public:
  // Takes a URL from `strake url`. Throws Misuse if it is not one, Denied, Unavailable, or
  // LimitExceeded if the process can have no more open files or threads.
  [[nodiscard]] static Database connect(std::string_view url, Options options = {});

  // For the library's own use.
  explicit Database(std::shared_ptr<client::Client> client);
  Database(Database&&) noexcept = default;
  Database& operator=(Database&&) noexcept = default;
  ~Database() = default;

  // Runs f(View&) and returns its result.
  //
  // If the transaction fails with Conflict, Unavailable or SnapshotExpired, even if `f` swallows
  // the error, `f` is run again, until the timeout has passed since the first failure, or one wait
  // for the server has taken all of it. A run that outlasts the timeout and then loses its
  // connection starts that time afresh, up to three times. Any other exception from `f` ends the
  // transaction and passes through, unless a call within `f` has already thrown the transaction's
  // failure.
  template <class F>
    requires OutlivesItsTransaction<api::Result<F, View>>
  auto view(F&& f) {
    return api::last_result<View>(f, [&](const auto& body) { run_view(body); });
  }

  // The same, on the state that View::share() gave `token` for. Throws SnapshotExpired, with no
  // rerun, if that view has ended; HistoryDiscarded if it is another database's; and Misuse if
  // `token` is mistyped.
  template <class F>
    requires OutlivesItsTransaction<api::Result<F, View>>
  auto view(F&& f, std::string_view token) {
    return api::last_result<View>(f, [&](const auto& body) { run_view(body, token); });
  }

  // The same, on a revision. Throws NotFound if that has been dropped.
  template <class F>
    requires OutlivesItsTransaction<api::Result<F, View>>
  auto view(F&& f, const Revision& revision) {
    return api::last_result<View>(f, [&](const auto& body) { run_view(body, revision); });
  }

  // Runs f(Transaction&), commits, and returns the result. It reruns `f` as view() does, and
  // settles a lost acknowledgement, so `f` takes effect once. If it throws, nothing was committed,
  // unless the error is OutcomeUnknown: the server stayed out of reach for the whole timeout, or
  // its database has been restored meanwhile.
  //
  // An update that `f` itself makes on this Database is a separate transaction. It throws Misuse
  // if it needs a lock that this one holds.
  //
  // With an id, it throws Unavailable once that id has been settled as aborted or its session has
  // ended, and Misuse once it has committed: take a new one.
  template <class F>
    requires OutlivesItsTransaction<api::Result<F, Transaction>>
  auto update(F&& f, UpdateOptions options = {}) {
    return api::last_result<Transaction>(
        f, [&](const auto& body) { run_update(body, std::move(options)); });
  }

  // The same, and it also returns the number of the commit.
  template <class F>
    requires OutlivesItsTransaction<api::Result<F, Transaction>>
  auto update_numbered(F&& f, UpdateOptions options = {}) {
    std::optional<CommitNumber> commit;
    const auto run = [&](const auto& body) { commit = run_update(body, std::move(options)); };
    if constexpr (std::is_void_v<api::Result<F, Transaction>>) {
      api::last_result<Transaction>(f, run);
      return Numbered<void>{commit};
    } else {
      auto result = api::last_result<Transaction>(f, run);
      return Numbered<decltype(result)>{std::move(result), commit};
    }
  }

  // Single attempts, which the caller reruns.
  [[nodiscard]] View begin_view();
  [[nodiscard]] View begin_view(std::string_view token);
  [[nodiscard]] View begin_view(const Revision& revision);
  [[nodiscard]] Transaction begin();

  // To write down before an update. Good for one commit, on this connection.
  TransactionId new_transaction_id();
  // How any process's transaction ended. Asking about an undecided one aborts it. Throws
  // HistoryDiscarded.
  Verdict outcome(TransactionId id);

  // Claims all of the objects or none. Throws Claimed or NotFound.
  [[nodiscard]] Claim claim(std::span<const ObjectId> objects, std::string_view label = {});
  [[nodiscard]] Claim claim(ObjectId object, std::string_view label = {});

  // Keeps other accounts from writing, claiming or checking out the objects and files until
  // check_in(), whatever becomes of this connection or the server. It takes all or none, and reads
  // none, so an object may be one that is erased or only reserved. One account's may overlap.
  //
  // Throws Claimed; ClaimLost if the account has yet to check in a broken check-out of any of them;
  // NotFound for a file, or an id that was never handed out; Denied or LimitExceeded. Like the next
  // three calls it is an update, and may throw OutcomeUnknown.
  [[nodiscard]] CheckOutNumber check_out(std::span<const ObjectId> objects,
                                         std::span<const FileId> files,
                                         std::string_view label = {});
  [[nodiscard]] CheckOutNumber check_out(std::span<const ObjectId> objects,
                                         std::string_view label = {});
  [[nodiscard]] CheckOutNumber check_out(ObjectId object, std::string_view label = {});
  [[nodiscard]] CheckOutNumber check_out(FileId file, std::string_view label = {});
  // Ends it, broken or not. Throws NotFound, or Denied if it is another account's.
  void check_in(CheckOutNumber number);
  // For administrators. The first lets others in, and fails its owner's saves until they check it
  // in. The second removes it, as for an owner who has left. Both throw NotFound or Denied.
  void break_check_out(CheckOutNumber number);
  void forget_check_out(CheckOutNumber number);
  // Every account's, oldest first.
  [[nodiscard]] std::vector<CheckOut> check_outs();

  // Names the present state, which has every commit acknowledged so far. It copies nothing, and is
  // as durable as a commit. Throws AlreadyExists; Denied for a read-only account; Misuse for an
  // empty name; LimitExceeded for one of over 200 bytes, or if the account has its share; and what
  // update() does.
  Revision create_revision(std::string_view name);
  // The server drops this one by itself after so long. Throws Misuse unless that is from 1 ms to
  // 30 years.
  Revision create_revision(std::string_view name, std::chrono::milliseconds expires_after);
  // For administrators. Its open views get SnapshotExpired. Throws NotFound or Denied.
  void drop_revision(const Revision& revision);
  // Oldest first.
  [[nodiscard]] std::vector<RevisionInfo> revisions();

  // The trail's newest position. Every commit that has been acknowledged is at it or before it.
  [[nodiscard]] TrailPosition position();
  // Up to `most` entries that follow a position, oldest first. With no position they are the
  // trail's first. With files, they are the commits that changed those, and list no other objects.
  // A view that begins afterwards sees all of them.
  //
  // Throws TrailGap if the next entries are gone or a new history begins, HistoryDiscarded for a
  // position that this database has never had, or Denied for a file.
  [[nodiscard]] TrailPage commits(const TrailPosition& after = {},
                                  std::span<const FileId> files = {},
                                  std::size_t most = TrailPage::usual_commits);
  // Likewise, the commits before a position that changed an object, newest first. With no position
  // they are the latest. Each entry lists only that object, or the emptying of its file.
  [[nodiscard]] TrailPage history(ObjectId object, const TrailPosition& before = {},
                                  std::size_t most = TrailPage::usual_changes);

  // Tells of changes to the objects, which need not exist yet, and to any object in the files.
  // Throws NotFound for a file, or LimitExceeded. With a position, it throws as commits() does.
  [[nodiscard]] Watch watch(std::span<const ObjectId> objects, std::span<const FileId> files = {},
                            WatchOptions options = {});
  [[nodiscard]] Watch watch(ObjectId object, WatchOptions options = {});
  [[nodiscard]] Watch watch(FileId file, WatchOptions options = {});

  // Sends nothing until it has a few megabytes.
  [[nodiscard]] Upload upload();

  [[nodiscard]] Counters counters() const;
  // What `strake status --json` prints.
  [[nodiscard]] std::string status_json() const;

 private:
  void run_view(const std::function<void(View&)>& body, std::optional<std::string_view> token = {});
  void run_view(const std::function<void(View&)>& body, const Revision& revision);
  std::optional<CommitNumber> run_update(const std::function<void(Transaction&)>& body,
                                         UpdateOptions options);
  [[nodiscard]] const std::shared_ptr<client::Client>& client() const;

  std::shared_ptr<client::Client> client_;
};

}  // namespace strake
