#pragma once
#include <algorithm>
#include <mutex>
#include <thread>

#include "force_watch.hpp"
#include "store/posix_disk.hpp"

namespace strake::driver {

// A real folder behind two queues, for writes and reads. Each admits so many operations, and so
// many bytes, a second.
class SlowDisk final : public PosixDisk {
 public:
  SlowDisk(std::filesystem::path folder, double writes, double reads, double bytes)
      : PosixDisk(std::move(folder)), writes_(writes, bytes), reads_(reads, bytes) {}

  std::unique_ptr<File> open(const std::string& name) override {
    return slow(PosixDisk::open(name), name);
  }
  std::unique_ptr<File> create(const std::string& name) override {
    return slow(PosixDisk::create(name), name);
  }
  void read(std::span<const Read> reads) override {
    std::vector<Read> real(reads.begin(), reads.end());
    std::size_t bytes = 0;
    for (Read& one : real) {
      one.file = &dynamic_cast<SlowFile&>(*one.file).real();
      bytes += one.part.into.size();
    }
    reads_.wait(reads.size(), bytes);
    watch.during(ForceWatch::reads, [&] { PosixDisk::read(real); });
  }
  void force_folder(const std::string& folder) override {
    writes_.wait(operations_per_force, 0);
    watch.during(ForceWatch::sync, [&] { PosixDisk::force_folder(folder); });
  }

  ForceWatch watch;

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr int operations_per_force = 3;

  class Queue {
   public:
    Queue(double operations, double bytes)
        : operations_per_second_(operations), bytes_per_second_(bytes) {}

    // Until the last of the operations has its turn.
    void wait(std::size_t operations, std::size_t bytes) {
      const auto seconds = [](double count) {
        return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(count));
      };
      std::unique_lock lock(mutex_);
      const auto now = Clock::now();
      operations_due_ =
          std::max(operations_due_, now) + seconds(operations / operations_per_second_);
      const auto turn = std::max(operations_due_ - seconds(1 / operations_per_second_), bytes_due_);
      bytes_due_ = std::max(bytes_due_, now) + seconds(bytes / bytes_per_second_);
      lock.unlock();
      std::this_thread::sleep_until(turn);
    }

   private:
    const double operations_per_second_;
    const double bytes_per_second_;
    std::mutex mutex_;
    Clock::time_point operations_due_;
    Clock::time_point bytes_due_;
  };

  class SlowFile final : public File {
   public:
    SlowFile(SlowDisk& disk, std::unique_ptr<File> file, bool log)
        : disk_(disk), file_(std::move(file)), log_(log) {}
    [[nodiscard]] File& real() const { return *file_; }
    std::uint64_t size() override { return file_->size(); }
    bool reserve(std::uint64_t size) override { return file_->reserve(size); }
    void truncate(std::uint64_t size) override { file_->truncate(size); }
    void read(std::span<const Read> reads) override {
      std::size_t bytes = 0;
      for (const Read& one : reads) bytes += one.into.size();
      disk_.reads_.wait(reads.size(), bytes);
      disk_.watch.during(ForceWatch::reads, [&] { file_->read(reads); });
    }
    std::future<void> read_soon(Read one) override {
      disk_.reads_.wait(1, one.into.size());
      return file_->read_soon(one);
    }
    void write(std::uint64_t offset, Bytes bytes) override {
      disk_.writes_.wait(1, bytes.size());
      disk_.watch.during(log_ ? ForceWatch::zeros : ForceWatch::pages,
                         [&] { file_->write(offset, bytes); });
    }
    void write_forced(std::uint64_t offset, Bytes bytes) override {
      disk_.writes_.wait(2, bytes.size());
      const auto write = [&] { file_->write_forced(offset, bytes); };
      log_ ? disk_.watch.force(write) : disk_.watch.during(ForceWatch::sync, write);
    }
    void force() override {
      disk_.writes_.wait(operations_per_force, 0);
      disk_.watch.during(ForceWatch::sync, [&] { file_->force(); });
    }

   private:
    SlowDisk& disk_;
    std::unique_ptr<File> file_;
    const bool log_;
  };

  std::unique_ptr<File> slow(std::unique_ptr<File> file, const std::string& name) {
    return file ? std::make_unique<SlowFile>(*this, std::move(file), name.starts_with("log/"))
                : nullptr;
  }

  Queue writes_;
  Queue reads_;
};

}  // namespace strake::driver
