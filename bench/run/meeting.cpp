// Each message is a line:
//
//   a guest   {"part": 3, "settings": {...}}        on connecting
//   a guest   ready                                 once its caches are full
//   part 0    roll call                             once all are ready
//   a guest   here                                  since a machine can die without a word
//   part 0    start                                 once all are here
//   part 0    stop REASON                           at any time before that
#include "bench/run/meeting.hpp"

#include <list>
#include <utility>

#include <fmt/format.h>
#include <boost/asio.hpp>
#include <nlohmann/json.hpp>

#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr Duration start_delay = 1s;
constexpr Duration longest_roll_call = 30s;
constexpr Duration time_between_calls = 250ms;
constexpr std::size_t longest_line = 4096;
constexpr std::size_t most_parts_named = 10;

// What all parts must agree on, as the command line names it.
Json common_settings(const Workload& workload, const Placement& placement) {
  const std::size_t scheme = placement.url.find("://");
  return {{"the URL scheme", scheme == std::string::npos ? "" : placement.url.substr(0, scheme)},
          {"the number of parts", placement.parts},
          {"the profile", name_of(workload.profile)},
          {"--clients", workload.engineers},
          {"--load", workload.load},
          {"--warmup", workload.warmup_seconds},
          {"--seconds", workload.seconds},
          {"--seed", workload.seed},
          {"--checks", workload.checks},
          {"--check-rate", workload.check_rate},
          {"--move-hot-set", workload.hot_set_seconds},
          {"--far-ms", workload.far_ms},
          {"--drift", workload.drift},
          {"--burst", workload.burst},
          {"--uniform", workload.uniform},
          {"--view-share", workload.view_share},
          {"--large-save", workload.large_save_seconds},
          {"--watch", workload.watch},
          {"--meet-seconds", placement.meet_seconds}};
}

struct Talk {
  // So little is ever said that this cannot block. A failure shows in hear().
  void say(const std::string& line) {
    boost::system::error_code ignored;
    write(socket, asio::buffer(line + '\n'), ignored);
  }

  // Nothing, once the other side has gone.
  asio::awaitable<std::optional<std::string>> hear() {
    boost::system::error_code error;
    const std::size_t size =
        co_await async_read_until(socket, asio::dynamic_buffer(unread, longest_line), '\n',
                                  redirect_error(use_awaitable, error));
    if (error) co_return std::nullopt;
    std::string line = unread.substr(0, size - 1);
    unread.erase(0, size);
    co_return line;
  }

  tcp::socket socket;
  std::string unread{};
};

// What part 0 and its guests have in common.
class Party : public Meeting {
 public:
  Party(const Workload& workload, const Placement& placement)
      : place(placement.meet),
        address(Address::in("meet://" + place)),
        settings(common_settings(workload, placement)),
        limit(std::chrono::seconds(placement.meet_seconds)) {}

 protected:
  // An exception from the task comes out of run().
  void spawn(asio::awaitable<void> task) {
    co_spawn(context, std::move(task), [](const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
    });
  }

  void run(Duration time) {
    context.poll();
    context.run_for(time);
  }

  const std::string place;
  const Address address;
  const Json settings;
  const Duration limit;
  const Duration roll_call_limit = std::min(limit, longest_roll_call);
  Clock::time_point deadline = Clock::now() + limit;
  asio::io_context context{1};
};

class Host final : public Party {
 public:
  Host(const Workload& workload, const Placement& placement)
      : Party(workload, placement), states_(placement.parts, State::absent) {
    try {
      acceptor_ = {context, *tcp::resolver(context).resolve(address.host, address.port).begin()};
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(
          fmt::format("part 0 cannot listen at {} ({}): give --meet a free port of its machine, "
                      "and start only one part 0",
                      place, error.code().message()));
    }
    states_[0] = State::filling;
    spawn(accept());
  }

  std::optional<Clock::time_point> wait(bool ready, Duration time) override {
    if (ready) states_[0] = State::here;
    try {
      run(time);
      print_progress();
      if (count_from(State::here) == states_.size()) {
        tell_all("start");
        return Clock::now() + start_delay;
      }
      if (!roll_called_ && count_from(State::ready) == states_.size()) {
        roll_called_ = true;
        deadline = Clock::now() + roll_call_limit;
        tell_all("roll call");
      }
      if (Clock::now() > deadline) throw std::runtime_error(who_is_late());
      return std::nullopt;
    } catch (const std::exception& error) {
      tell_all(fmt::format("stop {}", error.what()));
      throw;
    }
  }

 private:
  enum class State : std::uint8_t { absent, filling, ready, here };

  asio::awaitable<void> accept() {
    for (;;) {
      tcp::socket socket = co_await acceptor_.async_accept(use_awaitable);
      spawn(serve(guests_.insert(guests_.end(), Talk{std::move(socket)})));
    }
  }

  asio::awaitable<void> serve(std::list<Talk>::iterator guest) {
    std::optional<std::string> line = co_await guest->hear();
    const std::optional<std::size_t> part = admit(line.value_or(""));
    if (!part) {
      guests_.erase(guest);
      co_return;
    }
    for (;;) {
      line = co_await guest->hear();
      if (!line) throw std::runtime_error(fmt::format("part {} left before the start", *part));
      if (*line == "ready") states_[*part] = State::ready;
      if (*line == "here") states_[*part] = State::here;
    }
  }

