// Prints a URL that reaches the given one in 30 ms at 50 Mbit/s, until its input ends.
#include "bench/run/relay.hpp"

#include <iostream>

int main(int count, char** words) {
  if (count != 2) return 2;
  const strake::bench::Relay relay(words[1], std::chrono::milliseconds(30), 50'000'000 / 8);
  std::cout << relay.url() << std::endl;
  std::cin.get();
}
