#pragma once
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <strake/check_out.hpp>
#include <strake/claim.hpp>
#include <strake/counters.hpp>
#include <strake/result.hpp>
#include <strake/revision.hpp>
#include <strake/transaction.hpp>
#include <strake/watch.hpp>

namespace strake {

struct Options {
  // Open transactions also keep the pages that they have read.
  std::size_t cache_bytes = std::size_t{256} << 20;
  // Bounds each wait for the server, and the rerunning; never how long a transaction may last.
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // Names this connection in `strake status`, and to those whom it holds up.
  std::string label{};
  // Also keeps the cache on disk, in this folder, for this user's other and later processes. A tool
  // that starts again then fetches only what has changed: 100 MB open in about a second instead of
  // 17 at 50 Mbit/s. It is off unless set, because it leaves data on this machine that revoking the
  // account cannot erase. Set it for tools on a user's own workstation that open much the same
  // model at each start. See docs/guide.md, and journal/68 for the design.
  std::filesystem::path cache_folder{};
  // The most that its files take, for all databases together. At least 4 MiB.
  std::uint64_t cache_folder_bytes = std::uint64_t{2} << 30;
  // Lets the server compress pages while the link is slow and that pays. Turn it off if the sizes
  // of replies must not hint at their contents: see docs/security.md.
  bool compression = true;
};

struct UpdateOptions {
  // From new_transaction_id(), to ask outcome() about later. It covers every rerun.
  std::optional<TransactionId> id{};
  // Names the transaction in `strake status`, and to those whom it holds up.
  std::string label{};
};

// What an update's function returned, and the commit that made it last.
template <class T>
struct Numbered {
  T result;
  CommitNumber commit = 0;
};
template <>
struct Numbered<void> {
  CommitNumber commit = 0;
};

// One connection and one cache. It reconnects by itself.
//
// Ownership  Move-only. The connection closes once the Database, its transactions, claims and
//            watches are all gone, in any order.
// Threads    Any number may call it at once, but not while it is moved or destroyed.
// Forks      In a child, using it or anything that came from it throws Misuse, and destroying them
//            does not affect the parent. The child may connect for itself.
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
  // for the server has taken all of it. Any other exception from `f` ends the transaction and
  // passes through.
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
  // unless the error is OutcomeUnknown: the server stayed out of reach for the whole timeout.
  //
  // With an id, it throws Unavailable once that id has been settled as aborted or its session has
  // ended: take a new one.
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
    CommitNumber commit = 0;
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

  // Keeps other accounts from writing the objects, and from writing in, creating in or dropping the
  // files, until this account checks them in. It outlasts the connection and the server. Once it
  // returns, a view sees the last of their writes. It takes all or none, and leaves what the
  // account has already as it is. The label is the connection's unless one is given.
  //
  // Throws Claimed, NotFound, Denied, LimitExceeded, or ClaimLost if the account has yet to check
  // in a broken check-out of one. After Unavailable it may have happened: make the call again.
  void check_out(std::span<const ObjectId> objects, std::span<const FileId> files,
                 std::string_view label = {});
  void check_out(std::span<const ObjectId> objects, std::string_view label = {});
  void check_out(ObjectId object, std::string_view label = {});
  void check_out(FileId file, std::string_view label = {});
  // Gives up whichever of them the account has checked out, broken or not. A file and an object in
  // it are checked in apart. Throws LimitExceeded, or Unavailable as above.
  void check_in(std::span<const ObjectId> objects, std::span<const FileId> files = {});
  void check_in(ObjectId object);
  void check_in(FileId file);
  // Every account's, oldest first.
  [[nodiscard]] std::vector<CheckOut> check_outs();
  // For an administrator. Both let others in, and throw Denied or NotFound. The first has the
  // owner's writes refused until it checks in. The second tells nobody: it is for one who has left.
  void break_check_out(std::uint64_t number);
  void forget_check_out(std::uint64_t number);

  // Tells of changes to the objects, which need not exist yet, and to any object in the files.
  // Throws NotFound for a file, or LimitExceeded.
  [[nodiscard]] Watch watch(std::span<const ObjectId> objects, std::span<const FileId> files = {},
                            WatchOptions options = {});
  [[nodiscard]] Watch watch(ObjectId object, WatchOptions options = {});
  [[nodiscard]] Watch watch(FileId file, WatchOptions options = {});

  // Names the present state, which has every commit acknowledged so far. It copies nothing, and is
  // as durable as a commit. Throws AlreadyExists; Denied for a read-only account; LimitExceeded for
  // a name of over 200 bytes, or if revisions are too many or too large; and what update() does.
  Revision create_revision(std::string_view name);
  // Only for an administrator or the account that created it. Views of it that are open carry on,
  // unless the server's disk is short of room. Throws NotFound or Denied.
  void drop_revision(const Revision& revision);
  void drop_revision(std::string_view name);
  [[nodiscard]] std::vector<Revision> revisions();         // Oldest first.
  [[nodiscard]] Revision revision(std::string_view name);  // Throws NotFound.
  // The objects that differ, by ascending id. Either revision may be the older. An object that was
  // changed and changed back is left out, unless it is large. The scan needs no transaction, and
  // goes on after a broken connection. This and each step throw NotFound if either has been
  // dropped.
  [[nodiscard]] Scan<Difference> changes(const Revision& from, const Revision& to);
  [[nodiscard]] Scan<Difference> changes(std::string_view from, std::string_view to);

  // Sends nothing until it has a few megabytes.
  [[nodiscard]] Upload upload();

  [[nodiscard]] Counters counters() const;
  // What `strake status --json` prints.
  [[nodiscard]] std::string status_json() const;

 private:
  void run_view(const std::function<void(View&)>& body, std::optional<std::string_view> token = {});
  void run_view(const std::function<void(View&)>& body, const Revision& revision);
  CommitNumber run_update(const std::function<void(Transaction&)>& body, UpdateOptions options);
  [[nodiscard]] const std::shared_ptr<client::Client>& client() const;

  std::shared_ptr<client::Client> client_;
};

}  // namespace strake
