#pragma once
#include <algorithm>

namespace strake::client {

// Learns whether this connection gains from retaining read locks between transactions. They save a
// transaction its round trip only if all that it reads is retained, and each callback makes a
// writer wait.
class RetentionAccount {
 public:
  // Every transaction earns a little, so that a client in debt tries again in the end.
  void on_transaction(bool spared_an_exchange) {
    balance_ = std::min(balance_ + (spared_an_exchange ? for_an_exchange : 1), most);
    if (spared_an_exchange && !has_settled()) ++spared_;
    caution_ = spared_an_exchange || caution_ == 0 ? 0 : caution_ - 1;
  }
  // Says whether all that is retained should be given up, before the rest is called back too. That
  // is when the account goes into debt, and whenever half of the debt must be written off.
  bool on_callback() {
    const bool was_in_debt = in_debt();
    balance_ -= for_a_callback;
    if (was_in_debt) caution_ = std::min(caution_ + (doubling / 2), 4 * doubling);
    if (balance_ > -most) return in_debt() && !was_in_debt;
    balance_ = -most / 2;
    return true;
  }

  [[nodiscard]] bool in_debt() const { return balance_ < 0; }
  // In debt: how many times a page must be used between changes, to be retained all the same. It
  // doubles with every other callback until an exchange is spared, and slowly halves again.
  [[nodiscard]] unsigned uses_to_retain() const { return 4U << caution_ / doubling; }
  [[nodiscard]] bool thrives() const { return balance_ > most / 2; }
  // Whether the cache has shown that it holds what the program works on.
  [[nodiscard]] bool has_settled() const { return spared_ == spared_to_settle; }

 private:
  static constexpr unsigned doubling = 256;  // Of `caution_`, which each transaction lowers by 1.
  static constexpr int spared_to_settle = 8;
  static constexpr int for_a_callback = 512;
  // Corrections to a catalogue alone can call a client back once for 25 exchanges that it is
  // spared.
  static constexpr int for_an_exchange = for_a_callback / 8;
  static constexpr int most = 8 * for_a_callback;

  int balance_ = most / 2;
  int spared_ = 0;
  unsigned caution_ = 0;
};

}  // namespace strake::client
