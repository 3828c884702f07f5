#include "core/lock.hpp"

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
  return contains(read, other.read) && contains(write, other.write);
}

void Lock::add(const Lock& other) {
  widen(read, other.read);
  widen(write, other.write);
  certified |= other.certified;
  bars_readers |= other.bars_readers;
}

std::optional<Serial> conflict(const Lock& one, const Lock& other) {
  ++steps_taken;
  std::optional<Serial> contested = overlap(one.write, other.write);
  if (!contested && one.certified) contested = overlap(one.write, other.read);
  if (!contested && (other.certified || other.bars_readers))
    contested = overlap(other.write, one.read);
  return contested;
}

}  // namespace strake::core