  // Nothing for a stranger, who is no reason to call the run off.
  std::optional<std::size_t> admit(const std::string& greeting) {
    Json guest = Json::parse(greeting, nullptr, false);
    if (!guest.is_object() || !guest["part"].is_number_unsigned() || !guest["settings"].is_object())
      return std::nullopt;
    const std::size_t part = guest["part"];
    for (const auto& [name, ours] : settings.items()) {
      if (const Json& theirs = guest["settings"][name]; theirs != ours) {
        throw std::runtime_error(fmt::format("{} is {} for part {} but {} for part 0", name,
                                             theirs.dump(), part, ours.dump()));
      }
    }
    if (part >= states_.size()) return std::nullopt;
    if (std::exchange(states_[part], State::filling) != State::absent) {
      throw std::runtime_error(fmt::format("part {} came twice: give each its own --part", part));
    }
    return part;
  }

  void tell_all(const std::string& line) {
    for (Talk& guest : guests_) guest.say(line);
  }

  [[nodiscard]] std::size_t count_from(State least) const {
    return std::ranges::count_if(states_, [&](State state) { return state >= least; });
  }

  void print_progress() {
    const std::size_t ready = count_from(State::ready);
    if (ready == printed_ || (ready < states_.size() && Clock::now() < printed_at_ + 1s)) return;
    fmt::print(stderr, "{} of {} parts are ready\n", ready, states_.size());
    printed_ = ready;
    printed_at_ = Clock::now();
  }

  [[nodiscard]] std::string who_is_late() const {
    if (roll_called_) {
      return fmt::format("after a roll call of {} s{}", roll_call_limit / 1s,
                         name_those(State::ready, "did not answer"));
    }
    return fmt::format("after --meet-seconds {}{}{}", limit / 1s,
                       name_those(State::absent, "never came"),
                       name_those(State::filling, "did not get ready"));
  }

  [[nodiscard]] std::string name_those(State state, std::string_view fault) const {
    std::vector<std::size_t> parts;
    for (std::size_t part = 0; part < states_.size(); ++part) {
      if (states_[part] == state) parts.push_back(part);
    }
    if (parts.empty()) return "";
    const std::size_t named = std::min(parts.size(), most_parts_named);
    return fmt::format(
        ", part{} {}{} {}", named > 1 ? "s" : "", fmt::join(std::span(parts).first(named), ", "),
        named < parts.size() ? fmt::format(" and {} more", parts.size() - named) : "", fault);
  }

  tcp::acceptor acceptor_{context};
  std::list<Talk> guests_;
  std::vector<State> states_;  // By part.
  bool roll_called_ = false;
  std::size_t printed_ = 0;
  Clock::time_point printed_at_;
};

class Guest final : public Party {
 public:
  Guest(const Workload& workload, const Placement& placement) : Party(workload, placement) {
    spawn(attend(Json{{"part", placement.part}, {"settings", settings}}.dump()));
  }

  std::optional<Clock::time_point> wait(bool ready, Duration time) override {
    if (ready && greeted_ && !std::exchange(said_ready_, true)) host_.say("ready");
    run(time);
    if (origin_ || Clock::now() <= deadline) return origin_;
    if (greeted_) throw std::runtime_error("part 0 went silent before the start");
    throw std::runtime_error(fmt::format("after --meet-seconds {}, part 0 is not at {} ({})",
                                         limit / 1s, place, last_error_.message()));
  }

 private:
  asio::awaitable<void> connect() {
    for (asio::steady_timer pause(context);;) {
      boost::system::error_code error;
      const auto found = tcp::resolver(context).resolve(address.host, address.port, error);
      if (!error) co_await async_connect(host_.socket, found, redirect_error(use_awaitable, error));
      if (!error) co_return;
      last_error_ = error;
      pause.expires_after(time_between_calls);
      co_await pause.async_wait(use_awaitable);
    }
  }

  asio::awaitable<void> attend(std::string greeting) {
    co_await connect();
    host_.say(greeting);
    greeted_ = true;
    // Later than part 0 gives up, since only it knows who is at fault.
    deadline = Clock::now() + limit + 2 * roll_call_limit;
    while (!origin_) {
      const std::optional<std::string> line = co_await host_.hear();
      if (!line) throw std::runtime_error("part 0 left before the start");
      if (line->starts_with("stop ")) throw std::runtime_error(line->substr(5));
      if (*line == "roll call") host_.say("here");
      if (*line == "start") origin_ = Clock::now() + start_delay;
    }
  }

  Talk host_{tcp::socket(context)};
  boost::system::error_code last_error_ = asio::error::timed_out;
  bool greeted_ = false;
  bool said_ready_ = false;
  std::optional<Clock::time_point> origin_;
};

}  // namespace

std::unique_ptr<Meeting> Meeting::join(const Workload& workload, const Placement& placement) {
  if (placement.part == 0) return std::make_unique<Host>(workload, placement);
  return std::make_unique<Guest>(workload, placement);
}

}  // namespace strake::bench
