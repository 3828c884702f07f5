#include "cli/watch_commands.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <strake/errors.hpp>

#include "cli/status_text.hpp"
#include "cli/streams.hpp"
#include "engine/client.hpp"

namespace strake::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t most_rows = 40;

// Redraws a terminal in place, and otherwise writes one status after another.
template <class Render>
void show(Render render) {
  winsize window{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) != 0 || window.ws_row == 0) {
    write_output(render(most_rows) + '\n');
    return;
  }
  std::string text;
  for (std::size_t rows = most_rows; rows > 0; --rows) {
    text = render(rows);
    if (std::ranges::count(text, '\n') < window.ws_row) break;
  }
  std::string screen = "\x1b[H\x1b[?7l";  // Home, and long lines are cut rather than wrapped.
  std::istringstream lines(text);
  std::string line;
  for (int row = 1; row < window.ws_row && std::getline(lines, line); ++row) {
    screen += "\x1b[K" + line + '\n';
  }
  write_output(screen + "\x1b[J\x1b[?7h");
}

}  // namespace

void status(const Target& target, bool as_json) {
  const std::string json = open_client(target, "strake status")->status_json();
  write_output(as_json ? json + '\n' : status_text(Json::parse(json), most_rows));
}

void top(const Target& target, double interval_seconds, std::optional<unsigned> count) {
  using Seconds = std::chrono::duration<double>;
  const auto client = open_client(target, "strake top");
  Json earlier = Json::parse(client->status_json());
  Time then = client->now();
  for (unsigned shown = 0; shown != count; ++shown) {
    std::this_thread::sleep_for(
        Seconds(shown == 0 ? std::min(interval_seconds, 0.25) : interval_seconds));
    try {
      Json status = Json::parse(client->status_json());
      const Time now = client->now();
      const Seconds passed = now - std::exchange(then, now);
      const bool same_run = status.at("epoch") == earlier.at("epoch");
      show([&](std::size_t rows) {
        return status_text(status, rows, same_run ? &earlier : nullptr, passed.count());
      });
      earlier = std::move(status);
    } catch (const Unavailable& error) {
      if (count) throw;
      show([&](std::size_t /*rows*/) { return printable(error.what()) + '\n'; });
    }
  }
}

void end(const Target& target, std::uint64_t session, std::optional<std::uint64_t> snapshot) {
  open_client(target, "strake end")->end({session, snapshot});
  write_output(snapshot ? fmt::format("Ended snapshot {} of session {}\n", *snapshot, session)
                        : fmt::format("Ended session {}\n", session));
}

}  // namespace strake::cli
