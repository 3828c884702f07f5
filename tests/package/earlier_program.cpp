// Built against the headers of release 0.4.0, and run on the present library. It makes each call
// whose structs have since grown, with bytes after them that the library must not read or write.
#include <algorithm>
#include <array>
#include <iostream>
#include <memory>

#include <strake/strake.hpp>

namespace {

using namespace std::chrono_literals;

constexpr char guard_byte = 0x5A;

// Leaves the stack full of bytes that are no valid value of any later field.
[[gnu::noinline]] void soil_the_stack() {
  std::array<volatile char, 65536> bytes;
  for (volatile char& byte : bytes) byte = guard_byte;
}

bool tells_of(strake::Watch& watch, strake::ObjectId object) {
  for (;;) {
    alignas(strake::News) std::array<char, sizeof(strake::News) + 64> room{};
    room.fill(guard_byte);
    const auto* news = new (room.data()) strake::News(watch.next(1s));
    const auto guard = std::span(room).subspan(sizeof(strake::News));
    if (std::ranges::count(guard, guard_byte) != std::ssize(guard)) return false;
    const bool any = static_cast<bool>(*news);
    const bool right = news->changes.size() == 1 && news->changes[0].object == object &&
                       news->author(news->changes[0]).label == "earlier";
    std::destroy_at(news);
    if (any) return right;
  }
}

[[gnu::noinline]] bool edits_and_watches(const char* url) {
  auto database = strake::Database::connect(url, {.label = "earlier"});
  strake::FileId file{};
  strake::ObjectId object{};
  database.update([&](strake::Transaction& edit) {
    file = edit.create_file("frames");
    object = edit.create(file, strake::bytes_of("12 mm"));
    edit.bind("frame", object);
  });
  std::array watches{database.watch(object, {.within = 1ms}), database.watch(file, {.within = 1ms}),
                     database.watch(std::span(&object, 1), {}, {.within = 1ms})};
  database.update(
      [&](strake::Transaction& edit) { edit.write(object, strake::bytes_of("14 mm")); });
  return std::ranges::all_of(watches,
                             [&](strake::Watch& watch) { return tells_of(watch, object); });
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) return 2;
  soil_the_stack();
  return edits_and_watches(argv[1]) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
