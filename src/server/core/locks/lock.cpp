#include "core/locks/lock.hpp"

#include "base/steps.hpp"

namespace strake::core {
namespace {

std::optional<Serial> overlap(const Scope& one, const Scope& other) {
  if ((one.intends && other.objects.is_all()) || (other.intends && one.objects.is_all())) return 0;
  return one.objects.overlap(other.objects);
}

bool contains(const Scope& outer, const Scope& inner) {
  return (outer.intends || !inner.intends) && outer.objects.contains(inner.objects);
}

void widen(Scope& scope, const Scope& more) {
  scope.intends |= more.intends;
  scope.objects.add(more.objects);
}

// Each pair that touches makes one run of two.
std::size_t runs_of_union(const ObjectSet& held, const ObjectSet& more) {
  const auto is_apart = [](ObjectSet::Range low, ObjectSet::Range high) {
    return std::uint64_t{low.last} + 1 < high.first;
  };
  std::size_t runs = held.ranges().size() + more.ranges().size();
  for (const ObjectSet::Range range : more.ranges()) {
    runs -= std::ranges::equal_range(held.ranges(), range, is_apart).size();
  }
  return runs;
}

// The objects that it keeps from every other writer, adders included.
ObjectSet exclusive(const Lock& lock) {
  return lock.only_adds ? lock.write.objects.without(*lock.only_adds) : lock.write.objects;
}

std::optional<Serial> overlap_of_writes(const Lock& one, const Lock& other) {
  if (!one.only_adds || !other.only_adds) return overlap(one.write, other.write);
  const auto serial = exclusive(one).overlap(other.write.objects);
  return serial ? serial : exclusive(other).overlap(one.write.objects);
}

}  // namespace

Lock Lock::of(Mode mode) {
  const Scope none;
  const Scope part{.intends = true};
  const Scope whole{.objects = ObjectSet::all()};
  switch (mode) {
    case Mode::is: return {part, none};
    case Mode::ix: return {none, part};
    case Mode::s: return {whole, none};
    case Mode::six: return {whole, part};
    case Mode::x: return {none, whole};
    case Mode::ic: return {none, part, true};
    case Mode::sic: return {whole, part, true};
    case Mode::c: break;
  }
  return {none, whole, true};
}

bool Lock::covers(const Lock& other) const {
  return contains(read, other.read) && contains(write, other.write) &&
         (!only_adds || !only_adds->overlap(exclusive(other)));
}

std::size_t Lock::runs_with(const Lock& other) const {
  return std::max(runs_of_union(read.objects, other.read.objects),
                  runs_of_union(write.objects, other.write.objects));
}

void Lock::add(const Lock& other) {
  steps_taken += (runs() + other.runs()) / runs_per_step;
  if (only_adds || other.only_adds) {
    ObjectSet written = write.objects;
    written.add(other.write.objects);
    only_adds =
        std::make_shared<ObjectSet>(written.without(exclusive(*this)).without(exclusive(other)));
  }
  widen(read, other.read);
  widen(write, other.write);
  certified |= other.certified;
  bars_readers |= other.bars_readers;
}

Wish Wish::to_commit(const PageRedo& redo) {
  static const ObjectSet all = ObjectSet::all();
  return {.page = redo.page,
          .write = redo.clears ? &all : &redo.objects,
          .adds = redo.adds ? &redo : nullptr};
}

Lock Wish::lock() const {
  Lock lock;
  if (read != nullptr) lock.read.objects = *read;
  if (write != nullptr) lock.write.objects = *write;
  if (adds != nullptr) lock.only_adds = std::make_shared<ObjectSet>(added_to_by(*adds));
  return lock;
}

std::optional<Serial> conflict(const Lock& one, const Lock& other) {
  ++steps_taken;
  std::optional<Serial> contested = overlap_of_writes(one, other);
  if (!contested && one.certified) contested = overlap(one.write, other.read);
  if (!contested && (other.certified || other.bars_readers))
    contested = overlap(other.write, one.read);
  return contested;
}

}  // namespace strake::core
