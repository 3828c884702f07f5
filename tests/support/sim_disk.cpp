#include "support/sim_disk.hpp"

#include <algorithm>
#include <cstring>

#include "base/buffer.hpp"
#include "base/check.hpp"

namespace strake {
namespace {

using Kind = SimDisk::Operation::Kind;
constexpr std::uint64_t everything = ~std::uint64_t{0};
constexpr std::size_t sector_size = 512;

[[noreturn]] void report_failure(const std::string& name) {
  throw DiskError("simulated failure of sim/" + name);
}

void check_aligned(std::uint64_t offset, Bytes bytes) {
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  check((offset | bytes.size() | address) % block_size == 0, "I/O is aligned to blocks");
}

}  // namespace

class SimDisk::SimFile final : public File {
 public:
  SimFile(SimDisk& disk, std::string name, std::shared_ptr<Node> node)
      : disk_(disk), name_(std::move(name)), node_(std::move(node)), crashes_(disk.crashes_) {}

  std::uint64_t size() override {
    const auto lock = begin(Kind::examine);
    return node_->bytes.size();
  }

  bool reserve(std::uint64_t size) override {
    const auto lock = begin(Kind::resize);
    if (size > node_->bytes.size() + disk_.unused(name_)) return false;
    if (size > node_->bytes.size()) node_->bytes.resize(size);
    return true;
  }

  void truncate(std::uint64_t size) override {
    const auto lock = begin(Kind::resize);
    node_->unforced.erase(node_->unforced.lower_bound(size), node_->unforced.end());
    node_->bytes.resize(size);
  }

  void read(std::span<const Read> reads) override {
    if (reads.empty()) return;
    const auto lock = begin(Kind::read, reads);
    for (const auto& [offset, into] : reads) {
      check_aligned(offset, into);
      const auto bad = node_->unreadable.lower_bound(offset);
      if (bad != node_->unreadable.end() && *bad < offset + into.size()) report_failure(name_);
      const Bytes rest = Bytes(node_->bytes).subspan(std::min(offset, node_->bytes.size()));
      std::memset(into.data(), 0, into.size());
      copy_bytes(rest.first(std::min(rest.size(), into.size())), into.data());
    }
  }

  void write(std::uint64_t offset, Bytes bytes) override {
    const bool fail = disk_.fails(Kind::write, name_);
    const auto lock = lock_unless_crashed();
    check_aligned(offset, bytes);
    check(offset + bytes.size() <= node_->bytes.size(), "writes go to reserved space");
    for (std::uint64_t at = offset; at < offset + bytes.size(); at += block_size) {
      const std::byte* block = node_->bytes.data() + at;
      node_->unreadable.erase(at);
      node_->unforced.try_emplace(at, block, block + block_size);
    }
    copy_bytes(bytes, node_->bytes.data() + offset);
    if (!fail) return;
    disk_.settle(*node_, offset, offset + bytes.size(), false);
    report_failure(name_);
  }

  void write_forced(std::uint64_t offset, Bytes bytes) override {
    write(offset, bytes);
    force(offset, offset + bytes.size());
  }

  void force() override { force(0, everything); }

 private:
  std::unique_lock<std::mutex> lock_unless_crashed() {
    std::unique_lock lock(disk_.mutex_);
    if (crashes_ != disk_.crashes_) report_failure(name_);
    return lock;
  }

  std::unique_lock<std::mutex> begin(Kind kind, std::span<const Read> reads = {}) {
    if (disk_.fails(kind, name_, reads)) report_failure(name_);
    return lock_unless_crashed();
  }

  void force(std::uint64_t from, std::uint64_t to) {
    const bool fail = disk_.fails(Kind::force, name_);
    const auto lock = lock_unless_crashed();
    disk_.settle(*node_, from, to, !fail);
    if (fail) report_failure(name_);
    node_->forced_size = std::min(std::max(node_->forced_size, to), node_->bytes.size());
  }

