#pragma once
#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include <strake/errors.hpp>
#include <strake/index.hpp>

// The trail says who changed what, and when. It keeps no old contents.
namespace strake {

// A place in the trail. It means the same to every member of a cluster, and after any restart.
class TrailPosition {
 public:
  std::uint64_t history = 0;  // Changes when a backup is restored. Zero is no position.
  CommitNumber commit = 0;
  // Zero at the commit itself. It rises with each change to the accounts before the next commit.
  std::uint64_t step = 0;

  [[nodiscard]] std::string to_string() const;
  // Reads what to_string() wrote, ignoring white space around it. No position is the empty text.
  // Throws Misuse.
  [[nodiscard]] static TrailPosition parse(std::string_view text);

  explicit operator bool() const { return history != 0; }
  bool operator==(const TrailPosition&) const = default;
};

// A commit, or a change to the accounts or their rights. Each list ascends.
struct TrailEntry {
  TrailPosition position{};
  std::chrono::system_clock::time_point time{};  // By the server's clock.
  std::string account{};                         // Empty for a command on the server's folder.
  std::string label{};                           // The update's, or else its connection's.
  // For people: what it did to a check-out, a revision, an account or a right. Usually empty.
  std::string event{};
  std::vector<ObjectId> objects{};  // That it created, wrote, added to or erased.
  // Files in which it erased objects that are not listed, as dropping one does.
  std::vector<FileId> emptied_files{};
  std::vector<FileId> dropped_files{};
  // IndexId{} stands for any index that release 0.4 made and `strake grant` has yet to survey.
  std::vector<IndexId> indexes{};
  std::vector<IndexId> dropped_indexes{};
  // Whether it bound or unbound a global name, or created or dropped a file or an index.
  bool catalogue = false;

  bool operator==(const TrailEntry&) const = default;
};

// Some of the answer to Database::commits() or history().
struct TrailPage {
  static constexpr std::size_t usual_commits = 1000;
  static constexpr std::size_t usual_changes = 100;

  std::vector<TrailEntry> entries{};
  TrailPosition next{};    // Give this to the same call to go on.
  bool more = false;       // Otherwise the call has come to the end, for now.
  TrailPosition begins{};  // The trail knows nothing up to this position.
};

// The trail lacks entries that the call needs: they have passed its limits, or are damaged. Or a
// new history begins, as by a restore. Either way, a mirror must read everything again.
class TrailGap : public Error {
 public:
  TrailGap(const std::string& message, TrailPosition next) : Error(message), next_(next) {}
  // Give this to the same call to go on without them.
  [[nodiscard]] TrailPosition next() const noexcept { return next_; }

 private:
  TrailPosition next_;
};

}  // namespace strake
