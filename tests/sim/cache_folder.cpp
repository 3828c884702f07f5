#include "sim/cache_folder.hpp"

namespace strake::sim {

using client::StoredPage;

void CacheFolder::take_time() {
  if (slowest_read > Duration{}) scheduler_.sleep(scheduler_.dice().scale(1us, slowest_read));
}

Buffer CacheFolder::read(const std::vector<Buffer>& versions) {
  if (!is_bad()) return versions.back();
  Dice& dice = scheduler_.dice();
  if (dice.percent(60)) return versions[dice.below(versions.size())];
  if (dice.percent(50)) return everything_[dice.below(everything_.size())];
  const Buffer& sound = versions.back();
  if (dice.percent(30)) return sound.part(0, dice.below(sound.size()));
  return Buffer::build(sound.size(), [&](std::byte* to) {
    copy_bytes(sound.bytes(), to);
    to[dice.below(sound.size())] ^= std::byte{1} << dice.below(8);
  });
}

std::vector<StoredPage> CacheFolder::load(client::Scope scope, std::span<const PageId> pages) {
  std::vector<StoredPage> loaded;
  for (const PageId page : pages) {
    const auto* versions = find_in(sealed_, {scope, page});
    if (versions == nullptr) continue;
    auto stored = StoredPage::unseal(scope, page, read(*versions).bytes());
    stored ? loaded.push_back(std::move(*stored)) : void(++failures_);
  }
  take_time();
  return loaded;
}

std::vector<client::PageStamp> CacheFolder::list(client::Scope scope, PageId /*around*/) {
  std::vector<client::PageStamp> stamps;
  for (const auto& [key, versions] : sealed_) {
    if (key.first != scope) continue;
    client::PageStamp& stamp = stamps.emplace_back(
        StoredPage::unseal(scope, key.second, versions.back().bytes()).value().stamp);
    // A list has no checksum.
    if (is_bad()) stamp.version += scheduler_.dice().below(8);
    if (is_bad()) stamp.page ^= 1U << scheduler_.dice().below(32);
  }
  take_time();
  return stamps;
}

void CacheFolder::save(client::Scope scope, StoredPage page) {
  if (is_bad()) return;
  const PageId id = page.stamp.page;
  std::vector<Buffer>& versions = sealed_[{scope, id}];
  StoredPage kept =
      versions.empty() ? page : StoredPage::unseal(scope, id, versions.back().bytes()).value();
  kept.absorb(std::move(page));
  everything_.push_back(versions.emplace_back(kept.seal(scope)));
}

}  // namespace strake::sim
