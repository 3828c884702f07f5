#include "store/rig.hpp"

#include <gtest/gtest.h>

namespace strake::test {
namespace {

constexpr CommitNumber latest = ~CommitNumber{0};
constexpr int patience = 100'000;

Bytes as_bytes(const std::string& text) { return std::as_bytes(std::span(text)); }

}  // namespace

Rig::Rig(std::uint64_t seed, StoreOptions the_options)
    : disk(seed), options(the_options), random_(seed) {
  Store::create(disk, history, options);
  restart();
}

const Rig::PageHistory::value_type& Rig::model_at(PageId page, CommitNumber commit) {
  PageHistory& versions = model_[page];
  versions.try_emplace(0);
  return *std::prev(versions.upper_bound(commit));
}

std::string Rig::random_text(std::size_t size) {
  std::string text(size, static_cast<char>('a' + draw(26)));
  for (std::size_t i = 0; i < size; i += 50) text[i] = static_cast<char>(draw(256));
  return text;
}

void Rig::change_page(PageId page, RedoBuilder& redo, Transaction& transaction) {
  const Objects& objects = model_at(page, latest).second;
  const bool clear = draw(30) == 0;
  for (Serial serial = 0; serial < 8; serial += clear ? 1 : 1 + draw(8)) {
    const ObjectId id = object_id(page, serial);
    const auto old = objects.find(id);
    if (clear || draw(5) == 0) {
      redo.erase(id);
      transaction.writes[id] = std::nullopt;
    } else if (old != objects.end() && !old->second.empty() && draw(3) == 0) {
      const std::size_t offset = draw(old->second.size());
      const std::string patch = random_text(1 + draw(old->second.size() - offset));
      redo.patch(id, offset, as_bytes(patch));
      transaction.writes[id] = std::string(old->second).replace(offset, patch.size(), patch);
    } else {
      transaction.writes[id] = random_text(draw(draw(100) == 0 ? 50'000 : 1500));
      redo.put(id, Kind::plain, as_bytes(*transaction.writes[id]));
    }
  }
}

Rig::Transaction Rig::random_transaction() {
  Transaction transaction;
  RedoBuilder redo;
  const std::uint64_t stride = draw(10) == 0 ? 3 : page_count;
  // The first page is hot.
  for (auto n = draw(2) * draw(page_count); n < page_count; n += 1 + draw(stride)) {
    if (redo.size() > 0 && draw(4) == 0) transaction.parts.push_back(redo.finish());
    change_page(nth_page(n), redo, transaction);
  }
  transaction.parts.push_back(redo.finish());
  return transaction;
}

Rig::Transaction Rig::put(ObjectId id, std::string value) {
  RedoBuilder redo;
  redo.put(id, Kind::plain, as_bytes(value));
  return {{redo.finish()}, {{id, std::move(value)}}};
}

Rig::Transaction Rig::erase(ObjectId id) {
  RedoBuilder redo;
  redo.erase(id);
  return {{redo.finish()}, {{id, std::nullopt}}};
}

Admission Rig::try_append(const Transaction& transaction) {
  const Admission admission = store->admit(transaction.parts, transaction.purpose);
  if (admission != Admission::granted) return admission;
  // Sequences commit out of order, and with gaps.
  if (draw(5) == 0) aborted_.push_back({history, epoch_, 1, ++sequence_ ^ 3});
  const TransactionId id{history, epoch_, 1 + draw(8) / 7, ++sequence_ ^ 3};
  const CommitNumber commit = ids_.size() + 1;

  for (const Redo& part : std::span(transaction.parts).first(transaction.parts.size() - 1)) {
    store->append_part(id, part);
    if (draw(3) == 0) flush();
  }
  store->append_commit(id, commit, transaction.parts.back());
  ids_.push_back(id);
  for (const auto& [object, value] : transaction.writes) {
    const Objects& before = model_at(page_of(object), latest).second;
    Objects& objects = model_[page_of(object)].try_emplace(commit, before).first->second;
    objects.erase(object);
    if (value) objects[object] = *value;
  }
  return admission;
}

Admission Rig::append(const Transaction& transaction) {
  for (int tries = 0; tries < patience; ++tries) {
    const Admission admission = try_append(transaction);
    if (admission != Admission::later && admission != Admission::page_awaited) return admission;
    flush();
    store->maintain();
  }
  throw std::logic_error("the store says later for ever");
}

Admission Rig::commit(const Transaction& transaction) {
  const Admission admission = append(transaction);
  flush_all();
  return admission;
}

void Rig::churn(int commits) {
  for (int i = 0; i < commits; ++i) {
    ASSERT_EQ(commit(random_transaction()), Admission::granted);
    store->maintain();
  }
}

bool Rig::flush() {
  const auto forced = store->flush();
  if (!forced) return false;
  acknowledged_ = forced->state.commit();
  if (!owner_lags) forced->state.make_current();
  return true;
}

void Rig::flush_all() {
  while (flush()) {
  }
}

void Rig::settle() const {
  for (int steps = 0; store->maintain(); ++steps) {
    if (steps == patience) throw std::logic_error("maintenance never ends");
  }
}

void Rig::idle() const {
  for (std::uint64_t i = 0; i <= 2 * options.quiet_steps; ++i) settle();
}

void Rig::reopen(bool power_loss) {
  store.reset();
  if (power_loss) disk.crash();
  store = std::make_unique<Store>(disk, options, ++epoch_);
}

void Rig::restart(bool power_loss) {
  reopen(power_loss);
  const CommitNumber recovered = store->newest().commit();
  ASSERT_GE(recovered, acknowledged_) << "an acknowledged commit is lost";
  ASSERT_LE(recovered, ids_.size());
  EXPECT_EQ(store->epochs().back().id, epoch_);
  EXPECT_EQ(store->epochs().back().after, recovered);
  acknowledged_ = recovered;
  for (; ids_.size() > recovered; ids_.pop_back()) aborted_.push_back(ids_.back());
  for (auto& [page, versions] : model_)
    versions.erase(versions.upper_bound(recovered), versions.end());
  verify(store->newest());
  verify_outcomes();
}

void Rig::verify_page(PageId page, const Snapshot& state) {
  const CommitNumber version = store->version(page, state);
  const bool bulk = draw(4) == 0;
  const Page image = store->read(page, state, bulk);
  if (const auto live = store->try_read(page, state, bulk)) {
    EXPECT_TRUE(std::ranges::equal(live->encoded().bytes(), image.encoded().bytes()))
        << "page " << page << " as of " << state.commit();
  }
  Objects found;
  for (const Object& object : image.objects()) {
    found[object_id(page, object.serial)].assign(reinterpret_cast<const char*>(object.bytes.data()),
                                                 object.bytes.size());
  }
  const auto& [commit, objects] = model_at(page, state.commit());
  EXPECT_EQ(version, commit) << "page " << page << " as of " << state.commit();
  EXPECT_TRUE(found == objects) << "page " << page << " as of " << state.commit();
  verify_changes(page, state);
}

// What the store says has changed since each of the last few versions covers all that differs.
void Rig::verify_changes(PageId page, const Snapshot& state) {
  const auto& [commit, objects] = model_at(page, state.commit());
  const PageHistory& versions = model_.at(page);
  auto earlier = versions.find(commit);
  for (int back = 0; back < 3 && earlier != versions.begin(); ++back) {
    const auto& [since, before] = *--earlier;
    const auto changed = store->changed_since(page, since, state);
    if (!changed) return;
    std::vector<Objects::value_type> differing;
    std::ranges::set_symmetric_difference(before, objects, std::back_inserter(differing));
    for (const auto& [id, bytes] : differing) {
      EXPECT_TRUE(changed->contains(serial_of(id))) << "page " << page << " since " << since;
    }
  }
}

void Rig::verify(const Snapshot& state) {
  for (const auto& [page, versions] : model_) verify_page(page, state);
}

void Rig::verify_outcomes() {
  for (CommitNumber commit = 1 + draw(7); commit <= acknowledged_; commit += 1 + draw(7)) {
    const Verdict verdict = store->outcome(id_of(commit));
    EXPECT_EQ(verdict.outcome, Outcome::committed);
    EXPECT_EQ(verdict.commit, commit);
  }
  for (const TransactionId& id : aborted_) EXPECT_EQ(store->outcome(id).outcome, Outcome::aborted);
}

}  // namespace strake::test
