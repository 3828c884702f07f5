// When and how a Tree has the server descend for it, in place of fetching its nodes.
#include <strake/limits.hpp>

#include "base/probe.hpp"
#include "tree/seeking.hpp"
#include "tree/tree.hpp"

namespace strake::tree {
namespace {

// A transaction that comes to one leaf for more keys in a row is loading them, or reading them all.
constexpr std::size_t most_returns = 24;

}  // namespace

bool Tree::leads_through_busy_node(Key key) const {
  PageId page = root_;
  for (std::optional<Branch> upper; !work_->is_busy(page); page = upper->child_for(key)) {
    if (upper && upper->level() == 1) return false;
    const auto node = branch(page, &client::Work::peek);
    if (!node || (upper ? node->level() + 1 != upper->level() : !node->root())) return false;
    upper = node;
  }
  return true;
}

bool Tree::is_out_of_reach(Key key, Serial serial) const {
  return work_->with_holdings([&](const client::Holdings& holdings) {
    return first_gap(holdings, root_, key, serial).has_value();
  });
}

bool Tree::is_for_server(Key key, Serial serial) const {
  const client::Routes::Tree& route = work_->route(root_);
  const bool in_debt = route.account.is_in_debt();
  if ((!in_debt && !route.any_busy) || route.returns >= most_returns ||
      !work_->may_descend_remotely(1))
    return false;
  return in_debt ? is_out_of_reach(key, serial) : leads_through_busy_node(key);
}

void Tree::sight(std::span<const Key> keys, Intent intent) const {
  client::Routes& routes = work_->routes();
  const Time now = work_->client().now();
  const client::TreeAccount before = work_->route(root_).account;
  // A first key is often the last too, and its header's lock then saves the commit a round trip.
  const bool apart = intent != Intent::place && before.is_splitting(now) && routes.has_asked();
  std::vector<client::Sighting> sightings = work_->sight(root_, keys, apart);
  client::Routes::Tree& route = work_->route(root_);
  route.account.note_descents(keys.size());
  for (std::size_t i = 0; i < sightings.size(); ++i) {
    client::Sighting& sighting = sightings[i];
    if (sighting.splitting && sighting.holder == 0) route.account.note_splitting(now);
    sighting.busy = route.account.is_splitting(now) || !before.is_in_debt();
    if (sighting.leaf == 0) route.account.note_failed_descent();
    const bool again = std::exchange(route.last_leaf, sighting.leaf) == sighting.leaf;
    route.returns = again ? route.returns + 1 : 0;
    if (again && !sighting.busy && keys.size() == 1) route.account.note_hits(1);
    routes.note(root_, Bucket::serial_for(root_, keys[i]), keys[i], sighting);
  }
}

std::optional<PageId> Tree::sight_leaf(Key key) const {
  if (work_->is_view() || key.size() > max_key || !work_->may_descend_remotely(1)) return {};
  sight({&key, 1}, Intent::place);
  return sighted_leaf(key);
}

std::optional<PageId> Tree::sighted_leaf(Key key) const {
  const auto sighting = work_->routes().recall(root_, key);
  return sighting && sighting->leaf != 0 ? std::optional(sighting->leaf) : std::nullopt;
}

std::optional<Tree::Spot> Tree::spot_as_sighted(const client::Sighting& sighting, Serial serial,
                                                Key key, Intent intent) const {
  if (sighting.holder != 0) {
    const Spot spot = look_in(sighting.holder, serial, key);
    return spot.value ? std::optional(spot) : std::nullopt;
  }
  if (!sighting.locked_absent || intent == Intent::place) return std::nullopt;
  probe<"key locked apart from its leaf">();
  Spot spot = look_in(sighting.leaf, serial, key);  // The transaction may have put it there itself.
  spot.pinned = false;
  spot.has_header = false;
  return spot;
}

std::vector<Key> Tree::sight_some(std::span<const Key> keys, Intent intent) const {
  const bool in_debt = work_->route(root_).account.is_in_debt();
  std::vector<Key> wanted;
  std::vector<Key> rest;
  for (const Key key : keys) {
    if (work_->routes().recall(root_, key)) {
      if (intent == Intent::place) wanted.push_back(key);  // Its leaf may have been split since.
    } else {
      const bool remote = in_debt && is_out_of_reach(key, Bucket::serial_for(root_, key));
      (remote ? wanted : rest).push_back(key);
    }
  }
  if (wanted.empty()) return rest;
  // Two batches would take two round trips.
  wanted.insert(wanted.end(), rest.begin(), rest.end());
  sight(wanted, intent);
  return {};
}

std::optional<protocol::Excerpt> Tree::excerpt(Key key, Order order) const {
  const Seeking seeking(*work_, root_, {&key, 1}, Aim::scan);
  if (key.size() > max_key || !is_for_server(key, header_serial)) return std::nullopt;
  work_->route(root_).account.note_descents(1);
  auto found = work_->excerpt(root_, key, order == Order::descending);
  if (!found) work_->route(root_).account.note_failed_descent();
  return found;
}

}  // namespace strake::tree
