#pragma once
#include "rules/cluster/stage.hpp"

namespace strake::sim {

// A client edits many pages without rest, and notes its longest wait.
class UnderLoad : public ClusterStage {
 public:
  // NOLINTNEXTLINE(bugprone-exception-escape): a load that failed should end the run.
  ~UnderLoad() override {
    stop_load();
    EXPECT_EQ(refusals, 0U);
  }

 protected:
  static constexpr std::uint64_t held_log = 256 * limits::kib;

  explicit UnderLoad(std::uint64_t held = held_log) : ClusterStage(options(held)) {
    writer_.db.update([&](Transaction& txn) {
      objects_.clear();
      file_ = txn.create_file("load");
      while (objects_.size() < 200) objects_.push_back(txn.create(file_, bytes_of(text())));
    });
    load_.emplace(writer_.start([this] {
      for (Duration last = scheduler.now(); !stopping_; pass(5ms)) {
        try {
          const ObjectId id = scheduler.dice().pick(objects_);
          writer_.db.update([&](Transaction& txn) {
            set(txn, id, text());
            if (growing) txn.create(file_, bytes_of(text()));
          });
        } catch (const StorageFull&) {
          ++refusals;
          continue;
        }
        ++commits;
        longest_gap = std::max(longest_gap, scheduler.now() - std::exchange(last, scheduler.now()));
      }
    }));
    pass(2s);
    longest_gap = {};
  }

  void stop_load() {
    heal();
    stopping_ = true;
    if (load_) load_->get();
    load_.reset();
  }
  bool commits_go_on(Duration limit = 100ms) {
    return soon([&, before = commits] { return commits > before + 5; }, limit);
  }

  bool growing = false;  // Each commit also adds an object.
  std::uint64_t commits = 0;
  std::uint64_t refusals = 0;  // For want of room. A test that fills a disk clears the count.
  Duration longest_gap{};

 private:
  static ServerOptions options(std::uint64_t held) {
    ServerOptions options;
    options.store.held_log_bytes = held;
    options.maintenance_interval = 5ms;
    return options;
  }
  [[nodiscard]] std::string text() const { return fmt::format("{:1500}", commits); }

  Actor& writer_ = client();
  FileId file_{};
  std::vector<ObjectId> objects_;
  std::optional<Pending<void>> load_;
  bool stopping_ = false;
};

}  // namespace strake::sim
