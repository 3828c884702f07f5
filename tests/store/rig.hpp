#pragma once
#include <deque>
#include <map>
#include <random>

#include "store/store.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {

using Objects = std::map<ObjectId, std::string>;

// A store on a simulated disk, beside a plain model of what it should hold.
class Rig {
 public:
  static constexpr std::uint64_t history = 7;
  // The pages that random transactions use. They lie in several extents.
  static constexpr std::uint32_t page_count = 24;
  static constexpr PageId nth_page(std::uint32_t n) { return 1 + n * 41; }

  struct Transaction {
    std::vector<Redo> parts;
    std::map<ObjectId, std::optional<std::string>> writes;
    Purpose purpose{};
  };

  explicit Rig(std::uint64_t seed, StoreOptions the_options = StoreOptions::tiny());

  [[nodiscard]] std::uint64_t draw(std::uint64_t bound) { return random_() % bound; }
  // Puts, patches and erases that make sense after all that has been appended.
  [[nodiscard]] Transaction random_transaction();
  [[nodiscard]] static Transaction put(ObjectId id, std::string value);
  [[nodiscard]] static Transaction erase(ObjectId id);

  // Appends the transaction if the store admits it now.
  Admission try_append(const Transaction& transaction);
  // Flushes and maintains for as long as the store says `later`.
  Admission append(const Transaction& transaction);
  Admission commit(const Transaction& transaction);
  // Commits random transactions, with a step of maintenance after each.
  void churn(int commits);
  bool flush();
  void flush_all();
  // Maintains until there is nothing to do.
  void settle() const;
  // Maintains for as long as it takes the store to find itself quiet, and settles.
  void idle() const;

  // Drops the store, cuts the power if asked, and opens it again.
  void reopen(bool power_loss = true);
  // The same, and then checks all that it holds.
  void restart(bool power_loss = true);
  // Checks pages and their versions against the model.
  void verify_page(PageId page, const Snapshot& state);
  void verify(const Snapshot& state);
  void verify_outcomes();

  [[nodiscard]] CommitNumber acknowledged() const { return acknowledged_; }
  [[nodiscard]] TransactionId id_of(CommitNumber commit) const { return ids_.at(commit - 1); }

  SimDisk disk;
  StoreOptions options;
  std::unique_ptr<Store> store;
  bool owner_lags = false;  // Forced states are not made current.

 private:
  using PageHistory = std::map<CommitNumber, Objects>;

  [[nodiscard]] const PageHistory::value_type& model_at(PageId page, CommitNumber commit);
  void verify_changes(PageId page, const Snapshot& state);
  void change_page(PageId page, RedoBuilder& redo, Transaction& transaction);
  [[nodiscard]] std::string random_text(std::size_t size);

  std::mt19937_64 random_;
  std::uint64_t epoch_ = 100;
  std::uint64_t sequence_ = 0;
  std::map<PageId, PageHistory> model_;
  std::vector<TransactionId> ids_;  // Of each appended commit.
  std::vector<TransactionId> aborted_;
  CommitNumber acknowledged_ = 0;
};

}  // namespace strake::test