  SimDisk& disk_;
  std::string name_;
  std::shared_ptr<Node> node_;
  std::uint64_t crashes_;
};

void SimDisk::settle(Node& node, std::uint64_t from, std::uint64_t to, bool forced) {
  enum Fate : std::uint8_t { kept, lost, torn, garbled, fates };
  // Often all blocks fare alike, since that is what leaves whole groups and frames.
  const std::uint64_t common = forced ? std::uint64_t{kept} : random_() % fates;
  auto block = node.unforced.lower_bound(from);
  for (; block != node.unforced.end() && block->first < to; block = node.unforced.erase(block)) {
    const std::uint64_t fate = common <= lost ? common : random_() % fates;
    for (std::size_t at = 0; fate != kept && at < block_size; at += sector_size) {
      std::byte* sector = node.bytes.data() + block->first + at;
      if (fate == garbled) {
        std::memset(sector, static_cast<int>(random_() % 256), sector_size);
      } else if (fate == lost || random_() % 2 == 0) {
        std::memcpy(sector, block->second.data() + at, sector_size);
      }
    }
  }
}

void SimDisk::NameChange::apply(Names& names) const {
  const auto found = names.find(from);
  if (found != names.end() && found->second == node) names.erase(found);
  if (!to.empty()) names[to] = node;
}

void SimDisk::crash() {
  const std::lock_guard lock(mutex_);
  ++crashes_;
  for (const NameChange& change : std::exchange(unforced_names_, {})) {
    if (random_() % 2 == 0) change.apply(forced_names_);
  }
  names_ = forced_names_;
  for (const auto& [name, node] : names_) {
    settle(*node, 0, everything, false);
    if (random_() % 2 == 0) node->bytes.resize(node->forced_size);
    node->forced_size = node->bytes.size();
  }
}

std::unique_ptr<SimDisk> SimDisk::clone() const {
  const std::lock_guard lock(mutex_);
  auto copy = std::make_unique<SimDisk>(0);
  copy->random_ = random_;
  copy->names_ = names_;
  copy->forced_names_ = forced_names_;
  copy->unforced_names_ = unforced_names_;
  copy->capacities_ = capacities_;
  copy->now_ = now_;
  copy->steady_now_ = steady_now_;
  copy->fingerprints_ = fingerprints_;
  copy->folder_fingerprints_ = folder_fingerprints_;
  copy->linked_ = linked_;

  std::map<const Node*, std::shared_ptr<Node>> copies;
  const auto unshare = [&](std::shared_ptr<Node>& node) {
    auto& made = copies[node.get()];
    if (!made) made = std::make_shared<Node>(*node);
    node = made;
  };
  for (auto& [name, node] : copy->names_) unshare(node);
  for (auto& [name, node] : copy->forced_names_) unshare(node);
  for (NameChange& change : copy->unforced_names_) unshare(change.node);
  return copy;
}

std::unique_ptr<SimDisk> SimDisk::copy(const std::set<std::string>& linked) const {
  auto made = clone();
  made->linked_ = linked;
  made->folder_fingerprints_[""] = ++made->fingerprints_;
  for (const auto& [name, node] : made->names_) {
    const std::string folder = name.substr(0, name.find('/'));
    if (linked.contains(folder)) continue;
    node->fingerprint = made->folder_fingerprints_[folder] = ++made->fingerprints_;
  }
  return made;
}

void SimDisk::roll_back(const std::string& folder, const SimDisk& earlier) {
  const auto snapshot = earlier.clone();
  snapshot->crash();
  crash();
  const std::lock_guard lock(mutex_);
  const auto is_inside = [&](const auto& entry) { return entry.first.starts_with(folder + '/'); };
  std::erase_if(names_, is_inside);
  std::erase_if(snapshot->names_, std::not_fn(is_inside));
  names_.merge(snapshot->names_);
  forced_names_ = names_;
}

void SimDisk::make_unreadable(const std::string& name, std::uint64_t offset) {
  const std::lock_guard lock(mutex_);
  names_.at(name)->unreadable.insert(offset / block_size * block_size);
}

void SimDisk::set_capacity(std::uint64_t bytes, const std::string& folder) {
  const std::lock_guard lock(mutex_);
  capacities_[folder] = bytes;
}

std::uint64_t SimDisk::used_bytes(const std::string& folder) const {
  const std::lock_guard lock(mutex_);
  return used(folder);
}

std::uint64_t SimDisk::used(const std::string& folder) const {
  std::uint64_t sum = 0;
  for (const auto& [name, node] : names_) sum += name.starts_with(folder) ? node->bytes.size() : 0;
  return sum;
}

std::uint64_t SimDisk::unused(const std::string& name) const {
  std::uint64_t least = std::uint64_t{1} << 50;
  for (const auto& [folder, capacity] : capacities_) {
    if (!name.starts_with(folder)) continue;
    least = std::min(least, capacity - std::min(capacity, used(folder)));
  }
  return least;
}

void SimDisk::set_now(std::chrono::system_clock::time_point now) {
  const std::lock_guard lock(mutex_);
  steady_now_ += now - std::exchange(now_, now);
}

void SimDisk::step_clock(Duration step) {
  const std::lock_guard lock(mutex_);
  now_ += step;
}

Time SimDisk::steady_now() const {
  if (clock) return clock();
  const std::lock_guard lock(mutex_);
  return steady_now_;
}

std::vector<std::byte>& SimDisk::contents(const std::string& name) {
  return names_.at(name)->bytes;
}

bool SimDisk::fails(Kind kind, const std::string& name, std::span<const File::Read> reads) const {
  return before && before({kind, name, reads});
}

std::unique_lock<std::mutex> SimDisk::begin(Kind kind, const std::string& name) {
  if (fails(kind, name)) report_failure(name);
  return std::unique_lock(mutex_);
}

void SimDisk::change_name(NameChange change) {
  change.apply(names_);
  unforced_names_.push_back(std::move(change));
}

std::vector<std::string> SimDisk::list(const std::string& folder) {
  const auto lock = begin(Kind::examine, folder);
  std::vector<std::string> found;
  for (const auto& [name, node] : names_) {
    if (name.starts_with(folder + "/")) found.push_back(name);
  }
  return found;
}

std::unique_ptr<File> SimDisk::open(const std::string& name) {
  const auto lock = begin(Kind::examine, name);
  if (!names_.contains(name)) return nullptr;
  return std::make_unique<SimFile>(*this, name, names_[name]);
}

std::unique_ptr<File> SimDisk::create(const std::string& name) {
  const auto lock = begin(Kind::create, name);
  change_name({"", name, std::make_shared<Node>()});
  names_[name]->fingerprint = ++fingerprints_;
  return std::make_unique<SimFile>(*this, name, names_[name]);
}

bool SimDisk::rename(const std::string& from, const std::string& to) {
  const auto lock = begin(Kind::rename, from);
  if (!names_.contains(from)) report_failure(from);
  const auto beside = [&](const auto& file) {
    return file.first.starts_with(to.substr(0, to.find('/')));
  };
  if (std::cmp_greater_equal(std::ranges::count_if(names_, beside), most_names_)) return false;
  change_name({from, to, names_[from]});
  return true;
}

void SimDisk::remove(const std::string& name) {
  const auto lock = begin(Kind::remove, name);
  if (!names_.contains(name)) report_failure(name);
  change_name({name, "", names_[name]});
}

void SimDisk::force_folder(const std::string& folder) {
  const auto lock = begin(Kind::force_folder, folder);
  std::erase_if(unforced_names_, [&](const NameChange& change) {
    const bool here = (change.from + change.to).starts_with(folder + "/");
    if (here) change.apply(forced_names_);
    return here;
  });
}

std::uint64_t SimDisk::free_bytes(const std::string& folder) {
  const auto lock = begin(Kind::examine, folder);
  return unused(folder);
}

std::uint64_t SimDisk::fingerprint(const std::string& name) {
  const auto lock = begin(Kind::examine, name);
  return names_.contains(name) ? names_[name]->fingerprint : folder_fingerprints_[name];
}

std::chrono::system_clock::time_point SimDisk::now() const {
  const std::lock_guard lock(mutex_);
  return now_;
}

std::uint64_t SimDisk::random() {
  const std::lock_guard lock(mutex_);
  return random_();
}

}  // namespace strake
