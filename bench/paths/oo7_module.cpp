#include "bench/paths/oo7_module.hpp"

#include <fmt/format.h>
#include <boost/unordered/unordered_flat_set.hpp>

namespace strake::bench::oo7 {

std::string key(std::uint64_t major, std::uint64_t minor) {
  return fmt::format("{:08}{:08}", major, minor);
}

Module::Module(Lab& lab, Size module_size)
    : size(module_size),
      file(lab.new_file()),
      atomics_by_number(lab.new_index()),
      atomics_by_date(lab.new_index()),
      documents(lab.new_index()) {
  std::vector<ObjectId> composites(size.composites);
  for (std::uint32_t number = 0; number < size.composites; ++number) {
    composites[number] = lab.database().update(
        [&](Transaction& update) { return create_composite(update, number); });
  }
  lab.database().update([&](Transaction& update) {
    base_assemblies.clear();
    root = create_assembly(update, size.levels, composites);
    manual = update.create(file, bytes_of(std::string(size.manual_bytes, 'I')));
  });
}

Identity Module::identity(std::uint32_t number) {
  return {number, first_date + random_.below(dates), {"type"}};
}

// A ring keeps the graph connected, and the other connections go anywhere in it.
ObjectId Module::create_composite(Transaction& update, std::uint32_t number) {
  CompositePart composite{identity(number)};
  const ObjectId id = update.create(file, stored(composite));
  composite.document = update.create(file, bytes_of(std::string(size.document_bytes, 'd')));
  update.bind(documents, key(number), composite.document);

  std::vector<ObjectId> atomics(size.atomics_per_composite);
  for (ObjectId& atomic : atomics) atomic = update.create(file, stored(AtomicPart{}));
  for (std::uint32_t i = 0; i < atomics.size(); ++i) {
    AtomicPart atomic{identity(number * size.atomics_per_composite + i), random_.word(),
                      random_.word(), number, id};
    for (std::uint32_t c = 0; c < fan_out; ++c) {
      const ObjectId to =
          atomics[c == 0 ? (i + 1) % atomics.size() : random_.below(atomics.size())];
      atomic.connections[c] =
          update.create(file, stored(Connection{{"type"}, random_.word(), atomics[i], to}));
    }
    update.write(atomics[i], stored(atomic));
    update.bind(atomics_by_number, key(atomic.identity.number), atomics[i]);
    update.bind(atomics_by_date, key(atomic.identity.date, atomic.identity.number), atomics[i]);
  }
  composite.root = atomics.front();
  update.write(id, stored(composite));
  return id;
}

void Module::erase_composite(Transaction& update, ObjectId id) const {
  const auto composite = read<CompositePart>(update, id);
  std::vector<ObjectId> doomed{id, composite.document};
  update.unbind(documents, key(composite.identity.number));
  search(update, id, [&](ObjectId atomic, const AtomicPart& part) {
    update.unbind(atomics_by_number, key(part.identity.number));
    update.unbind(atomics_by_date, key(part.identity.date, part.identity.number));
    doomed.push_back(atomic);
    doomed.insert(doomed.end(), part.connections.begin(), part.connections.end());
  });
  for (const ObjectId object : doomed) update.erase(object);
}

ObjectId Module::create_assembly(Transaction& update, std::uint32_t level,
                                 std::span<const ObjectId> composites) {
  Assembly assembly{identity(0), level, fan_out};
  for (ObjectId& child : std::span(assembly.children).first(fan_out)) {
    child = level == 1 ? composites[random_.below(composites.size())]
                       : create_assembly(update, level - 1, composites);
  }
  const ObjectId id = update.create(file, stored(assembly));
  if (level == 1) base_assemblies.push_back(id);
  return id;
}

std::size_t Module::search(View& view, ObjectId composite, const Visit& visit) const {
  boost::unordered_flat_set<ObjectId> visited(size.atomics_per_composite);
  for (std::vector next{read<CompositePart>(view, composite).root}; !next.empty();) {
    const ObjectId id = next.back();
    next.pop_back();
    if (!visited.insert(id).second) continue;
    const auto part = read<AtomicPart>(view, id);
    visit(id, part);
    for (const ObjectId connection : part.connections)
      next.push_back(read<Connection>(view, connection).to);
  }
  return expect(visited.size(), size.atomics_per_composite, "atomic parts in a composite");
}

}  // namespace strake::bench::oo7
