#pragma once
#include <list>
#include <map>

#include <strake/errors.hpp>
#include <strake/view.hpp>

#include "api/key_errors.hpp"
#include "api/objects.hpp"
#include "engine/commit_start.hpp"
#include "tree/editor.hpp"

namespace strake::api {

class Staging;

// One attempt at a transaction, shared by the View or Transaction and its scans. Ending it frees
// all that it holds, so those can go in any order.
class Attempt {
 public:
  // What exists only until the end. Later members depend on earlier ones.
  struct Open {
    std::shared_ptr<client::Client> client;
    std::vector<std::shared_ptr<Staging>> uploads{};  // Not to be discarded while it needs them.
    client::Work work;
    Objects objects{work};
    tree::Editor editor;
    KeyErrors key_errors{};
    std::optional<FileId> known_file{};  // The last one that was found to exist.
    std::optional<std::pair<IndexId, PageId>> known_index{};  // The last one used, and its root.
    std::vector<ObjectId> erased{};                           // One at a time, not with their file.
    std::vector<ObjectId> published{};  // The records of uploads, which are still listed.
    std::vector<std::shared_ptr<Staging>> small_uploads{};  // No record limits them to one commit.
    HashSet<const Staging*> carried{};                      // The same, as a set.
    std::vector<FileId> dropped{};
    std::list<std::shared_ptr<void>> cursors{};

    explicit Open(std::shared_ptr<client::Client> owner)
        : client(std::move(owner)), work(*client) {}
    Open(std::shared_ptr<client::Client> owner, const client::Inheritance& inherited)
        : client(std::move(owner)), work(*client, inherited) {}
  };

  // A view, and an update. A `managed` one leaves its commit and its end to the loop that reruns
  // it.
  explicit Attempt(std::shared_ptr<client::Client> client, bool managed = false);
  Attempt(std::shared_ptr<client::Client> client, const client::Inheritance& inherited,
          bool managed = false);

  // Throws Misuse after the end.
  [[nodiscard]] Open& open() {
    if (!open_) [[unlikely]] {
      refuse();
    }
    return *open_;
  }
  [[nodiscard]] bool is_open() const { return open_.has_value(); }
  // Throws Misuse after the end, and the transaction's failure if a call has met that.
  void repeat_failure() {
    client::Work& work = open().work;
    if (spoiled_ || work.participant().failure_raised()) [[unlikely]] {
      work.verify();
    }
  }
  [[nodiscard]] bool is_update() const { return id_.has_value(); }
  [[nodiscard]] TransactionId id() const { return id_.value(); }

  // Calls `make(Open&)`, and undoes all that it wrote if it throws an Error. Anything else, such as
  // a lack of memory, may have struck within a write, and fails the transaction. So does Denied,
  // and a retryable error, even if it is that of another transaction, of the library's own.
  template <class Make>
  auto change(Make make) {
    Open& state = open();
    if (savepoints_.empty()) {
      state.work.forget_marks();
      state.editor.draft().forget_marks();
    }
    const Mark before = mark();
    try {
      return make(state);
    } catch (const Error& error) {
      restore(before);
      if (error.retryable() || dynamic_cast<const Denied*>(&error) != nullptr) fail_with(error);
      throw;
    } catch (...) {
      spoil();
      throw;
    }
  }

  // Returns a number that no other savepoint in the process has.
  [[nodiscard]] std::uint64_t savepoint();
  // Throws Misuse unless it is this attempt's, and has not been rolled past.
  void roll_back(std::uint64_t savepoint);

  [[nodiscard]] bool managed() const { return managed_; }
  // Fails the transaction, unless it has ended, because a call's result has been dropped.
  static void interrupt(const View& view) noexcept;
  // Likewise, and frees its locks or snapshot at once. For one whose end is another thread's job.
  static void withdraw(const View& view) noexcept;
  // For a binding that gives its program all of them or none. See Objects::read_many().
  [[nodiscard]] static std::vector<std::optional<Bytes>> read_many(const View& view,
                                                                   std::span<const ObjectId> ids,
                                                                   bool required);

  // Ends it, whatever happens.
  CommitNumber commit();
  // Likewise, for one of the attempts that share `start`.
  CommitNumber commit(client::CommitStart& start);
  // Throws Misuse if it has committed, or may have.
  void abort();
  void end() noexcept;
  // After the end: what it wrote and lost to another transaction.
  [[nodiscard]] std::optional<ObjectId> lost_write() const { return lost_write_; }
  // After the end, and only once: what a rerun should reserve.
  [[nodiscard]] client::Reservation take_reservation() { return std::move(reservation_); }
  // After the end, once its commit's outcome is known.
  void tell_uploads(Outcome outcome) noexcept;
  // After the end: whether one of its waits for the server took the whole timeout.
  [[nodiscard]] bool timed_out() const { return timed_out_; }

 private:
  struct Mark {
    client::WriteSet::Mark writes;
    std::size_t draft = 0;
    std::size_t erased = 0;
    std::size_t published = 0;
    std::size_t small_uploads = 0;
    std::size_t dropped = 0;
    bool wrote = false;
  };

  [[nodiscard]] Mark mark() {
    return {open_->work.mark(),      open_->editor.draft().mark(), open_->erased.size(),
            open_->published.size(), open_->small_uploads.size(),  open_->dropped.size(),
            open_->work.is_writer()};
  }
  void restore(Mark mark);
  // Throws the transaction's failure, which is `error` unless it has another.
  void fail_with(const Error& error);
  void spoil(const char* reason = "out of memory") noexcept;
  [[noreturn]] void refuse() const;

  std::optional<Open> open_;
  std::optional<TransactionId> id_;
  std::map<std::uint64_t, Mark> savepoints_;
  std::vector<std::shared_ptr<Staging>> small_uploads_;
  std::optional<ObjectId> lost_write_;
  client::Reservation reservation_;
  bool timed_out_ = false;
  bool managed_ = false;
  bool spoiled_ = false;
  bool may_have_committed_ = false;
};

}  // namespace strake::api
