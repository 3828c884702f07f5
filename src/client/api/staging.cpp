#include "api/staging.hpp"

#include <strake/text.hpp>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "tree/cursor.hpp"

namespace strake::api {
namespace {

using ClientPointer = std::shared_ptr<client::Client>;

constexpr Serial record_serial = 3;
// Large enough to use the network and the log well, and small enough for commits to pass.
constexpr std::size_t batch = 32 * Chunks::chunk_size;
constexpr const char* label = "upload";

std::string key_for(ObjectId record) { return key_of(static_cast<std::uint64_t>(record)); }

tree::Value session_of(const TransactionId& id) { return id.epoch ^ (id.session << 32); }

[[noreturn]] void discarded() {
  throw HistoryDiscarded("the database has been restored since this upload began: start another");
}

void erase_record(Attempt::Open& open, ObjectId record) {
  open.work.erase(record);
  remove_key(open, roots::uploads, key_for(record), "upload");
}

void discard(const ClientPointer& client, ObjectId record, std::uint64_t history) {
  try {
    const auto body = [&](const auto& attempt) {
      Attempt::Open& open = attempt->open();
      if (open.work.id().history != history) throw HistoryDiscarded("the record is not this one");
      if (const auto stub = open.work.find_for_update(record)) {
        Chunks(open.work, stub->bytes).erase();
        erase_record(open, record);
      }
    };
    run_update(client, body, {.label = label});
  } catch (const Error&) {
    return;  // It is still in use, or is left for the next sweep.
  }
}

void sweep(const ClientPointer& client) {
  const TransactionId now = client->new_transaction_id();
  const tree::Value mine = session_of(now);
  std::vector<ObjectId> records;
  run_view(client, [&](const auto& attempt) {
    records.clear();
    tree::Cursor cursor(tree::Tree(attempt->open().work, roots::uploads));
    while (const tree::Item* item = cursor.next()) {
      if (item->key.size() != sizeof(ObjectId)) tree::damaged();
      if (item->value != mine) records.push_back(load<ObjectId>(bytes_of(item->key).data()));
    }
  });
  for (const ObjectId record : records) discard(client, record, now.history);
}

}  // namespace

Staging::~Staging() {
  if (claim_) client_->release(*claim_);
  if (record_) discard(client_, *record_, history_);
}

void Staging::append(Bytes bytes) {
  check_intact();
  if (offered_) throw Misuse("this upload has been given to a transaction: start another");
  check_object_size(size() + bytes.size());
  while (!bytes.empty()) {
    if (tail_.size() == batch) flush();
    const Bytes piece = bytes.first(std::min(bytes.size(), batch - tail_.size()));
    tail_.insert(tail_.end(), piece.begin(), piece.end());
    bytes = bytes.subspan(piece.size());
  }
}

void Staging::flush() {
  broken_ = true;
  if (!record_) sweep(client_);
  run_update(client_, [this](const auto& attempt) { extend_record(attempt->open()); },
             {.label = label});
  staged_ += tail_.size();
  tail_.clear();
  broken_ = false;
}

void Staging::extend_record(Attempt::Open& open) {
  check_history(open);
  // A fresh page is good only within its session, which a first batch may outlast.
  if (staged_ == 0) {
    record_ = object_id(open.work.fresh_page(chunk_file), record_serial);
    history_ = open.work.id().history;
    if (const auto old = std::exchange(claim_, std::nullopt)) client_->release(*old);
  }
  const ObjectId record = record_.value();
  if (claim_ && !client_->holds(*claim_)) client_->release(*std::exchange(claim_, std::nullopt));
  if (!claim_) claim_ = client_->claim({&record, 1}, label, client::Claims::Term::session);
  open.work.put(record, Kind::internal, gather(open).save().bytes());

  const tree::Value session = session_of(open.work.id());
  if (find_key(open, roots::uploads, key_for(record)) != session) {
    assign_key(open, roots::uploads, key_for(record), session);
  }
}

Chunks Staging::gather(Attempt::Open& open) const {
  Chunks chunks(open.work);
  if (staged_ != 0) {
    const auto stub = open.work.find(record_.value());
    if (!stub) throw NotFound("this upload has been published or discarded: start another", {});
    chunks = Chunks(open.work, stub->bytes);
    if (chunks.size() != staged_) discarded();  // The server's disk has been rolled back.
  }
  chunks.write(staged_, tail_);
  return chunks;
}

void Staging::publish(Attempt::Open& open, ObjectId id, const std::optional<Object>& old) {
  check_intact();
  if (open.client != client_) throw Misuse("an upload belongs to the Database that made it");
  check_history(open);
  offered_ = true;
  open.uploads.push_back(shared_from_this());
  if (staged_ == 0) {
    open.objects.put(id, old, tail_);
    return;
  }
  open.objects.put(id, old, gather(open));
  erase_record(open, record_.value());
}

void Staging::check_history(const Attempt::Open& open) const {
  if (staged_ != 0 && open.work.id().history != history_) discarded();
}

void Staging::check_intact() const {
  if (broken_) throw Misuse("part of this upload failed to arrive: start another");
}

}  // namespace strake::api
