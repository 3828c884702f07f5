#pragma once
#include "history/workload/recording.hpp"

namespace strake::history {

// What a workload consists of. Few objects and names mean many conflicts.
struct Shape {
  std::uint32_t files = 3;
  std::uint32_t fixtures = 60;  // Objects that are rewritten but never erased.
  std::uint32_t names = 40;     // Each other object lives as long as one of these is bound to it.
  std::uint32_t small_object = 600;  // The most bytes in most objects.
  std::uint32_t large_object = 600'000;
  std::uint32_t most_steps = 8;  // In a transaction.
  std::uint32_t long_keys =
      0;  // In the index. They come and go in runs, around a few contested ones.
  Duration longest_thought = std::chrono::milliseconds(700);

  // How often, in percent, ...
  std::uint32_t updates = 45;   // ... a transaction is an update,
  std::uint32_t claims = 3;     // ... a worker takes a claim,
  std::uint32_t undos = 0;      // ... or makes an edit and undoes it, if all share a Grapevine,
  std::uint32_t shelf = 0;      // ... or uses check-outs, if each process has an account,
  std::uint32_t revisions = 0;  // ... or revisions, if all are administrators,
  std::uint32_t watches = 2;    // ... or watches for a while,
  std::uint32_t shares = 3;     // ... or shares a snapshot (it joins one twice as often),
  std::uint32_t uploads = 1;    // ... or uploads an object,
  std::uint32_t questions = 5;  // ... or asks about another's transaction;
  std::uint32_t thoughts = 3;   // ... a step is a pause,
  std::uint32_t totals = 0;     // ... or uses a total,
  std::uint32_t scans = 4;      // ... or a scan,
  std::uint32_t indexed = 12;   // ... or uses the index,
  std::uint32_t named = 30;     // ... or goes through a name;
  std::uint32_t large = 2;      // ... and an object is large.
  bool crates = false;  // With a shelf: processes drop the files that others are checking out.
};

// What populate() made. The database holds it too.
struct Layout {
  struct Fixture {
    ObjectId id{};
    FileId file{};
  };
  std::vector<FileId> files;
  std::vector<Fixture> fixtures;
  std::vector<Fixture> totals;  // Mostly added to. They lie among the fixtures.
  std::vector<Fixture> shelf;   // To be checked out. They are in a file of their own.
  Fixture fickle;               // A total that may also be erased or cut short.
};

// The random steps that transactions are made of.
class Steps {
 public:
  Steps(const Surroundings& world, Grapevine& grapevine, const Shape& shape, Dice& dice)
      : world_(world), grapevine_(grapevine), shape_(shape), dice_(dice) {}

  void populate(Recording& txn);
  void load_layout(Recording& txn);
  [[nodiscard]] bool has_layout() const { return !layout_.files.empty(); }
  void read_everything(Recording& txn);

  void any(Recording& txn);
  void rewrite(Recording& txn, const Layout::Fixture& fixture);
  [[nodiscard]] const Layout::Fixture& any_fixture();
  [[nodiscard]] const Layout::Fixture& first_fixture() const { return layout_.fixtures.front(); }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  void think();
  // Of a file that comes and goes, and whose objects nothing else refers to.
  [[nodiscard]] std::uint64_t any_spare_name();
  [[nodiscard]] std::vector<std::byte> fresh_bytes(FileId file);
  [[nodiscard]] std::vector<std::byte> fresh_bytes(FileId file, std::size_t size);
  // The process whose transaction wrote `object`, unless the object is too small to say.
  [[nodiscard]] static std::optional<Process> writer_of(Bytes object);

 private:
  void read_fixtures(Recording& txn);
  void use_total(Recording& txn);
  void read_named(Recording& txn);
  void change_named(Recording& txn);
  void add_named(Recording& txn, std::uint64_t name, bool taken);
  [[nodiscard]] ObjectId new_object(Recording& txn);
  void use_spare_file(Recording& txn);
  void read_index(Recording& txn);
  void change_index(Recording& txn);
  void use_long_keys(Recording& txn, bool writing);
  [[nodiscard]] std::uint64_t keys() const {
    return shape_.long_keys > 0 ? first_long_key + shape_.long_keys
                                : std::uint64_t{4} * shape_.names;
  }
  [[nodiscard]] std::vector<std::uint64_t> some_below(std::uint64_t bound);
  [[nodiscard]] Order any_order() {
    return dice_.percent(50) ? Order::ascending : Order::descending;
  }
  void scan_from_the_middle(Recording& txn);
  void scan(Recording& txn);
  [[nodiscard]] std::vector<std::byte> changed(Bytes old, FileId file);

  const Surroundings& world_;
  Grapevine& grapevine_;
  const Shape& shape_;
  Dice& dice_;
  Layout layout_;
  std::optional<IndexId> filled_;  // The index of its last run of long keys.
};

}  // namespace strake::history
