#pragma once
#include <filesystem>

#include "engine/cache/stored_cache.hpp"

namespace strake::api {

// One file in Options::cache_folder, for one account and label. It is only ever replaced whole, by
// a rename, so it needs no lock. It is never forced: a torn one fails its checksums.
class CacheFile final : public client::CacheKeeper {
 public:
  // Makes the folder, whose path is UTF-8. Throws Misuse if it cannot.
  CacheFile(const std::string& folder, std::string_view secret, std::string_view label);

  [[nodiscard]] std::optional<client::StoredCache> load(std::size_t bytes) noexcept override;
  void save(const client::StoredCache& cache) noexcept override;

 private:
  [[nodiscard]] bool write(const std::filesystem::path& draft,
                           const client::StoredCache& cache) const;
  void remove_abandoned_drafts() const;

  std::filesystem::path path_;
  std::uint64_t seed_ = 0;  // Only a holder of the account's secret can work it out.
};

}  // namespace strake::api
