#include "engine/cache_store.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.hpp"

// A sealed page is a 64-bit XXH3 of the rest, seeded with the scope, and then the StoredPage as
// base/codec.hpp encodes it.
namespace strake::client {
namespace {

// Change it with that encoding, or with a page's. Older entries then belong to another scope.
constexpr std::uint64_t sealed_format = 1;

std::uint64_t seal_of(Scope scope, Bytes bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), static_cast<std::uint64_t>(scope));
}

}  // namespace

Scope scope_of(std::string_view database, std::uint64_t history, std::string_view account) {
  struct Name {
    std::string database;
    std::uint64_t history;
    std::string account;
  };
  const Buffer name = encode(Name{std::string(database), history, std::string(account)});
  return Scope{seal_of(Scope{sealed_format}, name.bytes())};
}

Buffer StoredPage::seal(Scope scope) const {
  const std::size_t size = encoded_size(*this);
  return Buffer::build(sizeof(std::uint64_t) + size, [&](std::byte* to) {
    std::byte* const body = to + sizeof(std::uint64_t);
    encode_into(body, *this);
    store(to, seal_of(scope, {body, size}));
  });
}

std::optional<StoredPage> StoredPage::unseal(Scope scope, PageId page, Bytes sealed) try {
  Decoder decoder(sealed);
  const auto seal = decoder.get<std::uint64_t>();
  if (seal != seal_of(scope, sealed.subspan(sizeof seal))) return std::nullopt;
  auto stored = decode<StoredPage>(decoder);
  if (stored.stamp.page != page || !stored.part.image.whole()) return std::nullopt;
  return stored;
} catch (const Malformed&) {
  return std::nullopt;
}

// Versions of different epochs are not compared, since the higher may be of a lost timeline.
void StoredPage::absorb(StoredPage other) {
  if (other.stamp == stamp) {
    other.part.complete_from(part.image, part.known);
  } else if (other.stamp.epoch == stamp.epoch && other.stamp.version < stamp.version) {
    return;
  }
  *this = std::move(other);
}

}  // namespace strake::client
