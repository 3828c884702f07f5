#pragma once
#include "folder/home_mark.hpp"
#include "runtime/archiver.hpp"
#include "runtime/memory_plan.hpp"
#include "runtime/serve.hpp"
#include "runtime/service_host.hpp"
#include "runtime/store_threads.hpp"

namespace strake::server {

// What outlives every opening of a member's store.
struct Grounds {
  const ServeOptions& options;
  const MemoryPlan& memory;
  const Folder& folder;
  Disk& disk;
  Vitals& vitals;
  Workers& workers;
  Alarm& alarm;
};

// One opening of a member's store, with its threads and its archive. It begins as a standby's, and
// may come to be served, once.
class MemberStore {
 public:
  // Called on the store's threads.
  struct Listener {
    std::function<void(const Buffer& group)> on_group;
    std::function<void()> on_forced;
    std::function<void()> on_published;  // Until it is served.
  };

  // Recovers. Throws as Store does.
  MemberStore(const Grounds& grounds, Listener listener);
  MemberStore(const MemberStore&) = delete;
  MemberStore& operator=(const MemberStore&) = delete;

  [[nodiscard]] Store& store() { return store_; }
  [[nodiscard]] LogDriver& driver() { return threads_->driver(); }
  // Null until serve().
  [[nodiscard]] ServiceHost* service() const { return served_by_; }
  void serve(std::function<bool()> may_serve);

 private:
  void publish(Forced forced);

  const Grounds& grounds_;
  const Listener listener_;
  Store store_;
  std::optional<HomeMarkKeeper> home_mark_;
  std::optional<Archiver> archiver_;
  Signal flush_wanted_;
  std::optional<ServiceHost> service_;
  std::atomic<ServiceHost*> served_by_ = nullptr;
  std::optional<StoreThreads> threads_;
};

}  // namespace strake::server
