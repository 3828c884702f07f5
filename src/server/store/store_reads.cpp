#include "store/page_reader.hpp"
#include "store/store_state.hpp"
#include "store/warmer.hpp"

namespace strake {

using namespace storage;

Snapshot Store::newest() const { return state_->contents.newest(); }

std::optional<Accounts> Store::accounts() const {
  return state_->contents.ledger.accounts().at(std::numeric_limits<CommitNumber>::max());
}

std::optional<Accounts> Store::accounts_at(const Snapshot& state) const {
  return state_->contents.ledger.accounts().at(state.commit());
}

std::optional<Accounts> Store::accounts_of_commit(const Snapshot& state) const {
  return state_->contents.ledger.accounts().made_under(state.commit());
}

RevisionList Store::revisions(std::optional<CommitNumber> at) const {
  RevisionList list = state_->contents.index.revisions().list(at);
  list.limit = state_->options.revision_bytes;
  return list;
}

std::optional<OpenRevision> Store::open_revision(const Revision& wanted) const {
  return state_->contents.index.revisions().open(wanted);
}

CommitNumber Store::version(PageId page, const Snapshot& state) const {
  return state_->contents.index.version(page, state.commit());
}

CommitNumber Store::head(PageId page) const { return state_->contents.index.head(page).newest; }

std::optional<ObjectSet> Store::changed_since(PageId page, CommitNumber since,
                                              const Snapshot& state) const {
  return state_->contents.index.changed_between(page, since, state.commit());
}

void Store::warm(std::span<const PageId> pages) const { state_->contents.index.warm_live(pages); }

ReadGuard Store::guard() const { return ReadGuard(state_->contents.reclaimer); }

Bytes Store::logged_redo(CommitNumber commit, RedoPlace place) const {
  if (commit <= folded_through()) return {};
  const std::byte* part = state_->contents.recent_redo.find(commit);
  return part != nullptr ? Bytes(part + place.offset, place.size) : Bytes();
}

CommitNumber Store::folded_through() const { return state_->contents.backlog.cleaned_commit(); }

std::optional<PageView> PageReader::find(PageId page) {
  const auto newest_built = built_.begin();
  auto view = store_.state_->contents.builder.view(page, state_, bulk_, built_);
  if (built_.begin() != newest_built) built_bytes_ += built_.front().size();
  return view;
}

void PageReader::warm(std::span<const ObjectId> ids) const {
  constexpr std::size_t most = 128;  // More would not stay in the nearest cache.
  ids = ids.first(std::min(ids.size(), most));
  boost::container::static_vector<PageId, most> pages;
  for (const ObjectId id : ids) {
    if (pages.empty() || pages.back() != page_of(id)) pages.push_back(page_of(id));
  }
  const PageIndex& index = store_.state_->contents.index;
  index.warm_live({pages.data(), pages.size()});
  if (pages.size() < 2) return;

  Warmer warmer;
  boost::container::static_vector<std::pair<PageView, Serial>, most> views;
  for (const ObjectId id : ids) {
    const LivePage* live = index.find_live(page_of(id));
    const auto view = live != nullptr ? live->view(state_.commit()) : std::nullopt;
    if (!view) continue;
    views.emplace_back(*view, serial_of(id));
    for (const Bytes place : view->likely_places(serial_of(id))) warmer.add(place);
  }
  warmer.start();
  for (const auto& [view, serial] : views) {
    if (const auto object = view.find(serial)) warmer.add(object->bytes);
  }
}

std::optional<std::size_t> Store::page_size(PageId page) const {
  PageIndex& index = state_->contents.index;
  if (index.damage().has(page) || !index.aside().list(page).images.empty()) return std::nullopt;
  return index.measured_size(page);
}

std::vector<Page> Store::read(std::span<const PageId> pages, const Snapshot& state, bool bulk) {
  return state_->contents.builder.read(pages, state, bulk);
}

std::size_t Store::fitting(std::span<const PageId> pages, const Snapshot& state,
                           std::size_t bytes) {
  return state_->contents.builder.fitting(pages, state, bytes);
}

std::optional<Page> Store::try_read(PageId page, const Snapshot& state, bool bulk) {
  return state_->contents.builder.try_read(page, state, bulk);
}

void Store::check_images(std::span<const PageId> pages) {
  std::vector<PageId> cached;
  std::ranges::copy_if(pages, std::back_inserter(cached),
                       [&](PageId page) { return state_->contents.index.in_memory(page); });
  state_->contents.builder.check_images(cached);
}

AsidePages Store::read_aside(std::optional<PageId> page) {
  return state_->contents.builder.read_aside(page);
}

Verdict Store::outcome(const TransactionId& id) {
  if (id.history != state_->history) return {Outcome::aborted};
  return state_->contents.ledger.verdict(id);
}

sequences::Key Store::id_key(std::uint64_t session) const {
  return state_->contents.ledger.id_key({epochs().back().id, session});
}

bool Store::may_have_issued(const TransactionId& id) const {
  return state_->contents.ledger.may_have_issued(id);
}

}  // namespace strake
