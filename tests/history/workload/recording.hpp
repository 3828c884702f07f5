#pragma once
#include <map>

#include <strake/strake.hpp>

#include "history/workload/surroundings.hpp"

namespace strake::history {

// The index's keys from this number on are so long that seven fill a leaf.
inline constexpr std::uint64_t first_long_key = 1000;

// How a history names an object's bytes.
[[nodiscard]] Value value_of(std::optional<Bytes> bytes);
// The bytes of an object whose value is `number`, and not their hash, so that adds can be checked.
[[nodiscard]] std::vector<std::byte> total_of(Value number, std::size_t padding);

// Makes one attempt's calls and notes their results. It checks what needs no other client's
// history: that the attempt reads its own writes, and that bytes stay as they were read.
// Names are given as numbers. Destroy it before the transaction ends.
class Recording {
 public:
  Recording(const Surroundings& world, View& view, Duration begin);
  Recording(const Surroundings& world, Transaction& transaction, Duration begin);
  // Its reads must fit one state together with the sharer's, however old that is.
  Recording(const Surroundings& world, View& view, const SharedView& shared);
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;
  ~Recording();  // Records the attempt.

  [[nodiscard]] bool updating() const { return transaction_ != nullptr; }
  [[nodiscard]] bool has_changed(ObjectId id) const;
  // The caller is about to commit.
  void offer() { attempt_.id = transaction_->id(); }
  void require_check_out(CheckOutNumber number) { transaction_->require_check_out(number); }

  // Runs `steps` and rolls them back.
  void try_out(const std::function<void()>& steps);

  std::optional<Bytes> find(ObjectId id);
  Bytes read_for_update(ObjectId id);
  // Reads an object that exists, in pieces of `piece` bytes.
  void read_in_pieces(ObjectId id, std::size_t piece);
  void prefetch(std::span<const ObjectId> ids) { view_.prefetch(ids); }
  void prefetch(std::span<const ObjectId> ids, Follow follow) { view_.prefetch(ids, follow); }
  void release();
  [[nodiscard]] SharedView share() { return {view_.share(), attempt_.operations}; }
  std::optional<ObjectId> lookup(std::uint64_t name);
  void lookup_many(std::span<const std::uint64_t> names);
  // Lists the names that begin with `prefix`, which tells of each one below `names`.
  void scan_names(const std::string& prefix, std::uint64_t names, Order order);
  std::optional<FileId> file(std::uint64_t name);
  // Calls `between` after each step.
  std::vector<ObjectId> scan(FileId file, const std::function<void()>& between = [] {});

  // Reads only the objects whose ids are above `after`. `known` are some of the file's objects.
  void scan_after(FileId file, ObjectId after, std::span<const ObjectId> known);

  std::optional<FileId> create_file(std::uint64_t name);  // Nothing if the name is taken.
  void drop_file(std::uint64_t name, FileId file);
  // `objects` are those that the file has in the revision.
  void revert(std::uint64_t name, FileId file, const Revision& to,
              const std::map<ObjectId, Value>& objects);
  ObjectId create(FileId file, Bytes bytes, std::optional<ObjectId> neighbour = {});
  ObjectId reserve_and_create(FileId file, Bytes bytes);
  bool revive(const Grave& grave, Bytes bytes);  // False if the object exists.
  void write(ObjectId id, Bytes bytes);
  // `bytes` is what was appended to the upload.
  void write(ObjectId id, const Upload& upload, Bytes bytes);
  // `old` is what the object holds.
  void patch(ObjectId id, Bytes old, std::size_t offset, Bytes bytes);
  // To an object that total_of() made.
  void add(ObjectId total, Value amount);
  void erase(ObjectId id, FileId file);
  bool bind(std::uint64_t name, ObjectId id);  // False if the name is taken.
  void rebind(std::uint64_t name, ObjectId id);
  void unbind(std::uint64_t name);

  // The index has the keys below `keys`.
  std::optional<IndexId> index();
  IndexId create_index();
  void drop_index(std::uint64_t keys);
  std::optional<ObjectId> lookup(IndexId index, std::uint64_t key);
  void lookup_many(IndexId index, std::span<const std::uint64_t> keys);
  void scan(IndexId index, std::uint64_t from, std::uint64_t before, Order order);
  // Binds the keys from `from` on, or none if one is taken.
  void bind_many(IndexId index, std::uint64_t from, std::span<const ObjectId> ids);
  void rebind(IndexId index, std::uint64_t key, ObjectId id);
  void unbind(IndexId index, std::uint64_t key);

 private:
  void saw(Key key, Value value);
  void saw_many(Key::Space space, std::span<const std::uint64_t> asked, const View::Found& found);
  void set(Key key, Value value, Operation::Kind kind = Operation::Kind::write);
  void resize(FileId file, Value change);
  void check_held_bytes();
  void complain(const std::string& text);

  const Surroundings& world_;
  View& view_;
  Transaction* transaction_ = nullptr;
  Attempt attempt_;
  std::map<std::pair<Key::Space, std::uint64_t>, Value> own_;
  std::map<std::pair<Key::Space, std::uint64_t>, Value> added_;  // To what is not in `own_`.
  std::map<FileId, Value> growth_;
  std::vector<std::pair<Bytes, Value>> held_;
};

}  // namespace strake::history
