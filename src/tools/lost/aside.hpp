#pragma once
#include <vector>

#include "lost/losses.hpp"

// What becomes of the pages that erasing has set aside.
namespace strake::lost {

enum class Fate : std::uint8_t {
  put_back,
  superseded,  // Users have since written, erased or dropped it.
  left_aside,
};

struct Finding {
  Fate fate = Fate::put_back;
  std::string what;
};

// Describes each page that is set aside and has something to put back.
[[nodiscard]] std::vector<std::string> list_aside(client::Client& client);
// Whether put_back() would bring anything back now.
[[nodiscard]] bool can_put_back(client::Client& client);
// Puts back all that can be read again, in a commit for each page and one for all keys. If nothing
// is left aside it then frees the images' places and the chunks that no object lists, and returns
// true. It can be run again at any time.
[[nodiscard]] bool put_back(client::Client& client, const Progress& progress,
                            const std::function<void(const Finding&)>& found);

}  // namespace strake::lost
