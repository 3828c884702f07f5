#pragma once
#include "cluster/cache_mirror.hpp"
#include "cluster/copy_receiver.hpp"
#include "cluster/copy_sender.hpp"
#include "cluster/log_relay.hpp"
#include "cluster/log_repairer.hpp"
#include "cluster/page_repairer.hpp"
#include "cluster/receipt_repairer.hpp"
#include "cluster/store_check.hpp"
#include "store/trail/volume.hpp"

namespace strake::cluster {

// What a member does with an open store, whatever its role.
struct OpenStore {
  OpenStore(Parts& parts, Disk& disk, Store& opened)
      : store(opened),
        repairer(parts, opened),
        receipt_repairer(parts, opened),
        log_repairer(parts, disk, &opened),
        mirror(parts, opened) {}

  void ask_for_what_is_damaged(Time now) {
    repairer.ask(now);
    receipt_repairer.ask(now);
  }

  Store& store;
  PageRepairer repairer;
  ReceiptRepairer receipt_repairer;
  LogRepairer log_repairer;
  CacheMirror mirror;
  std::map<Name, CopySender> senders;
  std::map<Name, LogRelay> relays;
  std::optional<StoreCheck> check;
  std::optional<StoreCheck> copy_check;  // Of a store that has just been copied.
  const Jobs::Owner alive = Jobs::new_owner();
};

// The life of a member's store: it is opened, let go, closed, perhaps mended or replaced by a copy,
// and opened again.
//
// 1. It is closed, and a copy is written, only while no job is running.
// 2. Where one server would refuse to start, a doubt is saved before anything on the disk changes.
//    If nothing has been given up, it ends once the store opens as that server's would.
// 3. Its files are given up only for a copy that a trusted member in sync has checked.
class StoreKeeper {
 public:
  StoreKeeper(Parts& parts, Disk& disk) : parts_(parts), disk_(disk) {}

  // Takes whichever step is due.
  void advance(Time now);
  // Also keeps the log that other members lack, since any may come to lead.
  void heartbeat(Time now);
  // Doubts a log that is shorter than another member has known it.
  void heed_witnesses(Time now);
  // Nobody else may use the store from now on.
  void release();
  // Whether the log cannot bring this member up to date. `primary` leads, and is asked last.
  void want_copy(bool wanted, const std::optional<Name>& primary, Time now);
  // Whether a copy has begun to arrive, for which the store must be released.
  [[nodiscard]] bool must_make_way() const;
  // Sends what the pace now allows.
  void pump(Time now);

  // Says whether its log is as good as when this process last had it open.
  [[nodiscard]] bool on_opened(Store& store);
  void on_no_store(const std::exception_ptr& error, Time now);
  void on_closed();
  void on_unchecked_copy() { copied_ = true; }
  void on_copy_wanted(const Name& from, const CopyWanted& wanted, bool trusted, Time now);
  void on_copy(const Name& from, Copy copy, Time now);

  // Each is null unless there is one.
  [[nodiscard]] OpenStore* open() { return open_ ? &*open_ : nullptr; }
  [[nodiscard]] LogRepairer* log_repairer();

  // Whether it has no store that it could open.
  [[nodiscard]] bool absent() const { return phase_ == Phase::absent; }
  // Whether it is open, and is not the cluster's database.
  [[nodiscard]] bool foreign() const;
  // Fills in what the store decides. An open one is a standby's.
  void describe(Report& report) const;
  // Until it has caught up.
  void doubt(std::string_view reason);
  void doubt_until_opened(const std::string& reason);

 private:
  enum class Phase : std::uint8_t { to_open, opening, open, to_close, closing, mending, absent };

  void on_damaged_log(const DamagedLog& damage);
  void plan_another_opening(Time now);
  [[nodiscard]] bool should_keep_end(Time now) const;
  void end_mending_if_over(Time now);
  void end_copy_if_failed(Time now);

  Parts& parts_;
  Disk& disk_;
  const bool newcomer_ =
      parts_.membership.stage == Stage::joined;  // It may never have had a store.
  Phase phase_ = Phase::to_open;
  AsMember how_;
  std::optional<OpenStore> open_;
  std::optional<LogRepairer> closed_repairer_;
  bool mended_in_vain_ = false;
  std::optional<CopyReceiver> copy_;
  Name failed_source_;
  Time copy_began_;
  Time next_copy_ = Time::min();
  Time reopen_at_ = never;  // A store that is absent only because its disk failed.
  Duration before_reopening_{};
  bool lacked_room_ = false;  // For the last copy.
  bool copied_ = false;       // And not checked, so its next opening must do that.
  // When it was last open:
  std::uint64_t last_needed_ = 0;
  LogPoint last_forced_;
};

}  // namespace strake::cluster
