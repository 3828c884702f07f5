#include "targets.hpp"

#include <array>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "protocol/replies.hpp"

namespace strake::fuzz {
namespace {

template <class Message>
bool accepts(Bytes input) {
  try {
    Decoder decoder(input);
    const Buffer again = encode(decoder.get<Message>());
    decoder.require_done();
    // What is left without a later release's additions must pass the same check.
    if (decoder.skipped()) {
      check(accepts<Message>(again.bytes()), "what is known of a message is a message");
    } else {
      check(std::ranges::equal(again.bytes(), input), "a message has one encoding");
    }
    return true;
  } catch (const Malformed&) {
    return false;
  }
}

template <class T>
std::optional<T> parsed(Bytes input) {
  try {
    return T::parse(Buffer::copy(input));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace

bool wire(Bytes input) {
  const std::array accepted{accepts<protocol::Hello>(input),
                            accepts<protocol::ClientMessage>(input),
                            accepts<protocol::ServerFrame>(input)};
  return std::ranges::count(accepted, true) != 0;
}

bool page(Bytes input) {
  const auto page = parsed<Page>(input);
  if (!page) return false;
  const Bytes image = page->encoded().bytes();
  for (const Object& object : page->objects()) {
    const std::ptrdiff_t offset = object.bytes.data() - image.data();
    check(offset % 8 == 0 && offset + object.bytes.size() <= image.size(), "objects lie within");
    check(page->find(object.serial).has_value(), "every object can be found");
  }
  check(page->select(ObjectSet::all()).size() == image.size(), "a page has no spare bytes");
  return true;
}

bool redo(Bytes input) {
  const auto redo = parsed<Redo>(input);
  if (!redo) return false;
  Page page;
  for (const PageRedo& change : redo->pages()) {
    const Page next = apply_redo(page, std::array{change.records, change.records});
    check(next.size() <= std::max<std::size_t>(page.size(), 8) + change.growth, "growth is known");
    check(fuzz::page(next.encoded().bytes()), "S2: redo that parses gives a page that parses");
    page = next;
  }
  return true;
}

}  // namespace strake::fuzz
