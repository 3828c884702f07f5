#pragma once
#include "cluster/cache_mirror.hpp"
#include "cluster/copy_receiver.hpp"
#include "cluster/page_mender.hpp"

namespace strake::cluster {

// The life of a member's store: it is opened, let go, closed, perhaps replaced by a copy, and
// opened again. It is closed, and a copy is written, only while no job is running.
class StoreKeeper {
 public:
  StoreKeeper(Parts& parts, Disk& disk) : parts_(parts), disk_(disk) {}

  // Takes whichever step is due.
  void advance();
  // Mends damaged pages, warms the cache and keeps the log that other members lack, since any may
  // come to lead.
  void heartbeat(Time now);
  // Nobody else may use the store from now on.
  void release();
  // Releases the store if it is open.
  void begin_copy(const Name& from, std::uint64_t id);

  void on_opened(OpenStore open);
  void on_no_store();
  void on_closed();

  // Each is null unless there is one. The first three come and go together.
  [[nodiscard]] const OpenStore* open() const { return open_ ? &*open_ : nullptr; }
  [[nodiscard]] PageMender* mender() { return mender_ ? &*mender_ : nullptr; }
  [[nodiscard]] CacheMirror* mirror() { return mirror_ ? &*mirror_ : nullptr; }
  [[nodiscard]] CopyReceiver* copy() { return copy_ ? &*copy_ : nullptr; }

  [[nodiscard]] bool absent() const { return phase_ == Phase::absent; }
  // Whether it is open, and is not the cluster's database.
  [[nodiscard]] bool foreign() const;
  // Fills in what the store decides. An open one is a standby's.
  void describe(Report& report) const;

 private:
  enum class Phase : std::uint8_t { to_open, opening, open, to_close, closing, absent };

  Parts& parts_;
  Disk& disk_;
  Phase phase_ = Phase::to_open;
  std::optional<OpenStore> open_;
  std::optional<PageMender> mender_;
  std::optional<CacheMirror> mirror_;
  std::optional<CopyReceiver> copy_;
  std::uint64_t last_recorded_end_ = 0;  // When it was last open.
};

}  // namespace strake::cluster
