#pragma once
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace strake {

// Inserting moves the elements. The order is the same in every run, unless the keys are pointers.
template <class Key, class Value>
using HashMap = boost::unordered_flat_map<Key, Value>;
template <class Key>
using HashSet = boost::unordered_flat_set<Key>;

template <class T, std::size_t inline_count>
using SmallVector = boost::container::small_vector<T, inline_count>;

// Sorted, and inside its owner while it is small.
template <class Key, class Value, std::size_t inline_count>
using SmallMap = boost::container::small_flat_map<Key, Value, inline_count>;

// A busy table that a burst has left sparse would cost a memory miss at each use.
template <class Key, class Value>
void shrink_if_sparse(HashMap<Key, Value>& map) {
  constexpr std::size_t small = 512;
  if (map.bucket_count() > 16 * (map.size() + small / 4)) map.rehash(4 * map.size() + small);
}

// The value at `key`, or null.
template <class Map>
[[nodiscard]] auto* find_in(Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace strake
