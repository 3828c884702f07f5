#pragma once
#include <array>
#include <optional>
#include <stdexcept>

#include "base/buffer.hpp"
#include "bench/model/random.hpp"
#include "bench/model/shape.hpp"

// The model's objects, as every store under test keeps them.
namespace strake::bench {

// The store returned something that no correct store could have.
class WrongAnswer : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr std::uint32_t smallest_object = 100;
inline constexpr std::uint32_t largest_object = 300;

// A part's slot is its place in its run, from 0.
inline constexpr std::uint32_t assembly_slot = run_parts;
inline constexpr std::uint32_t group_slot = run_parts + 1;  // Any object that is not in a run.

// Begins every object. In a part, random bytes follow.
struct Header {
  std::uint32_t checksum = 0;  // Of all that follows it.
  RunNumber run = 0;
  std::uint32_t slot = 0;
  std::uint32_t version = 0;  // How many edits the run had had when the object was written.
  std::uint32_t weight = 0;   // An assembly's is the sum of its parts'.
};

struct Assembly {
  Header header;
  std::uint32_t author = 0;   // Tells apart two edits that claim one version.
  std::uint32_t ballast = 0;  // Edits move it between runs, so that each block's sums to zero.
  // Another run that the last edit changed, and the version that it gave that run.
  RunNumber partner = 0;
  std::uint32_t partner_version = 0;
  std::array<std::byte, 12> payload{};
  std::array<ObjectId, run_parts> parts{};
};
static_assert(sizeof(Assembly) == 200);

// A run as it was read. A top assembly's parts are empty.
struct Run {
  Bytes assembly;
  std::array<Bytes, run_parts> parts;
};

// A part that is about to be stored.
struct Part {
  std::uint32_t size = 0;  // Zero if it is to stay as it is.
  std::array<std::byte, largest_object> content;

  [[nodiscard]] Bytes bytes() const { return {content.data(), size}; }
  // Gives it a random payload, and seals it.
  void make(const Header& header, std::uint32_t new_size, Random& random);
};

// A run's next state. The store links new parts into the assembly, and then seals it.
struct Revision {
  Assembly assembly;
  std::array<Part, run_parts> parts;
  std::optional<std::uint32_t> replaced;  // The slot whose part is erased and created anew.

  // Becomes the run as it is loaded.
  void make_original(const Shape& shape, RunNumber run);
};

// Sets the checksum.
void seal(std::span<std::byte> object);
[[nodiscard]] bool is_sealed(Bytes object);
template <class T>
[[nodiscard]] Bytes sealed(T& object) {
  seal(std::as_writable_bytes(std::span(&object, 1)));
  return std::as_bytes(std::span(&object, 1));
}

// These throw WrongAnswer unless the size and the checksum are right.
[[nodiscard]] Header open_object(Bytes object);
template <class T>
[[nodiscard]] T open_as(Bytes object) {
  (void)open_object(object);
  if (object.size() != sizeof(T)) throw WrongAnswer("a link leads to the wrong kind of object");
  return load<T>(object.data());
}

// Throws WrongAnswer, naming the run.
[[noreturn]] void wrong_run(RunNumber run, std::string_view fault);

}  // namespace strake::bench
