#pragma once
#include <functional>
#include <future>
#include <map>
#include <set>

#include "archive/format.hpp"
#include "base/time.hpp"

namespace strake {

// Checks that one history's archive files form an unbroken log, mostly from their names, sizes and
// headers.
class ArchiveSurvey {
 public:
  struct Interrupted {};

  // last_gap() asks `goes_on` before each file, from the newest back, and may throw Interrupted.
  // What it has read is kept for the next call.
  // Unless `retries` is async, it tries a file again at each call however slowly that fails.
  ArchiveSurvey(
      Directory folder, std::uint64_t history, std::function<bool()> goes_on = [] { return true; },
      std::launch retries = std::launch::async)
      : folder_(std::move(folder)),
        history_(history),
        goes_on_(std::move(goes_on)),
        retries_(retries) {}

  // The commit that ends the last gap between commit `from` and the file `newest`.
  // Throws Error if it cannot tell. A writer may meanwhile have begun files up to `newest_by_now`.
  [[nodiscard]] std::optional<CommitNumber> last_gap(
      CommitNumber from, CommitNumber newest,
      const std::function<CommitNumber()>& newest_by_now = [] { return CommitNumber{0}; });
  // That forces the files which it relies on. After a move, earlier backups need the rest too.
  void force_all();
  // Those that it last relied on without reading them.
  [[nodiscard]] std::span<const ArchiveHeader::Previous> unread() const { return unread_; }

 private:
  struct Failure {
    std::string message;
    Time retry;
  };

  template <class Result>
  using Attempt = std::variant<Result, Failure>;
  struct Unreadable {
    Failure last;
    std::future<std::optional<Failure>> retry;
  };

  // Calls `read`, unless the disk has refused that file. Then it throws the same error until a
  // retry succeeds. No survey waits for those: they run a copy of `read` on another thread.
  template <class Read>
  auto read_sparingly(CommitNumber file, Read read);
  [[nodiscard]] const ArchiveHeader& header(CommitNumber file);
  void force_once(CommitNumber file);
  [[nodiscard]] bool joins(CommitNumber earlier, CommitNumber later, std::uint64_t& unlinked_bytes);

  Directory folder_;
  std::uint64_t history_;
  std::function<bool()> goes_on_;
  std::launch retries_;
  // What it has read, by each file's `after`.
  std::map<CommitNumber, ArchiveHeader> headers_;
  std::map<std::array<std::uint64_t, 3>, bool> joints_;  // Also by its size, and the next file's.
  std::set<CommitNumber> forced_;
  std::vector<ArchiveHeader::Previous> unread_;
  std::map<CommitNumber, Unreadable> failures_;  // Last, as it waits for retries that use the rest.
};

}  // namespace strake
