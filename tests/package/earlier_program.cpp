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

bool tells_of_an_edit(strake::Database& database, strake::Watch watch, strake::ObjectId object) {
  const auto edit = [&] {
    database.update([&](strake::Transaction& tx) { tx.write(object, strake::bytes_of("14 mm")); });
  };
  for (edit();;) {
    alignas(strake::News) std::array<char, sizeof(strake::News) + 64> room{};
    room.fill(guard_byte);
    auto* placed = new (room.data()) strake::News(watch.next(1s));
    const strake::News news = std::move(*placed);
    std::destroy_at(placed);
    const auto guard = std::span(room).subspan(sizeof(strake::News));
    if (std::ranges::count(guard, guard_byte) != std::ssize(guard)) return false;
    if (news.reread) edit();  // A broken connection hid the last.
    if (news.changes.empty()) continue;
    return news.changes[0].object == object && news.author(news.changes[0]).label == "earlier";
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
  const strake::WatchOptions soon{.within = 1ms};
  return tells_of_an_edit(database, database.watch(object, soon), object) &&
         tells_of_an_edit(database, database.watch(file, soon), object) &&
         tells_of_an_edit(database, database.watch(std::span(&object, 1), {}, soon), object);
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
