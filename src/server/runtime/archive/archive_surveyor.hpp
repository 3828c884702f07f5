#pragma once
#include <atomic>
#include <future>

#include "archive/scrub.hpp"
#include "archive/survey.hpp"
#include "runtime/archive/archive_gate.hpp"

namespace strake::server {

// Tells the gate whether the archive still carries the newest backup to the present. That takes
// longer with each file, so it has a thread of its own, and no call waits for more than a few
// files. Its calls are for the archiver.
class ArchiveSurveyor {
 public:
  struct Order {
    Directory folder;
    CommitNumber needed_from = 0;
    ArchiveScrub::Growing newest;
    // What is reported if it finds nothing worse.
    std::optional<std::string> problem;
    std::optional<CommitNumber> backup;  // Whose end waits for the result.
  };

  // `newest_file` is called on that thread. Unless `slow_work` is async there is none, so
  // surveys are waited for, and read no whole files.
  ArchiveSurveyor(ArchiveGate& gate, std::function<CommitNumber()> newest_file,
                  std::launch slow_work)
      : gate_(gate), newest_file_(std::move(newest_file)), slow_work_(slow_work) {}
  ArchiveSurveyor(const ArchiveSurveyor&) = delete;
  ArchiveSurveyor& operator=(const ArchiveSurveyor&) = delete;
  ~ArchiveSurveyor() { files_left_ = 0; }

  // Forgets what it has read. After a move, it forces every file.
  void begin_afresh(const Directory& folder, std::uint64_t history, bool has_moved);
  // Both of these cut short any survey that is under way.
  void survey(Order order);
  // This one looks only at the newest files, and says whether a restore needs no others.
  [[nodiscard]] bool glance(const Order& order);
  [[nodiscard]] bool is_busy() const { return busy_; }
  // It rests for longer after a longer survey.
  [[nodiscard]] bool is_due() const { return !busy_ && gate_.now() >= due_.load(); }

 private:
  // The next may then look at that many files.
  void interrupt(std::int64_t files);
  // Says whether it came to an end.
  bool run(const Order& order);
  [[nodiscard]] std::optional<std::string> find_problem(const Order& order);

  ArchiveGate& gate_;
  const std::function<CommitNumber()> newest_file_;
  const std::launch slow_work_;
  std::optional<ArchiveSurvey> survey_;
  ArchiveScrub scrub_;
  bool has_ended_one_ = false;  // Until then, a gap that an earlier run reported may be unseen.
  std::atomic<bool> busy_ = false;
  std::atomic<std::int64_t> files_left_ = 0;
  std::atomic<Time> due_;
  std::future<void> running_;  // Last, as it waits for a thread that uses the rest.
};

}  // namespace strake::server
