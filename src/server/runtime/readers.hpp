#pragma once
#include <functional>
#include <thread>
#include <vector>

#include <boost/asio/io_context.hpp>

#include "base/alarm.hpp"
#include "core/outgoing.hpp"
#include "runtime/view_pace.hpp"

namespace strake::server {

// Builds the frames that would hold up a network thread: those that need the disk, and bulk ones.
// Each kind has threads of its own, so that scans and long views never keep an edit's page waiting.
// The queues are bounded by the few frames that each connection builds at a time.
class Readers {
 public:
  Readers(Store& store, core::Premises& premises, Alarm& alarm);

  // The encoded frame, if it is quick to build.
  [[nodiscard]] std::optional<Buffer> try_build(core::Outgoing& outgoing);
  // Calls `done` with the encoded frame on another thread, unless the server stops first.
  void build(core::Outgoing outgoing, std::function<void(Buffer)> done);
  // Waits for the frames that are being built, and drops the rest.
  void stop();

 private:
  static constexpr CommitNumber no_backup = ~CommitNumber{0};

  class Pool {
   public:
    Pool(const char* name, unsigned threads);
    Pool(const Pool&) = delete;
    Pool& operator=(const Pool&) = delete;
    ~Pool() { stop(); }

    void post(std::function<void()> job);
    void stop();

   private:
    boost::asio::io_context jobs_;
    std::vector<std::jthread> threads_;
  };

  // Whether the state has been out of date for seconds, so that its reader is a long view.
  [[nodiscard]] bool is_old(const Snapshot& state);
  void complete_urgently(core::Outgoing& outgoing);
  void complete_for_view(core::Outgoing& outgoing, Time due);

  Store& store_;
  core::Premises& premises_;
  Alarm& alarm_;
  ViewPace pace_{[this] { return store_.cleaner_behind(); }};
  std::atomic<CommitNumber> backing_up_ = no_backup;  // The state that a backup is reading.
  std::mutex sampling_;                               // Guards the next three.
  Time sampled_;
  CommitNumber newest_then_ = 0;
  CommitNumber newest_before_ = 0;  // At the sample before that.
  Pool urgent_;
  Pool inquiries_;  // For verdicts and the status, which must not wait for a sick page file.
  Pool old_;
  Pool bulk_;
};

}  // namespace strake::server
