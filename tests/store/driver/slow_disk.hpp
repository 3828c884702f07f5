#pragma once
#include <mutex>
#include <thread>

#include "store/disk/posix_disk.hpp"

namespace strake::driver {

// A real folder behind one queue that admits so many operations, and so many bytes, a second.
class SlowDisk final : public PosixDisk {
 public:
  SlowDisk(const std::filesystem::path& folder, double operations, double bytes)
      : PosixDisk(folder), operations_per_second_(operations), bytes_per_second_(bytes) {}

  std::unique_ptr<File> open(const std::string& name) override {
    return slow(PosixDisk::open(name));
  }
  std::unique_ptr<File> create(const std::string& name) override {
    return slow(PosixDisk::create(name));
  }
  void force_folder(const std::string& folder) override {
    wait(operations_per_force, 0);
    PosixDisk::force_folder(folder);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr int operations_per_force = 3;

  class SlowFile final : public File {
   public:
    SlowFile(SlowDisk& disk, std::unique_ptr<File> file) : disk_(disk), file_(std::move(file)) {}
    std::uint64_t size() override { return file_->size(); }
    bool reserve(std::uint64_t size) override { return file_->reserve(size); }
    void truncate(std::uint64_t size) override { file_->truncate(size); }
    void read(std::span<const Read> reads) override {
      for (const Read& one : reads) disk_.wait(1, one.into.size());
      file_->read(reads);
    }
    std::future<void> read_soon(Read one) override {
      disk_.wait(1, one.into.size());
      return file_->read_soon(one);
    }
    bool uncache(std::uint64_t offset) override { return file_->uncache(offset); }
    void write(std::uint64_t offset, Bytes bytes) override {
      disk_.wait(1, bytes.size());
      file_->write(offset, bytes);
    }
    void write_forced(std::uint64_t offset, Bytes bytes) override {
      disk_.wait(2, bytes.size());
      file_->write_forced(offset, bytes);
    }
    void force() override {
      disk_.wait(operations_per_force, 0);
      file_->force();
    }

   private:
    SlowDisk& disk_;
    std::unique_ptr<File> file_;
  };

  std::unique_ptr<File> slow(std::unique_ptr<File> file) {
    return file ? std::make_unique<SlowFile>(*this, std::move(file)) : nullptr;
  }

  void wait(int operations, std::size_t bytes) {
    const auto advance = [](Clock::time_point& due, double seconds) {
      due = std::max(due, Clock::now()) +
            std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
    };
    std::unique_lock lock(mutex_);
    const auto turn = std::max(operations_due_, bytes_due_);
    advance(operations_due_, operations / operations_per_second_);
    advance(bytes_due_, bytes / bytes_per_second_);
    lock.unlock();
    std::this_thread::sleep_until(turn);
  }

  const double operations_per_second_;
  const double bytes_per_second_;
  std::mutex mutex_;
  Clock::time_point operations_due_;
  Clock::time_point bytes_due_;
};

}  // namespace strake::driver
