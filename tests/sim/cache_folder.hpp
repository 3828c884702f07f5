#pragma once
#include <map>

#include "base/containers.hpp"
#include "engine/cache_store.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

// A cache on disk that any number of clients share, and that is as bad as a test asks.
class CacheFolder final : public client::CacheStore {
 public:
  explicit CacheFolder(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::vector<client::StoredPage> load(client::Scope scope, std::span<const PageId> pages) override;
  std::vector<client::PageStamp> list(client::Scope scope, PageId around) override;
  void save(client::Scope scope, client::StoredPage page) override;
  [[nodiscard]] std::uint64_t failures() const override { return failures_; }

  // The share of calls in which a page is lost, damaged, an older one or someone else's.
  std::uint64_t bad_percent = 0;
  Duration slowest_read{};

 private:
  using Key = std::pair<client::Scope, PageId>;

  [[nodiscard]] bool is_bad() { return bad_percent > 0 && scheduler_.dice().percent(bad_percent); }
  [[nodiscard]] Buffer read(const std::vector<Buffer>& versions);
  void take_time();

  Scheduler& scheduler_;
  std::map<Key, std::vector<Buffer>> sealed_;  // All that each page has ever been.
  std::vector<Buffer> everything_;
  std::uint64_t failures_ = 0;
};

}  // namespace strake::sim
