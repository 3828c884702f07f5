#pragma once
#include "store/commit/log_pipeline.hpp"
#include "store/replica/page_rescue.hpp"
#include "store/replica/store_copy.hpp"

namespace strake {

// Some of a member's durable log, as it lies on the disk.
struct OldLog {
  enum class Result : std::uint8_t {
    read,
    reused,     // The log no longer reaches back to there.
    not_found,  // No group can be read there: this log is damaged, or is not the requester's.
    ahead,      // It is past the durable point.
  };
  Result result = Result::read;
  std::vector<Buffer> groups;
};

// The side of a store that a cluster's member works with. Members' logs are the same byte for byte,
// but each folds its own pages and writes its own checkpoints.
class Replica {
 public:
  Replica(const storage::StoreParts& parts, storage::LogPipeline& log);

  [[nodiscard]] storage::LogPipeline& log() { return log_; }
  [[nodiscard]] storage::PageRescue& pages() { return pages_; }
  [[nodiscard]] auto& awaited_receipts() { return receipts_; }
  // For pages and receipts both. See Awaited::listen().
  void listen_for_damage(const std::function<void()>& on_wanted);

  // For a standby that is about to serve readers, while no service uses the store. It brings
  // Store::epochs() up to date, and opens the log's followed().
  void prepare_for_readers();

  // These never wait for the disk. The first two are about the visible state.
  [[nodiscard]] StateId state_id() const;
  [[nodiscard]] bool has_had(const StateId& state_id) const;
  // After a restart it would ask for log from here on, at the earliest.
  [[nodiscard]] std::uint64_t recorded_durable() const { return parts_.checkpoints.root().log_end; }
  void hold_log_from(std::uint64_t address) { parts_.maintenance.holds().hold_log_from(address); }
  [[nodiscard]] std::shared_ptr<CopySource> begin_copy(std::uint64_t piece_bytes);

  // These three wait for the disk, and are for any thread. This gives about `most_bytes`.
  [[nodiscard]] OldLog read_log(LogPoint from, std::uint64_t most_bytes) const;
  // As mend_log(), for a store that is open. It may have to be tried again.
  std::optional<LogPoint> mend_log(LogPoint from, std::span<const Buffer> groups);
  // As Receipts::make_block().
  [[nodiscard]] std::vector<storage::Receipt> make_receipts(
      const storage::ReceiptBlock& block) const;

 private:
  const storage::StoreParts& parts_;
  storage::LogPipeline& log_;
  storage::PageRescue pages_;
  storage::Awaited<storage::ReceiptBlock, std::vector<storage::Receipt>> receipts_{parts_.disk};
};

// Of a closed store's log, as far as that can be read.
[[nodiscard]] LogRank rank_of_log(Disk& disk);

// Rewrites those blocks of a closed store's log that differ from another member's durable groups,
// which begin at `from`. Gives the end of the last group that it has changed, if any.
std::optional<LogPoint> mend_log(Disk& disk, LogPoint from, std::span<const Buffer> groups);

}  // namespace strake
