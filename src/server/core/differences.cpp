#include "core/differences.hpp"

#include "model/limits.hpp"

namespace strake::core {
namespace {

constexpr std::size_t pages_per_read = 64;
constexpr std::size_t most_differences = 32768;
constexpr std::size_t most_compared_bytes = 64 * limits::mib;

// A large object's stub changes whenever its chunks do.
bool is_same(const Object& one, const Object& other) {
  return one.kind == other.kind && std::ranges::equal(one.bytes, other.bytes);
}

void compare_pages(Comparison::FilePage where, const Page& from, const Page& to,
                   std::vector<Difference>& found) {
  using enum Difference::Kind;
  const auto add = [&](Serial serial, Difference::Kind kind) {
    found.push_back({object_id(where.page, serial), where.file, kind});
  };
  std::size_t i = 0;
  std::size_t k = 0;
  while (i < from.count() || k < to.count()) {
    if (k == to.count() || (i < from.count() && from.serial(i) < to.serial(k))) {
      add(from.serial(i++), erased);
    } else if (i == from.count() || to.serial(k) < from.serial(i)) {
      add(to.serial(k++), created);
    } else {
      if (!is_same(from[i], to[k])) add(from.serial(i), changed);
      ++i;
      ++k;
    }
  }
}

}  // namespace

Compared compare(Store& store, const Comparison& comparison) {
  Compared result{.next = comparison.next};
  std::size_t bytes = 0;
  for (auto rest = std::span(comparison.pages); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), pages_per_read));
    rest = rest.subspan(some.size());
    std::vector<PageId> ids;
    for (const auto [page, file] : some) ids.push_back(page);
    const std::vector<Page> from = store.read(ids, comparison.from, /*bulk=*/true);
    const std::vector<Page> to = store.read(ids, comparison.to, /*bulk=*/true);
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (result.differences.size() >= most_differences || bytes >= most_compared_bytes) {
        result.next = ids[i];
        return result;
      }
      compare_pages(some[i], from[i], to[i], result.differences);
      bytes += from[i].size() + to[i].size();
    }
  }
  return result;
}

}  // namespace strake::core
