// OO7's operations, under their published names. Each is one transaction, with no prefetching.
#include <fmt/format.h>

#include "bench/paths/oo7_module.hpp"

namespace strake::bench {
namespace oo7 {
namespace {

constexpr Size tiny{"tiny", 4, 20, 20, 2000, 100'000};
constexpr Size small{"small", 7, 500, 20, 2000, 100'000};
constexpr Size medium{"medium", 7, 500, 200, 20'000, 1'000'000};

// Adds up `visit` over every use of a composite part under an assembly.
std::size_t descend(View& view, ObjectId id, const std::function<std::size_t(ObjectId)>& visit) {
  const auto assembly = read<Assembly>(view, id);
  std::size_t sum = 0;
  for (const ObjectId child : std::span(assembly.children).first(assembly.count)) {
    sum += assembly.level == 1 ? visit(child) : descend(view, child, visit);
  }
  return sum;
}

class Operations {
 public:
  Operations(Lab& lab, Size size) : lab_(lab), module_(lab, size) {}

  void time_traversals() {
    view("T1 traverse", "part", [&](View& view) { return traverse(view, [](auto&&...) {}); });
    view("T6 visit root parts", "part", [&](View& view) {
      return descend(view, module_.root, [&](ObjectId composite) {
        std::ignore = read<AtomicPart>(view, read<CompositePart>(view, composite).root);
        return 1;
      });
    });
    view("T8 search the manual", "byte", [&](View& view) {
      return expect(std::ranges::count(text_of(view.read(module_.manual)), 'I'),
                    module_.size.manual_bytes, "letters in the manual");
    });
    view("T9 the manual's ends", "call", [&](View& view) {
      std::array<std::byte, 2> ends{};
      view.read_range(module_.manual, 0, std::span(ends).first(1));
      view.read_range(module_.manual, module_.size.manual_bytes - 1, std::span(ends).last(1));
      return expect(ends[0] == ends[1] ? 1 : 0, 1, "equal ends");
    });
    time_updates("T2", [](Transaction&, ObjectId, AtomicPart& part) { std::swap(part.x, part.y); });
    time_updates("T3", [&](Transaction& update, ObjectId id, AtomicPart& part) {
      Identity& identity = part.identity;
      update.unbind(module_.atomics_by_date, key(identity.date, identity.number));
      identity.date ^= 1U;
      update.bind(module_.atomics_by_date, key(identity.date, identity.number), id);
    });
  }

  void time_queries() {
    view("Q1 look up 10 parts", "part", [&](View& view) {
      for (int i = 0; i < 10; ++i) {
        const std::uint32_t number = lab_.random().below(module_.atomics());
        const ObjectId id = view.lookup(module_.atomics_by_number, key(number)).value();
        expect(read<AtomicPart>(view, id).identity.number, number, "the part found");
      }
      return 10;
    });
    view("Q2 1% by date", "part",
         [&](View& view) { return newest(view, dates / 100, [](auto&) {}); });
    view("Q3 10% by date", "part",
         [&](View& view) { return newest(view, dates / 10, [](auto&) {}); });
    view("Q7 all parts", "part", [&](View& view) {
      return expect(newest(view, dates, [](auto&) {}), module_.atomics(), "parts by date");
    });
    view("Q5 find stale assemblies", "assembly", [&](View& view) {
      std::size_t stale = 0;
      for (const ObjectId id : module_.base_assemblies) {
        const std::uint32_t date = read<Assembly>(view, id).identity.date;
        stale += descend(view, id, [&](ObjectId part) {
          return read<CompositePart>(view, part).identity.date > date ? 1 : 0;
        });
      }
      expect(stale > 0 ? 1 : 0, 1, "any stale assembly");
      return module_.base_assemblies.size();
    });
    view("Q8 join parts and documents", "part", [&](View& view) {
      return newest(view, dates, [&](const AtomicPart& part) {
        const ObjectId document = view.lookup(module_.documents, key(part.document_number)).value();
        expect(view.size(document), module_.size.document_bytes, "a document's size");
      });
    });
  }

  void time_structural_changes() {
    const auto ensure = [&](bool inserted) {
      return [this, inserted] {
        if (std::exchange(inserted_, !inserted) == inserted) return;
        lab_.database().update([&](Transaction& update) { restructure(update, inserted); });
      };
    };
    lab_.time_update(
        name("insert 5 composite parts"), "composite",
        [&](Transaction& update) { return restructure(update, true); }, ensure(false));
    lab_.time_update(
        name("delete 5 composite parts"), "composite",
        [&](Transaction& update) { return restructure(update, false); }, ensure(true));
  }

 private:
  using Update = std::function<void(Transaction&, ObjectId, AtomicPart&)>;

  [[nodiscard]] std::string name(std::string_view operation) const {
    return fmt::format("OO7 {} {}", module_.size.name, operation);
  }

  void view(const char* operation, const char* unit,
            const std::function<std::size_t(View&)>& body) {
    lab_.time_view(name(operation), unit, body);
  }

  std::size_t traverse(View& view, const Module::Visit& visit) const {
    const std::size_t visits = descend(
        view, module_.root, [&](ObjectId part) { return module_.search(view, part, visit); });
    return expect(visits,
                  module_.base_assemblies.size() * fan_out * module_.size.atomics_per_composite,
                  "parts visited");
  }

  // Changes each composite's root part (a), every part (b), and every part four times (c).
  void time_updates(const char* traversal, const Update& change) {
    for (const char variant : {'a', 'b', 'c'}) {
      const auto body = [&](Transaction& update) {
        return traverse(update, [&](ObjectId id, AtomicPart part) {
          if (variant == 'a' && part.identity.number % module_.size.atomics_per_composite != 0)
            return;
          for (int i = 0; i < (variant == 'c' ? 4 : 1); ++i) {
            change(update, id, part);
            update.write(id, stored(part));
          }
        });
      };
      lab_.time_cold_and_warm(name(fmt::format("{}{} update", traversal, variant)), "part",
                              [&](Database& database) { return database.update(body); });
    }
  }

  std::size_t newest(View& view, std::uint32_t days,
                     const std::function<void(const AtomicPart&)>& visit) const {
    std::size_t count = 0;
    for (const auto& [found, id] :
         view.scan(module_.atomics_by_date, {key(first_date + dates - days)})) {
      const auto part = read<AtomicPart>(view, id);
      expect(found == key(part.identity.date, part.identity.number) ? 1 : 0, 1,
             "keys that fit their part");
      visit(part);
      ++count;
    }
    return count;
  }

  // Gives five base assemblies a new composite part each, or takes those away again.
  std::size_t restructure(Transaction& update, bool insert) {
    constexpr std::uint32_t count = 5;
    for (std::uint32_t i = 0; i < count; ++i) {
      const ObjectId id = module_.base_assemblies[i * module_.base_assemblies.size() / count];
      auto assembly = read<Assembly>(update, id);
      if (insert) {
        assembly.children.at(assembly.count++) =
            module_.create_composite(update, module_.size.composites + i);
      } else {
        module_.erase_composite(update, assembly.children.at(--assembly.count));
      }
      update.write(id, stored(assembly));
    }
    return count;
  }

  Lab& lab_;
  Module module_;
  bool inserted_ = false;  // Once the change that is being timed has been made.
};

}  // namespace
}  // namespace oo7

void time_oo7(Lab& lab) {
  for (const oo7::Size& size :
       lab.quick() ? std::vector{oo7::tiny} : std::vector{oo7::small, oo7::medium}) {
    oo7::Operations operations(lab, size);
    operations.time_traversals();
    operations.time_queries();
    operations.time_structural_changes();
  }
}

}  // namespace strake::bench
