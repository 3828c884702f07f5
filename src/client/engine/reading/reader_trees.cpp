// How a Reader has the server descend the busy part of a tree.
#include "base/probe.hpp"
#include "engine/reading/reader.hpp"

namespace strake::client {
namespace {

protocol::Fetch descent_for(protocol::Key reader, PageId root, std::span<const tree::Key> keys,
                            bool apart) {
  protocol::Fetch fetch{.key = reader};
  protocol::Descent& descent = fetch.descent.emplace(root, std::string(keys.front()));
  if (keys.size() > 1) descent.more.value.emplace(keys.begin() + 1, keys.end());
  if (apart) descent.locks_keys.value = true;
  fetch.pages.reserve(2 * keys.size());
  for (const tree::Key key : keys) {
    const protocol::PageRequest of_donor{root, ObjectSet(tree::bucket_serial(root, key)), true,
                                         protocol::Keep::no};
    fetch.pages.emplace_back(of_donor).objects.add(tree::header_serial);
    fetch.pages.push_back(of_donor);
  }
  return fetch;
}

// Throws Corrupt.
Sighting read_sighting(tree::Key key, Serial serial, const protocol::PageReply& leaf,
                       const protocol::PageReply& donor) {
  const auto shows = [](const protocol::PageReply& page, Serial object) {
    return page.content.whole() && page.covers.contains(object);
  };
  const auto has_key = [&](const protocol::PageReply& page) {
    const auto bucket = page.content.find(serial);
    return bucket && tree::find_in_bucket(bucket->bytes, key);
  };
  if (!shows(leaf, tree::header_serial) || !shows(leaf, serial) || !shows(donor, serial)) return {};
  const auto stored = leaf.content.find(tree::header_serial);
  if (!stored || stored->kind != Kind::internal) return {};
  const auto header = tree::LeafHeader::parse(stored->bytes);
  if (!header.bounds.covers(key)) return {};
  Sighting sighting{.leaf = leaf.page,
                    .splitting = header.donor != 0 || leaf.size > tree::overdue_leaf};
  if (has_key(leaf)) {
    sighting.holder = leaf.page;
  } else if (header.donor == donor.page && has_key(donor)) {
    sighting.holder = donor.page;
  } else {
    sighting.locked_absent = header.donor == 0 || header.donor == donor.page;
  }
  return sighting;
}

}  // namespace

bool Reader::is_busy(PageId node) {
  const Lock lock = participant_.lock();
  participant_.raise_failure();
  if (!client_.current_->session.known_trees().is_busy(node, client_.now())) return false;
  const PageCache::Copy* copy = client_.cache_.find(node);
  const Part* taken = part_of(node);
  return (copy == nullptr || !copy->tracked() || !copy->known.is_all()) &&
         (taken == nullptr || !taken->known.is_all());
}

std::vector<Sighting> Reader::sight(PageId root, std::span<const tree::Key> keys, bool apart) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const bool locking = footprint_.locking;
  const bool takes_many = client_.current_->session.server_minor_version() >= 2;
  apart = apart && locking && takes_many && footprint_.absences.may_trade();
  const std::size_t most = takes_many ? limits::pages_per_fetch / 2 : 1;

  footprint_.locking_a_leaf = locking && !apart;  // If a wait throws, the transaction has failed.
  Calls calls;
  for (auto rest = keys; !rest.empty() && (calls.empty() || participant_.may_ask_ahead());) {
    const std::span some = rest.first(std::min(rest.size(), most));
    calls.push_back(participant_.ask(descent_for(footprint_.key, root, some, apart)));
    rest = rest.subspan(some.size());
  }
  for (const auto& call : calls) participant_.await(lock, *call);
  footprint_.locking_a_leaf = false;
  if (footprint_.locking != locking) return {};

  std::vector<Sighting> sightings;
  for (const auto& call : calls) {
    for (std::span pages(expect<protocol::Pages>(*call->reply).pages); !pages.empty();
         pages = pages.subspan(2)) {
      sightings.push_back(take_sighting(root, keys[sightings.size()], pages.first<2>(), apart));
    }
  }
  return sightings;
}

Sighting Reader::take_sighting(PageId root, tree::Key key, std::span<protocol::PageReply, 2> pages,
                               bool apart) {
  const Serial serial = tree::bucket_serial(root, key);
  const auto take = [&](const protocol::PageReply& page, bool with_header) {
    const Part part{page.content, page.covers, page.size};
    if (!footprint_.locking) {
      if (!page.covers.empty()) view(page.page, part);
      return;
    }
    protocol::PageRequest locked{page.page, ObjectSet(serial)};
    if (with_header) locked.objects.add(tree::header_serial);
    hold_fetched(locked, part, true);
  };
  take(pages[0], !apart);
  if (pages[1].page != pages[0].page) take(pages[1], false);
  Sighting sighting = read_sighting(key, serial, pages[0], pages[1]);
  sighting.locked_absent &= apart;
  return sighting;
}

std::optional<protocol::Excerpt> Reader::excerpt(PageId from, tree::Key key, bool descending) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const std::uint32_t keys = client_.current_->session.known_trees().take_excerpt_keys();
  const auto call = participant_.ask(protocol::Fetch{
      .key = footprint_.key, .descent = {{from, std::string(key), keys, descending}}});
  return std::move(expect<protocol::Pages>(participant_.await(lock, *call)).excerpt);
}

}  // namespace strake::client
