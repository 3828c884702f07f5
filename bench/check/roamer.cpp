#include "bench/check/roamer.hpp"

#include <random>

namespace strake::bench {
namespace {

constexpr std::uint32_t route_place = area_assemblies;

RunNumber ledger_entry(std::uint32_t area, std::uint32_t place) {
  return area * (route_place + 1) + place;
}

Ledger::Mark mark_of(const Node::Head& head) { return Ledger::mark(head.version, head.author); }

}  // namespace

Roamer::Roamer(std::unique_ptr<ObjectStore> store, const Ship& ship, Ledger& ledger)
    : store_(std::move(store)), ship_(ship), ledger_(ledger), authors_{std::random_device{}()} {}

void Roamer::execute(const Plan& plan, std::uint32_t& attempts) {
  const Trip& trip = plan.trip;
  area_ = trip.area;
  subjects_.clear();
  if (trip.follows_route) {
    add_subject(route_place);
  } else {
    for (const std::uint32_t place : trip.assemblies) add_subject(place);
  }

  const auto body = [&](Objects& objects) {
    ++attempts;
    Random random{plan.seed};
    const Found header = read(objects, ship_.headers[area_]);
    if (trip.follows_route) {
      follow_route(objects, header.node);
      if (trip.edits) edit_route(objects, random);
      return;
    }
    browse(objects, header.node, trip.opened);
    if (!trip.edits) return;
    for (std::size_t i = 0; i < runs_per_edit; ++i) edit_assembly(objects, i, random);
    if (trip.changes_header) write(objects, header.id, Draft(header.node).finish(random));
  };
  store_->transact(trip.edits ? Connection::Purpose::update : Connection::Purpose::view,
                   std::cref(body));
  if (trip.edits) ledger_.note_edit_in(area_ % ship_.shape.blocks());
  record();
}

void Roamer::inspect(const Tour& tour, std::uint32_t& attempts) {
  const auto audit = [&](std::uint32_t first, std::uint32_t end) {
    subjects_.clear();
    for (std::uint32_t place = first; place < end; ++place) {
      if (ledger_.floor(ledger_entry(area_, place)) != 0) add_subject(place);
    }
    if (subjects_.empty()) return;
    store_->transact(Connection::Purpose::view, [&](Objects& objects) {
      ++attempts;
      const Node header = read(objects, ship_.headers[area_]).node;
      first == route_place ? follow_route(objects, header)
                           : browse(objects, header, subjects_.size());
    });
    tour.objects_read->add(parts_.size());
  };
  for (area_ = tour.first_block; area_ < ship_.headers.size(); area_ += ship_.shape.blocks()) {
    audit(0, route_place);
    audit(route_place, route_place + 1);
  }
}

void Roamer::add_subject(std::uint32_t place) {
  subjects_.push_back({place, ledger_.floor(ledger_entry(area_, place))});
}

void Roamer::verify(Subject& subject, const Found& found) const {
  subject.found = found;
  subject.mark = mark_of(found.node.head());
  Ledger::verify(ledger_entry(area_, subject.place), subject.mark, subject.floor);
}

void Roamer::record() const {
  for (const Subject& subject : subjects_) {
    if (subject.mark == subject.floor) continue;
    ledger_.record(ledger_entry(area_, subject.place), subject.mark);
  }
}

Roamer::Found Roamer::read(Objects& objects, ObjectId id) {
  const Bytes bytes = objects.read(id);
  const Found found{id, Node(bytes)};
  saw(static_cast<std::uint64_t>(id), bytes, Sighting::read);
  return found;
}

void Roamer::browse(Objects& objects, const Node& header, std::size_t opened) {
  ids_.clear();
  for (const Subject& subject : subjects_) ids_.push_back(header.reference(1 + subject.place));
  objects.prefetch(ids_);
  for (std::size_t i = 0; i < ids_.size(); ++i) verify(subjects_[i], read(objects, ids_[i]));

  ids_.clear();
  for (const Subject& subject : std::span(subjects_).first(opened)) {
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      ids_.push_back(subject.found.node.reference(slot));
    }
  }
  objects.prefetch(ids_);
  parts_.clear();
  for (const Subject& subject : std::span(subjects_).first(opened)) {
    std::uint32_t weight = 0;
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      weight += parts_.emplace_back(read(objects, ids_[parts_.size()])).node.head().weight;
    }
    if (weight != subject.found.node.head().weight) {
      throw WrongAnswer("an assembly's parts do not add up to its weight");
    }
  }
}

void Roamer::follow_route(Objects& objects, const Node& header) {
  parts_.clear();
  for (ObjectId id = header.reference(0); id != ObjectId{}; id = parts_.back().node.reference(0)) {
    parts_.push_back(read(objects, id));
    if (mark_of(parts_.back().node.head()) != mark_of(parts_.front().node.head())) {
      throw WrongAnswer("a route shows part of an edit");
    }
    if (parts_.size() > longest_route) throw WrongAnswer("a route is too long");
  }
  if (parts_.size() < shortest_route) throw WrongAnswer("a route is too short");
  verify(subjects_.front(), parts_.front());
}

void Roamer::write(Objects& objects, ObjectId id, Bytes bytes) {
  objects.write(id, bytes);
  saw(static_cast<std::uint64_t>(id), bytes, Sighting::written);
}

// Moves weight among the parts, and replaces one of them, though never the link.
void Roamer::edit_assembly(Objects& objects, std::size_t index, Random& random) {
  Subject& subject = subjects_[index];
  const auto parts = std::span(parts_).subspan(index * run_parts, run_parts);
  std::array<std::uint32_t, run_parts> gains{};
  for (std::uint32_t& gain : gains) {
    const std::uint32_t moved = random.below(100);
    gain -= moved;
    gains[random.below(run_parts)] += moved;
  }
  const auto revised = [&](std::uint32_t slot) {
    Draft part(parts[slot].node);
    part.head().weight += gains[slot];
    return part;
  };
  const std::uint32_t replaced = random.between(1, run_parts - 1);
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    if (slot != replaced) write(objects, parts[slot].id, revised(slot).finish(random));
  }
  objects.erase(parts[replaced].id);
  Draft replacement = revised(replaced);
  const Bytes bytes = replacement.finish(random);
  const ObjectId created = objects.create_near(subject.found.id, bytes);
  saw(static_cast<std::uint64_t>(created), bytes, Sighting::written);

  Draft assembly(subject.found.node);
  assembly.refer(replaced, created);
  ++assembly.head().version;
  assembly.head().author = static_cast<std::uint16_t>(authors_.word());
  subject.mark = mark_of(assembly.head());
  write(objects, subject.found.id, assembly.finish(random));
}

void Roamer::edit_route(Objects& objects, Random& random) {
  const auto author = static_cast<std::uint16_t>(authors_.word());
  for (const auto& [id, node] : parts_) {
    Draft link(node);
    ++link.head().version;
    link.head().author = author;
    subjects_.front().mark = mark_of(link.head());
    write(objects, id, link.finish(random));
  }
}

}  // namespace strake::bench
