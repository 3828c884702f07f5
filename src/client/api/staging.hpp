#pragma once
#include "api/attempt.hpp"

namespace strake::api {

[[nodiscard]] inline bool is_record(FileId file, const Object& object) {
  return file == chunk_file && object.serial == record_serial;
}

// Takes the records that a transaction has published off the list, as its last writes. If it locked
// the list sooner, no leaf there could be split for the records that come meanwhile.
void unlist_published(Attempt::Open& open);

// An Upload. Its bytes are committed in batches under a record: a stub that users cannot see.
//
// 1. A record is listed in the tree of uploads from the commit that makes it to the one that
//    erases it, by publishing or discarding. Both read it first, so only one of them happens.
// 2. The uploader claims the record. Anyone may discard a record that they are able to write,
//    unless it is in use on their own connection, whose claims do not stop them.
// 3. A record's id means nothing in another history.
// 4. The batches are the library's own transactions, so no error speaks of them or their ids.
class Staging : public std::enable_shared_from_this<Staging> {
 public:
  explicit Staging(std::shared_ptr<client::Client> client)
      : client_(std::move(client)), number_(client_->uploads().take_number()) {
    client_->require_more_than_views();
  }
  Staging(const Staging&) = delete;
  Staging& operator=(const Staging&) = delete;
  ~Staging();

  void append(Bytes bytes);
  [[nodiscard]] std::uint64_t size() const { return staged_ + tail_.size(); }
  // Makes the bytes those of `id`, where `old` is stored now.
  void publish(Attempt::Open& open, ObjectId id, const std::optional<Object>& old);
  // One that has no record to erase must be told of its commit, and of how that ended. The first
  // settles any other that is in doubt or under way, and throws NotFound if that has committed.
  void check_unspent(const std::optional<TransactionId>& commit = std::nullopt);
  void note_outcome(const std::optional<TransactionId>& commit, Outcome outcome);

 private:
  void flush();
  // Flushes, unless the publisher's locks or a limit are in the way.
  void send_ahead_of(client::Participant& publisher);
  void begin_record(Attempt::Open& open);
  void let_go() noexcept;
  void extend_record(Attempt::Open& open);
  // The staged bytes and the tail.
  [[nodiscard]] Chunks gather(Attempt::Open& open) const;
  void check_intact() const;
  void check_history(const Attempt::Open& open) const;

  std::shared_ptr<client::Client> client_;
  std::uint64_t number_;
  std::optional<ObjectId> record_;
  std::uint64_t history_ = 0;  // The record's.
  std::optional<protocol::Key> claim_;
  std::optional<protocol::Key> carrier_;  // The last transaction to publish it.
  std::uint64_t staged_ = 0;
  std::vector<std::byte> tail_;
  std::mutex mutex_;  // For these two, since its transactions may commit on any threads.
  std::optional<TransactionId> commit_;
  bool spent_ = false;
  bool offered_ = false;
  bool carried_whole_ = false;  // By some transaction, which a later record cannot stop.
  bool broken_ = false;
};

}  // namespace strake::api
