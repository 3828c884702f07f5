// Edits the parts of a block from the terminal, and shows everyone's changes as they are saved.
// Start two with the same block and try to move a part that the other has claimed.
#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <syncstream>
#include <thread>
#include <utility>

#include "editor.hpp"

namespace yard {
namespace {

constexpr std::string_view help =
    "add NUMBER KG X Y Z DX DY DZ | move NUMBER X Y Z | erase NUMBER | undo | "
    "claim NUMBER REASON | release NUMBER";

// Either thread may speak.
template <class... Words>
void say(const Words&... words) {
  (std::osyncstream(std::cout) << ... << words) << '\n' << std::flush;
}

// The parts as they were last shown.
class Screen {
 public:
  Screen(strake::Database& db, strake::FileId file) : db_(db), file_(file) {}

  // Watches first and reads afterwards, so that no change falls between.
  void follow(const std::stop_token& stop) {
    strake::Watch watch = db_.watch(file_);
    draw(read_all());
    while (!stop.stop_requested()) {
      const strake::News news = watch.next(std::chrono::milliseconds(100));
      if (news) draw(news.reread ? read_all() : read(news.changes));
    }
  }

 private:
  using Parts = std::map<strake::ObjectId, std::optional<Part>>;

  Parts read_all() {
    return db_.view([&](strake::View& view) {
      Parts parts;
      for (const auto& [id, part] : shown_) parts[id] = std::nullopt;
      for (const auto& [id, bytes] : view.scan(file_)) parts[id] = decode<Part>(bytes);
      return parts;
    });
  }

  Parts read(const std::vector<strake::Change>& changes) {
    std::vector<strake::ObjectId> ids(changes.size());
    std::ranges::transform(changes, ids.begin(), &strake::Change::object);
    return db_.view([&](strake::View& view) {
      view.prefetch(ids);
      Parts parts;
      for (const strake::ObjectId id : ids) parts[id] = find<Part>(view, id);
      return parts;
    });
  }

  void draw(const Parts& parts) {
    for (const auto& [id, part] : parts) {
      const std::optional<Part> old = std::exchange(shown_[id], part);
      if (part == old) continue;
      if (part) {
        const auto [x, y, z] = part->corner;
        say(part->name(), ": ", part->weight, " kg at ", x, ' ', y, ' ', z);
      } else {
        say(old->name(), ": gone");
      }
    }
  }

  strake::Database& db_;
  strake::FileId file_;
  Parts shown_;
};

bool parse(std::istream& words, std::array<double, 3>& point) {
  return static_cast<bool>(words >> point[0] >> point[1] >> point[2]);
}

void obey(Editor& editor, const std::string& line) {
  std::istringstream words(line);
  std::string verb;
  std::string number;
  std::string reason;
  words >> verb >> number;
  Part part;
  if (number.size() > part.number.size()) throw std::runtime_error("that number is too long");
  std::ranges::copy(number, part.number.begin());

  if (verb == "add" && words >> part.weight && parse(words, part.corner) &&
      parse(words, part.size)) {
    editor.add(part);
  } else if (verb == "move" && parse(words, part.corner)) {
    editor.move(number, part.corner);
  } else if (verb == "erase") {
    editor.erase(number);
  } else if (verb == "undo") {
    editor.undo();
  } else if (verb == "claim" && std::getline(words >> std::ws, reason)) {
    editor.claim(number, reason);
  } else if (verb == "release") {
    editor.release(number);
  } else {
    throw std::runtime_error(std::string(help));
  }
}

void run(const char* url, const std::string& block) {
  strake::Database db = strake::Database::connect(url, {.label = "assembly editor"});
  Editor editor(db, block);
  const std::jthread display([&](const std::stop_token& stop) {
    try {
      Screen(db, editor.file()).follow(stop);
    } catch (const std::runtime_error& error) {
      say("the display has stopped: ", error.what());
    }
  });
  for (std::string line; std::getline(std::cin, line);) {
    try {
      obey(editor, line);
      say("ok");
    } catch (const strake::Claimed& claimed) {
      say("no: ", claimed.holder(), " is working on that part");
    } catch (const strake::OutcomeUnknown& doubt) {
      say("perhaps: ask `strake outcome ", doubt.id().to_string(), "` once the server is back");
    } catch (const std::runtime_error& error) {
      say("no: ", error.what());
    }
  }
}

}  // namespace
}  // namespace yard

int main(int argc, char** argv) {
  const char* url = secure_getenv("STRAKE_URL");
  if (argc != 2 || url == nullptr) {
    std::cerr << "usage: STRAKE_URL=... assembly-editor BLOCK\nThen: " << yard::help << '\n';
    return 2;
  }
  try {
    yard::run(url, argv[1]);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
