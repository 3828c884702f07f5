#pragma once
#include <sys/types.h>

#include <functional>

// This program defines a few of the C library's calls, so that a test can stand in for a file
// system that is not at hand.
namespace strake::test {

// Each is optional. They end with this object.
struct SystemCalls {
  SystemCalls();
  SystemCalls(const SystemCalls&) = delete;
  SystemCalls& operator=(const SystemCalls&) = delete;
  ~SystemCalls();

  std::function<std::size_t(off_t offset, std::size_t size)> bytes_to_read;
  std::function<void(int file)> on_force;
  std::function<void(int file)> on_dropping_cache;
  std::function<void(off_t offset, off_t size)> on_dropping_range;
  bool refuse_direct_io = false;
  bool refuse_allocation = false;
  bool refuse_asynchronous_io = false;
  bool read_only = false;
  std::function<bool()> no_room_for_name;
};

}  // namespace strake::test
