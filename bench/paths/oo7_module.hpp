#pragma once
#include "bench/paths/lab.hpp"

// The database of the OO7 benchmark (Carey, DeWitt and Naughton, SIGMOD 1993): one module, whose
// tree of assemblies uses composite parts, each a graph of atomic parts with a document.
namespace strake::bench::oo7 {

inline constexpr std::uint32_t fan_out = 3;  // Of assemblies, and of atomic parts.
inline constexpr std::uint32_t first_date = 1000;
inline constexpr std::uint32_t dates = 1000;

struct Size {
  const char* name;
  std::uint32_t levels;
  std::uint32_t composites;
  std::uint32_t atomics_per_composite;
  std::size_t document_bytes;
  std::size_t manual_bytes;
};

struct Identity {
  std::uint32_t number = 0;
  std::uint32_t date = 0;
  std::array<char, 16> type{};
};

struct AtomicPart {
  Identity identity;
  std::uint32_t x = 0;
  std::uint32_t y = 0;
  std::uint64_t document_number = 0;
  ObjectId composite{};
  std::array<ObjectId, fan_out> connections{};
};

struct Connection {
  std::array<char, 12> type{};
  std::uint32_t length = 0;
  ObjectId from{};
  ObjectId to{};
};

struct CompositePart {
  Identity identity;
  ObjectId document{};
  ObjectId root{};
};

// The children of a base assembly, at level 1, are composite parts.
struct Assembly {
  Identity identity;
  std::uint32_t level = 0;
  std::uint32_t count = 0;
  std::array<ObjectId, fan_out + 1> children{};  // With room for an insert.
};

template <class T>
[[nodiscard]] T read(View& view, ObjectId id) {
  const Bytes bytes = view.read(id);
  expect(bytes.size(), sizeof(T), "the size of an OO7 object");
  return load<T>(bytes.data());
}

template <class T>
[[nodiscard]] Bytes stored(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

// Sorts as the numbers do.
[[nodiscard]] std::string key(std::uint64_t major, std::uint64_t minor = 0);

class Module {
 public:
  // Builds it.
  Module(Lab& lab, Size module_size);

  [[nodiscard]] std::uint32_t atomics() const {
    return size.composites * size.atomics_per_composite;
  }
  ObjectId create_composite(Transaction& update, std::uint32_t number);
  void erase_composite(Transaction& update, ObjectId id) const;

  // Visits each atomic part once, depth first from the root, and returns how many there are.
  using Visit = std::function<void(ObjectId, const AtomicPart&)>;
  std::size_t search(View& view, ObjectId composite, const Visit& visit) const;

  const Size size;
  const FileId file;
  const IndexId atomics_by_number;
  const IndexId atomics_by_date;
  const IndexId documents;
  ObjectId manual{};
  ObjectId root{};
  std::vector<ObjectId> base_assemblies;

 private:
  [[nodiscard]] Identity identity(std::uint32_t number);
  ObjectId create_assembly(Transaction& update, std::uint32_t level,
                           std::span<const ObjectId> composites);

  Random random_{7};
};

}  // namespace strake::bench::oo7
