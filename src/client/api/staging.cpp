#include "api/staging.hpp"

#include <strake/text.hpp>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "base/steps.hpp"
#include "tree/cursor.hpp"

namespace strake::api {
namespace {

using ClientPointer = std::shared_ptr<client::Client>;

// Large enough to use the network and the log well, and small enough for commits to pass.
constexpr std::size_t batch = 32 * Chunks::chunk_size;
constexpr const char* label = "upload";
// What erasing a record's key writes, even from a bucket that it shares.
constexpr std::size_t bytes_to_unlist = 40;
// A sweep ends after trying so many records that it could not discard.
constexpr std::size_t vain_tries = 8;

std::string key_for(ObjectId record) { return key_of(static_cast<std::uint64_t>(record)); }

void unlist(Attempt::Open& open, ObjectId record) {
  open.editor.erase({open.work, roots::uploads}, key_for(record));
}

[[noreturn]] void gone() {
  throw NotFound("this upload has been published or discarded: start another", {});
}

// Says whether it did. It does not wait for a server that has already kept the caller waiting.
bool discard(const ClientPointer& client, ObjectId record, std::uint64_t history) noexcept {
  if (!client->in_touch()) return false;
  const client::WaitRecord::Hidden hidden;
  try {
    const auto body = [&](const auto& attempt) {
      Attempt::Open& open = attempt->open();
      const auto stub =
          open.work.id().history == history ? open.work.find_for_update(record) : std::nullopt;
      if (!stub) gone();  // Even an update that writes nothing would wait for the disk.
      Chunks(open.work, stub->bytes).erase();
      open.work.erase(record);
      unlist(open, record);
    };
    run_update(client, body, {.label = label});
    return true;
  } catch (const std::exception&) {
    return false;  // It is gone, or still in use, or is left for the next sweep.
  }
}

void sweep(const ClientPointer& client) {
  std::uint64_t history = 0;
  std::vector<ObjectId> records;
  run_view(client, [&](const auto& attempt) {
    records.clear();
    history = attempt->open().work.participant().history();
    tree::Cursor cursor({attempt->open().work, roots::uploads}, {}, std::nullopt);
    while (const tree::Item* item = cursor.next()) {
      if (item->key.size() != sizeof(ObjectId)) tree::damaged("an upload's key is not an id");
      records.push_back(load<ObjectId>(bytes_of(item->key).data()));
    }
  });
  steps_taken += records.size();
  if (records.size() > vain_tries) {  // So that those in use cannot hide an orphan for good.
    std::ranges::rotate(
        records, records.begin() + static_cast<std::ptrdiff_t>(client->random() % records.size()));
  }
  for (std::size_t in_vain = 0; const ObjectId record : records) {
    if (client->uploads().contains(record) || discard(client, record, history)) continue;
    if (++in_vain == vain_tries) return;
  }
}

[[noreturn]] void not_sent() {
  throw Unavailable("the server did not take part of an upload in time; nothing was saved");
}

}  // namespace

void unlist_published(Attempt::Open& open) {
  open.work.use_what_is_set_aside();
  for (const ObjectId record : open.published) unlist(open, record);
}

Staging::~Staging() {
  let_go();
  if (record_) discard(client_, *record_, history_);
}

void Staging::let_go() noexcept {
  if (const auto claim = std::exchange(claim_, std::nullopt)) client_->release(*claim);
  if (record_) client_->uploads().remove(*record_);
}

void Staging::append(Bytes bytes) {
  check_intact();
  if (offered_) throw Misuse("this upload has been given to a transaction: start another");
  check_object_size(size() + bytes.size());
  broken_ = true;  // The caller cannot tell how much a failure has left out.
  while (!bytes.empty()) {
    if (tail_.size() == batch) flush();
    const Bytes piece = bytes.first(std::min(bytes.size(), batch - tail_.size()));
    tail_.insert(tail_.end(), piece.begin(), piece.end());
    bytes = bytes.subspan(piece.size());
  }
  broken_ = false;
}

// It can be repeated after a failure, even one that left the batch in doubt.
void Staging::flush() {
  try {
    if (!record_ && client_->uploads().take_turn_to_sweep()) sweep(client_);
    run_update(client_, [this](const auto& attempt) { extend_record(attempt->open()); },
               {.label = label});
  } catch (const OutcomeUnknown&) {
    not_sent();
  } catch (const Conflict&) {
    not_sent();
  } catch (const Claimed&) {
    not_sent();
  } catch (const SnapshotExpired&) {
    not_sent();
  } catch (const Misuse&) {
    client_->check_process();
    throw LimitExceeded(
        "an update that has locked every index, or the database, cannot send an upload; read in a "
        "view, or finish the upload first");
  }
  staged_ += tail_.size();
  tail_.clear();
}

void Staging::send_ahead_of(client::Participant& publisher) {
  try {
    publisher.enclose_during([this] { flush(); });
  } catch (const LimitExceeded&) {
    return;  // The tail is still here, and counts as a write.
  }
}

void Staging::begin_record(Attempt::Open& open) {
  const Owner uploader(Owner::Kind::upload, open.work.limited_tag().value_or(0));
  const ObjectId record = object_id(open.work.fresh_page(uploader), record_serial);
  client_->uploads().add(record);
  let_go();
  record_ = record;
  history_ = open.work.id().history;
}

void Staging::extend_record(Attempt::Open& open) {
  // A fresh page is good only within its session, which a first batch may outlast.
  if (staged_ == 0) begin_record(open);
  check_history(open);
  const ObjectId record = record_.value();
  try {
    if (!claim_ || !client_->was_granted(*claim_)) claim_ = client_->claim({&record, 1}, label);
  } catch (const Denied&) {
    open.work.verify();  // The claim may have been made again in a session that lacks the page.
    throw;
  }
  open.work.put(record, Kind::internal, gather(open).save().bytes());
  if (staged_ == 0) assign_key(open, roots::uploads, key_for(record), 0);
}

Chunks Staging::gather(Attempt::Open& open) const {
  Chunks chunks(open.work);
  if (staged_ != 0) {
    check_history(open);
    const auto stub = open.work.find(record_.value());
    open.work.check_writable();  // One that is overruled reads an earlier state.
    if (!stub) {
      client_->uploads().note_lost(number_);
      gone();
    }
    chunks = Chunks(open.work, stub->bytes);
    if (chunks.size() != staged_ && chunks.size() != size()) {
      throw HistoryDiscarded("the database has lost part of this upload: start another");
    }
  }
  chunks.add_under(record_.value());
  chunks.write(staged_, tail_);
  return chunks;
}

void Staging::publish(Attempt::Open& open, ObjectId id, const std::optional<Object>& old) {
  check_intact();
  if (open.client != client_) throw Misuse("an upload belongs to the Database that made it");
  check_unspent();
  if (open.carried.contains(this)) gone();
  offered_ = true;
  open.uploads.push_back(shared_from_this());
  // Sending the tail first takes a commit, so the transaction carries as many as it may. Past
  // that, a small one counts as a write: its record would take a commit, a page and a lock.
  // One that has carried it before, and rolled back, still holds the record that a batch would
  // need.
  client::Participant& publisher = open.work.participant();
  if (!open.work.exempt(tail_.size()) && tail_.size() > Objects::largest_plain &&
      carrier_ != publisher.footprint().key) {
    send_ahead_of(publisher);
  }
  carrier_ = publisher.footprint().key;
  if (staged_ == 0) {
    open.objects.put(id, old, tail_);
    carried_whole_ = true;
  } else {
    Chunks chunks = gather(open);
    open.work.check_chunks(chunks.pages());
    open.objects.put(id, old, std::move(chunks));
    open.work.erase(record_.value());
    open.work.name_owner({page_of(record_.value()), {Owner::Kind::published, id}});
    open.work.set_aside(bytes_to_unlist);
    open.published.push_back(record_.value());
  }
  if (!carried_whole_) return;
  open.small_uploads.push_back(shared_from_this());
  open.carried.insert(this);
}

void Staging::check_unspent(const std::optional<TransactionId>& commit) {
  std::unique_lock lock(mutex_);
  while (commit_ && commit_ != commit) {
    const TransactionId other = *commit_;
    lock.unlock();
    note_outcome(other, client_->outcome(other).outcome);
    lock.lock();
  }
  if (spent_) gone();
  commit_ = commit;
}

void Staging::note_outcome(const std::optional<TransactionId>& commit, Outcome outcome) {
  const std::scoped_lock lock(mutex_);
  spent_ = spent_ || outcome == Outcome::committed;
  if (commit_ == commit) commit_.reset();
}

void Staging::check_intact() const {
  if (broken_) throw Misuse("part of this upload failed to arrive: start another");
}

void Staging::check_history(const Attempt::Open& open) const {
  if (open.work.id().history != history_) {
    throw HistoryDiscarded("this upload began before the database was restored: start another");
  }
}

}  // namespace strake::api
