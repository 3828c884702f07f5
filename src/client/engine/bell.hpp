#pragma once

namespace strake::client {

// Signals to the program's event loop that a watch has something to do. Neither call blocks.
class Bell {
 public:
  virtual ~Bell() = default;
  virtual void ring() = 0;
  virtual void silence() = 0;
  [[nodiscard]] virtual int descriptor() const = 0;
};

}  // namespace strake::client
