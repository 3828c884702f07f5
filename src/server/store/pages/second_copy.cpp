#include "store/pages/second_copy.hpp"

namespace strake::storage {
namespace {

constexpr const char* second_copy_name = "state/check-outs";

struct CopiedImage {
  CommitNumber commit = 0;
  Buffer page;
};

}  // namespace

std::optional<Page> SecondCopy::read(const ImageAddress& address) const try {
  const auto file = address.id == check_out_page ? disk_.open(second_copy_name) : nullptr;
  if (!file || file->size() < block_size) return std::nullopt;
  Blocks memory;
  const auto payload = unseal(memory.read(*file, 0, address.location.size()), seed_);
  if (!payload) return std::nullopt;
  const auto copy = decode<CopiedImage>(*payload);
  if (copy.commit != address.commit) return std::nullopt;
  return Page::parse(Buffer::copy(copy.page.bytes()));
} catch (const DiskError&) {
  return std::nullopt;
}

bool SecondCopy::write(const Image& image) {
  Blocks memory;
  const Bytes frame = seal(memory, CopiedImage{image.commit, image.page.encoded()}, seed_);
  auto file = disk_.open(second_copy_name);
  if (!file) file = disk_.create(second_copy_name);
  if (!file || !file->reserve(frame.size())) return false;
  file->write(0, frame);
  file->force();
  disk_.force_folder("state");
  return true;
}

}  // namespace strake::storage
