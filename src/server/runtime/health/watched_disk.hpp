#pragma once
#include <list>
#include <map>
#include <set>

#include "base/mutex.hpp"
#include "store/disk/disk.hpp"

namespace strake::server {

// Passes each call on to a disk, and knows which have not returned.
class WatchedDisk final : public Disk {
 public:
  explicit WatchedDisk(Disk& disk) : disk_(disk) {}

  // The folders with a call under way that began before `time`.
  [[nodiscard]] std::set<std::string> busy_since(Time time);
  // What free_bytes() last gave for each folder. It never waits for the disk.
  [[nodiscard]] std::map<std::string, std::uint64_t> last_free_bytes();

  void make_folder(const std::string& folder) override;
  std::vector<std::string> list(const std::string& folder) override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void force_folder(const std::string& folder) override;
  std::uint64_t free_bytes(const std::string& folder) override;
  std::uint64_t fingerprint(const std::string& name) override;
  bool lies_inside(const std::string& name) override;
  std::optional<std::string> displaced_folder() override { return disk_.displaced_folder(); }
  [[nodiscard]] bool overwrites_lack_room() const override { return disk_.overwrites_lack_room(); }
  void restore_room_for_overwrites() override { disk_.restore_room_for_overwrites(); }
  [[nodiscard]] std::string path(const std::string& name) const override {
    return disk_.path(name);
  }
  [[nodiscard]] std::chrono::system_clock::time_point now() const override { return disk_.now(); }
  std::uint64_t random() override { return disk_.random(); }

 private:
  class Call;
  class WatchedFile;
  struct Begun {
    Time time;
    std::string_view folder;
  };

  [[nodiscard]] std::unique_ptr<File> watch(std::unique_ptr<File> file, const std::string& name);

  Disk& disk_;
  Mutex mutex_;
  std::list<Begun> calls_ STRAKE_GUARDED_BY(mutex_);
  std::map<std::string, std::uint64_t> free_bytes_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
