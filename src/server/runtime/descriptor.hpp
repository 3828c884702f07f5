#pragma once
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace strake::server {

// Owns a file descriptor.
class Descriptor {
 public:
  // Takes the result of the call that made it. Throws std::system_error if that failed.
  Descriptor(int number, const char* failure) : number_(number) {
    if (number < 0) throw std::system_error(errno, std::generic_category(), failure);
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(number_); }

  [[nodiscard]] int get() const { return number_; }

 private:
  const int number_;
};

}  // namespace strake::server
