#include "store/shared_disks.hpp"

#include <algorithm>
#include <utility>

namespace strake::test {

SharedDisks::SharedDisks(SimDisk& disk, const Layout& layout) : disk_(disk), layout_(layout) {
  disk_.before = [this](const SimDisk::Operation& operation) {
    using enum SimDisk::Operation::Kind;
    const bool resizes =
        operation.kind == resize || operation.kind == remove || operation.kind == rename;
    if (std::exchange(resized_, resizes)) share_out();
    if (before) before(operation);
    return false;
  };
}

std::size_t SharedDisks::device_of(const std::string& folder) const {
  return layout_.at(std::ranges::find(store_folders, folder) - store_folders.begin());
}

std::uint64_t SharedDisks::used(std::size_t device) const {
  std::uint64_t sum = 0;
  for (const char* folder : store_folders) {
    if (device_of(folder) == device) sum += disk_.used_bytes(folder);
  }
  return sum;
}

void SharedDisks::share_out() {
  for (const char* folder : store_folders) {
    Device& device = devices_.at(device_of(folder));
    const std::uint64_t taken = used(device_of(folder));
    if (device.kept_full) device.capacity = std::min(device.capacity, taken);
    const std::uint64_t free = device.capacity - std::min(device.capacity, taken);
    disk_.set_capacity(disk_.used_bytes(folder) + free, folder);
  }
}

void SharedDisks::leave_free(const std::string& folder, std::uint64_t bytes) {
  devices_.at(device_of(folder)).capacity = used(device_of(folder)) + bytes;
  share_out();
}

void SharedDisks::keep_full(const std::string& folder) {
  devices_.at(device_of(folder)).kept_full = true;
  share_out();
}

void SharedDisks::stop_filling() {
  for (Device& device : devices_) device.kept_full = false;
}

void SharedDisks::free_all() {
  devices_ = {};
  share_out();
}

}  // namespace strake::test
