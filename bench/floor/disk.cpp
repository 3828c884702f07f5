#include "bench/floor/disk.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>
#include <utility>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::bench::floor {
namespace {

std::uint64_t checksum_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

Ring::Ring(const std::filesystem::path& folder, std::size_t bytes)
    : file_(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT, 0600)), bytes_(bytes) {
  if (file_ < 0) throw std::system_error(errno, std::generic_category(), folder.string());
  Sectors noise(std::size_t{8} << 20);
  Random().fill(noise);
  for (std::size_t done = 0; done < bytes; done += noise.size()) write(noise);
  force();
}

Ring::~Ring() { close(file_); }

void Ring::write(Bytes sectors) {
  if (offset_ + sectors.size() > bytes_) offset_ = 0;
  if (pwrite(file_, sectors.data(), sectors.size(), static_cast<off_t>(offset_)) !=
      std::ssize(sectors)) {
    throw std::system_error(errno, std::generic_category(), "cannot write the floor's file");
  }
  offset_ += sectors.size();
}

void Ring::force() const {
  if (fdatasync(file_) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot force the floor's file");
  }
}

void Log::append(Bytes record, std::shared_ptr<Peer> author) {
  const std::uint64_t checksum = checksum_of(record);
  {
    const std::scoped_lock lock(mutex_);
    const std::size_t end = filled_ + sizeof checksum + record.size();
    if (filling_.size() < end + sector_bytes) filling_.resize(2 * end);
    store(&filling_[filled_], checksum);
    std::ranges::copy(record, &filling_[filled_ + sizeof checksum]);
    filled_ = end;
    authors_.push_back(std::move(author));
  }
  appended_.notify_one();
}

Log::Group Log::force() {
  std::unique_lock lock(mutex_);
  appended_.wait(lock, [&] { return filled_ > 0; });
  const std::size_t sectors = (std::exchange(filled_, 0) + sector_bytes - 1) / sector_bytes;
  Group group = std::exchange(authors_, {});
  std::swap(filling_, forcing_);
  lock.unlock();

  ring_.write(Bytes(forcing_).first(sectors * sector_bytes));
  ring_.force();
  forced_ += sectors * sector_bytes;
  return group;
}

void write_pages(const Pages& pages, const Log& log, Ring& ring) {
  Sectors extent(32 * page_bytes);
  Random random{'w'};
  for (std::uint64_t written = 0;; written += extent.size()) {
    while (written >= log.bytes_forced() * 6 / 10) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    for (std::size_t at = 0; at < extent.size(); at += page_bytes) {
      const std::span page = std::span(extent).subspan(at, page_bytes);
      pages.copy_page(random.below(pages.count()), page);
      store(page.data(), checksum_of(page));
    }
    ring.write(extent);
  }
}

}  // namespace strake::bench::floor
