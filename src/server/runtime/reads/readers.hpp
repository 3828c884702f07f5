#pragma once
#include "base/mutex.hpp"
#include "runtime/reads/reads_under_way.hpp"
#include "runtime/reads/view_pace.hpp"
#include "runtime/threads/job_pool.hpp"
#include "serving/service.hpp"

namespace strake::server {

// Runs the jobs that would hold up a worker: those that need the disk, and bulk ones. Each kind has
// threads of its own, so that scans and long views never keep an edit's page waiting. The queues
// are bounded by the few jobs that each session has at a time. Thread-safe.
class Readers {
 public:
  explicit Readers(Store& store);

  // The job must not throw.
  void post(serving::Job job);
  // Waits for the jobs that are running, and drops the rest.
  void stop();

 private:
  using Kind = serving::Job::Kind;
  using Read = std::function<void()>;
  using Pages = std::span<const PageId>;

  // The threads for one kind of job.
  struct Lane {
    explicit Lane(JobPool::Settings settings) : reads(settings.most_threads), pool(settings) {}
    ReadsUnderWay reads;
    JobPool pool;
  };

  // Each of the job's reads goes through `paced`.
  static void post(Lane& lane, const std::shared_ptr<const serving::Job>& job,
                   const serving::Job::Turn& paced, bool is_new = true);
  // Whether the state has been out of date for seconds, so that its reader is a long view.
  [[nodiscard]] bool is_old(CommitNumber state);

  Store& store_;
  ViewPace pace_{[this] { return store_.gives_way() || store_.cleaner_behind(); }};
  Mutex sampling_;
  Time sampled_ STRAKE_GUARDED_BY(sampling_);
  CommitNumber newest_then_ STRAKE_GUARDED_BY(sampling_) = 0;
  CommitNumber newest_before_ STRAKE_GUARDED_BY(sampling_) = 0;  // At the sample before that.
  Lane urgent_;
  Lane inquiries_;  // For verdicts and the status, which must not wait for a sick page file.
  Lane old_;
  Lane bulk_;
  Lane packing_;
};

}  // namespace strake::server
