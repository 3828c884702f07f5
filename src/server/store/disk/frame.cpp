#include "store/disk/frame.hpp"

#include <array>

#include <fmt/format.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same hashes, with the processor's widest vectors.
#endif

namespace strake::storage {
namespace {

// xxHash 0.8.1 returns with the upper halves of the vector registers in use. Until they are
// cleared, an Intel processor takes 240 ns over each short memcpy() of this thread (journal/181).
std::uint64_t with_vectors_cleared(std::uint64_t hash) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" : "+r"(hash));
#endif
  return hash;
}

}  // namespace

std::span<std::byte> Blocks::get(std::size_t size) {
  size = round_up(size);
  if (size > capacity_) {
    capacity_ = std::max(size, 2 * capacity_);
    memory_.reset(static_cast<std::byte*>(::operator new(capacity_, alignment)));
  }
  return {memory_.get(), size};
}

Bytes Blocks::read(File& file, std::uint64_t offset, std::size_t size) {
  const auto into = get(size);
  file.read(std::array{File::Read{offset, into}});
  return into;
}

std::uint64_t checksum(Bytes bytes, std::uint64_t seed) {
  return with_vectors_cleared(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

std::uint64_t checksum_of_pieces(const Pieces& pieces, std::uint64_t seed) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset_withSeed(state.get(), seed);
  pieces([&](Bytes piece) { XXH3_64bits_update(state.get(), piece.data(), piece.size()); });
  return XXH3_64bits_digest(state.get());
}

void seal(std::span<std::byte> frame, std::size_t payload_size, std::uint64_t seed) {
  const std::size_t end = frame_header + payload_size;
  std::ranges::fill(frame.subspan(end), std::byte{});
  store(frame.data() + 8, static_cast<std::uint32_t>(payload_size));
  store(frame.data(), checksum(frame.first(end).subspan(8), seed));
}

std::optional<Bytes> unseal(Bytes bytes, std::uint64_t seed) {
  if (bytes.size() < frame_header || frame_size(bytes) > bytes.size()) return std::nullopt;
  const Bytes frame = bytes.first(frame_size(bytes));
  if (load<std::uint64_t>(frame.data()) != checksum(frame.subspan(8), seed)) return std::nullopt;
  return frame.subspan(frame_header);
}

void report_damage(const Disk& disk, const std::string& file, std::uint64_t offset,
                   std::string_view what) {
  throw Corrupt(fmt::format("{} is damaged at byte {}: {}. Put the file back, or restore a backup",
                            disk.path(file), offset, what));
}

std::unique_ptr<File> open_existing(Disk& disk, const std::string& file) {
  auto opened = disk.open(file);
  if (!opened) {
    throw Corrupt(
        fmt::format("{} is missing. Put the file back, or restore a backup", disk.path(file)));
  }
  return opened;
}

bool holds_nothing(Disk& disk, const std::string& folder) {
  // A folder that is a mount point is never quite empty.
  return std::ranges::all_of(disk.list(folder),
                             [](const std::string& name) { return name.ends_with("/lost+found"); });
}

std::unique_ptr<File> create_reserved(Disk& disk, const std::string& file, std::uint64_t size) {
  auto created = disk.create(file);
  if (!created || created->reserve(size)) return created;
  disk.remove(file);
  return nullptr;
}

}  // namespace strake::storage
