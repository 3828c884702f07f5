#pragma once
#include <atomic>
#include <thread>

#include "core/host/host_services.hpp"
#include "folder/anchor_verdict.hpp"
#include "runtime/threads/signal.hpp"
#include "store/replica/log_outline.hpp"
#include "store/store.hpp"

namespace strake::server {

// What a store has made durable.
struct DurablePosition {
  std::string origin;  // As in ServerIdentity.
  Position position;
};

// `epochs` gives the store's durable ones. Nothing if it has no accounts yet.
[[nodiscard]] std::optional<DurablePosition> durable_position(
    const Store& store, const std::function<std::vector<Epoch>()>& epochs);

// Keeps this machine's anchor of a running server or member, on a thread of its own.
//
// 1. The anchor is never ahead of the folder, since it takes only what is durable there.
// 2. It never goes back within a history, unless a member was refused and has caught up.
// 3. Nothing is written until the run serves, nor while nothing changes.
// 4. A failure is a note in the status, and never stops the server.
class AnchorKeeper {
 public:
  // Nothing while there is none to record.
  using Sampler = std::function<std::optional<DurablePosition>()>;

  // Records the last position when it ends.
  class Running {
   public:
    // The first position is written before this returns, if the sampler has one.
    Running(AnchorKeeper& keeper, Sampler sampler);
    Running(const Running&) = delete;
    Running& operator=(const Running&) = delete;
    ~Running();

   private:
    AnchorKeeper& keeper_;
    std::jthread thread_;
  };

  // Throws Corrupt if the folder's lineage is damaged.
  AnchorKeeper(const Folder& folder, net::Address address);

  // Of a store that has just been opened, or found missing. Nothing once this run has served.
  [[nodiscard]] std::optional<AnchorObjection> judge(std::uint64_t history, const LogOutline& log);

  // These two are for any thread, and never wait for a disk.
  void on_progress() {
    if (!has_news_.exchange(true)) wanted_.raise();
  }
  void add_to(core::HostReport& report) const;

 private:
  void run();
  // Gives when it is next due, if there is no news.
  Time record(bool is_last);
  void write(const DurablePosition& durable);
  void set_note(std::string note);

  const Folder& folder_;
  const net::Address address_;
  const Lineage lineage_;
  std::atomic<bool> was_refused_ = false;
  std::atomic<bool> has_served_ = false;
  std::atomic<bool> has_news_ = false;
  Signal wanted_;
  Signal stopping_;

  // These are for the thread, once it runs.
  Sampler sampler_;
  std::optional<AnchorFile> file_;
  std::optional<Position> recorded_;
  bool is_forced_ = true;
  Time force_at_;
  Time retry_at_;

  mutable Mutex mutex_;
  std::string note_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
