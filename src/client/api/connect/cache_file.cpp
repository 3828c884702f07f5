#include "api/connect/cache_file.hpp"

#include <fstream>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "api/private_file.hpp"
#include "base/codec.hpp"
#include "model/limits.hpp"
#include "net/crypto.hpp"

// A file is a series of records: the state, and then each copy. Each is the u64 checksum and u32
// size of its encoding, and that encoding. The checksum before a record seeds its own.
namespace strake::api {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view cache_stamp = "cache file 1 for ";
constexpr std::string_view draft_suffix = ".draft";
constexpr std::size_t largest_cache_record = 8 * limits::spilled_page;

struct CacheRecordHeader {
  static constexpr std::size_t bytes = 12;
  std::uint64_t checksum = 0;
  std::uint32_t size = 0;
};

class CacheReader {
 public:
  CacheReader(const fs::path& path, std::uint64_t seed)
      : file_(path, std::ios::binary), seed_(seed) {}

  // Nothing at the end, or at any damage.
  template <class T>
  [[nodiscard]] std::optional<T> next() {
    if (!read(CacheRecordHeader::bytes)) return std::nullopt;
    const auto [checksum, size] = decode<CacheRecordHeader>(bytes_);
    if (size > largest_cache_record || !read(size)) return std::nullopt;
    if (XXH3_64bits_withSeed(bytes_.data(), size, seed_) != checksum) return std::nullopt;
    seed_ = checksum;
    return decode<T>(bytes_);
  }

 private:
  [[nodiscard]] bool read(std::size_t size) {
    bytes_.resize(size);
    return file_.read(reinterpret_cast<char*>(bytes_.data()), std::ssize(bytes_)).good();
  }

  std::ifstream file_;
  std::uint64_t seed_;
  std::vector<std::byte> bytes_;
};

}  // namespace

CacheFile::CacheFile(const std::string& folder, std::string_view secret, std::string_view label) {
  std::error_code error;
  const fs::path place = fs::absolute(std::u8string(folder.begin(), folder.end()), error);
  if (!error && fs::create_directories(place, error)) {
    fs::permissions(place, fs::perms::owner_all, error);
  }
  if (!fs::is_directory(place, error)) {
    throw Misuse(fmt::format("the cache folder {:?} cannot be made; choose another", folder));
  }
  const auto digest = net::authenticate(secret, fmt::format("{}{}", cache_stamp, label));
  path_ = place / (net::to_hex({digest.data(), 16}) + ".strake-cache");
  seed_ = strake::load<std::uint64_t>(std::as_bytes(std::span(digest)).last(sizeof seed_).data());
}

std::optional<client::StoredCache> CacheFile::load(std::size_t bytes) noexcept try {
  CacheReader reader(path_, seed_);
  const auto state = reader.next<protocol::CachedState>();
  if (!state) return std::nullopt;
  client::StoredCache cache{*state};
  for (std::size_t taken = 0; taken < bytes;) {
    auto copy = reader.next<client::StoredCopy>();
    if (!copy) break;
    taken += sizeof *copy + copy->image.size();
    cache.copies.push_back(*std::move(copy));
  }
  return cache;
} catch (const std::exception&) {
  return std::nullopt;
}

void CacheFile::save(const client::StoredCache& cache) noexcept try {
  remove_abandoned_drafts();
  fs::path draft = path_;
  draft += fmt::format(".{}{}", net::random_hex(8), draft_suffix);
  std::error_code error;
  if (write(draft, cache)) fs::rename(draft, path_, error);
  fs::remove(draft, error);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next start fetches more.
}

bool CacheFile::write(const fs::path& draft, const client::StoredCache& cache) const {
  OpenFile file = create_private_file(draft);
  if (!file) return false;
  bool whole = true;
  std::uint64_t seed = seed_;
  const auto add = [&](const auto& record) {
    const Buffer bytes = encode(record);
    seed = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
    const Buffer header = encode(CacheRecordHeader{seed, static_cast<std::uint32_t>(bytes.size())});
    for (const Bytes piece : {header.bytes(), bytes.bytes()})
      whole = whole && std::fwrite(piece.data(), 1, piece.size(), file.get()) == piece.size();
  };
  add(cache.state);
  for (const client::StoredCopy& copy : cache.copies) add(copy);
  return whole && std::fflush(file.get()) == 0;
}

// A process that was killed as it saved has left them.
void CacheFile::remove_abandoned_drafts() const {
  const auto abandoned = fs::file_time_type::clock::now() - std::chrono::hours(1);
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_.parent_path(), error)) {
    const fs::path& path = entry.path();
    if (path.extension() == draft_suffix && path.stem().stem() == path_.filename() &&
        entry.last_write_time(error) < abandoned) {
      fs::remove(path, error);
    }
  }
}

}  // namespace strake::api
