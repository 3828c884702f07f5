#pragma once
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "store/disk/disk.hpp"

namespace strake {

// A disk in memory that is as unkind as the Disk contract allows, and the same for the same seed.
class SimDisk final : public Disk {
 public:
  struct Operation {
    enum class Kind : std::uint8_t {
      examine,  // list, open, size or free_bytes
      read,
      write,
      force,  // A forced write is a write and then a force.
      resize,
      create,
      rename,
      remove,
      force_folder,
    };
    Kind kind;
    const std::string& name;
    std::span<const File::Read> reads{};
  };

  explicit SimDisk(std::uint64_t seed) : random_(seed) {}

  // Runs before each operation, with no lock held. It may yield, throw, or return true to have the
  // operation fail with DiskError. A failed write or force loses some of what it covers.
  std::function<bool(const Operation&)> before;

  // For a disk in a simulated machine. Without them time stands still, but for set_now().
  std::function<Time()> clock;
  std::function<void(Duration)> sleeper;

  // Cuts the power. Each unforced block is kept, lost, torn or garbled, and each unforced resize,
  // create, rename and remove is kept or lost, all independently. Files that are open go bad.
  void crash();
  // The same contents, unforced changes included, with no hook.
  [[nodiscard]] std::unique_ptr<SimDisk> clone() const;
  // What `cp -a` makes of it. The folders that are `linked` stay the very same ones.
  [[nodiscard]] std::unique_ptr<SimDisk> copy(const std::set<std::string>& linked = {}) const;
  // Gives a folder all that it had on a clone, as when a volume is put back to a snapshot. It cuts
  // the power first.
  void roll_back(const std::string& folder, const SimDisk& earlier);
  // Of the whole disk, or of one folder, as if that had a disk of its own too.
  void set_capacity(std::uint64_t bytes, const std::string& folder = "");
  [[nodiscard]] std::uint64_t used_bytes(const std::string& folder = "") const;
  // A rename finds no room in a folder that has this many names.
  void set_most_names(std::size_t count) { most_names_ = count; }
  // Lets time pass until the time of day is `now`.
  void set_now(std::chrono::system_clock::time_point now);
  // Changes the time of day, though no time passes.
  void step_clock(Duration step);
  // Reads that touch this block fail, until it is written.
  void make_unreadable(const std::string& name, std::uint64_t offset);
  // For planting damage. The file must exist.
  [[nodiscard]] std::vector<std::byte>& contents(const std::string& name);

  void make_folder(const std::string& /*folder*/) override {}
  std::vector<std::string> list(const std::string& folder) override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void force_folder(const std::string& folder) override;
  std::uint64_t free_bytes(const std::string& folder) override;
  std::uint64_t fingerprint(const std::string& name) override;
  bool lies_inside(const std::string& name) override { return !linked_.contains(name); }
  [[nodiscard]] std::string path(const std::string& name) const override { return "sim/" + name; }
  [[nodiscard]] std::chrono::system_clock::time_point now() const override;
  [[nodiscard]] Time steady_now() const override;
  void sleep(Duration span) override { sleeper ? sleeper(span) : Disk::sleep(span); }
  std::uint64_t random() override;

 private:
  class SimFile;
  struct Node {
    std::vector<std::byte> bytes;
    std::uint64_t fingerprint = 0;
    std::uint64_t forced_size = 0;
    std::set<std::uint64_t> unreadable;  // Offsets of blocks.
    // By offset, what each unforced block held when it was last forced.
    std::map<std::uint64_t, std::vector<std::byte>> unforced;
  };
  using Names = std::map<std::string, std::shared_ptr<Node>>;
  // A create has no `from`, and a remove no `to`.
  struct NameChange {
    std::string from;
    std::string to;
    std::shared_ptr<Node> node;
    void apply(Names& names) const;
  };

  [[nodiscard]] bool fails(Operation::Kind kind, const std::string& name,
                           std::span<const File::Read> reads = {}) const;
  // Throws if the hook says so.
  [[nodiscard]] std::unique_lock<std::mutex> begin(Operation::Kind kind, const std::string& name);
  void change_name(NameChange change);
  [[nodiscard]] std::uint64_t used(const std::string& folder) const;
  // For a file or a folder.
  [[nodiscard]] std::uint64_t unused(const std::string& name) const;
  // Settles the unforced blocks between two offsets, as forced or as after a power loss.
  void settle(Node& node, std::uint64_t from, std::uint64_t to, bool forced);

  mutable std::mutex mutex_;
  std::mt19937_64 random_;
  Names names_;
  Names forced_names_;
  std::vector<NameChange> unforced_names_;
  std::map<std::string, std::uint64_t> capacities_;
  std::size_t most_names_ = ~std::size_t{0};
  std::uint64_t fingerprints_ = 0;  // How many have been given out.
  std::map<std::string, std::uint64_t> folder_fingerprints_;
  std::set<std::string> linked_;
  std::uint64_t crashes_ = 0;
  std::chrono::system_clock::time_point now_;
  Time steady_now_;
};

}  // namespace strake
