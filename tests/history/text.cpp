#include "history/text.hpp"

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include <fmt/format.h>

#include <strake/errors.hpp>

namespace strake::history {
namespace {

constexpr std::string_view format_line = "strake-history 1";

std::string followed_by(std::string line, const std::vector<Operation>& operations) {
  for (const auto& [kind, key, value] : operations) {
    fmt::format_to(std::back_inserter(line), " {}{}{:x}={:x}", static_cast<char>(kind),
                   static_cast<char>(key.space), key.index, value);
  }
  return line;
}

std::string line_of(const Attempt& attempt) {
  return followed_by(
      fmt::format("attempt {} {} {} {} {}", attempt.machine, attempt.process, attempt.begin.count(),
                  attempt.end.count(), attempt.id ? attempt.id->to_string() : "-"),
      attempt.operations);
}

std::string line_of(const Answer& answer) {
  const auto& [outcome, commit] = answer.verdict;
  return fmt::format("answer {} {} {} {} {}", answer.machine, answer.at.count(),
                     answer.id.to_string(), outcome == Outcome::committed ? "committed" : "aborted",
                     commit ? std::to_string(*commit) : "-");
}

std::string line_of(const Silence& silence) {
  return fmt::format("silence {} {} {} {}", silence.machine, silence.process, silence.from.count(),
                     silence.until.count());
}

std::string line_of(const Obstruction& obstruction) {
  return fmt::format("obstruction {} {} {} {}", obstruction.machine, obstruction.holder,
                     obstruction.from.count(), obstruction.until.count());
}

std::string line_of(const Holding& holding) {
  return fmt::format("holding {} {} {:x} {} {} {}", holding.machine, holding.process,
                     fmt::underlying(holding.object), holding.asked.count(),
                     holding.granted.count(), holding.confirmed.count());
}

std::string line_of(const Refusal& refusal) {
  return fmt::format("refusal {} {} {:x} {} {} {:d}", refusal.machine, refusal.process,
                     fmt::underlying(refusal.object), refusal.from.count(), refusal.until.count(),
                     refusal.certain);
}

std::string line_of(const Tenure& tenure) {
  return fmt::format("tenure {} {} {:x} {} {}", tenure.machine, tenure.process,
                     fmt::underlying(tenure.object), tenure.from.count(), tenure.until.count());
}

std::string line_of(const Save& save) {
  return fmt::format("save {} {} {:x} {:x} {} {:x} {}", save.machine, save.process,
                     fmt::underlying(save.object), save.draft, save.claimed.count(),
                     fmt::underlying(save.further), save.id.to_string());
}

std::string line_of(const Telling& telling) {
  std::string line =
      fmt::format("telling {} {} {}", telling.machine, telling.process, telling.begin.count());
  for (const ObjectId id : telling.watched) line += fmt::format(" {:x}", fmt::underlying(id));
  for (const auto& [commit, id] : telling.changes) {
    line += fmt::format(" {:x}@{}", fmt::underlying(id), commit);
  }
  for (const auto& [commit, author] : telling.authors)
    line += fmt::format(" p{}@{}", author, commit);
  return line;
}

std::string line_of(const RevisionCall& call) {
  std::string line =
      fmt::format("revision {} {} {} {} {} {}", static_cast<char>(call.kind), call.machine,
                  call.process, call.begin.count(), call.end.count(), call.commit);
  for (const std::uint32_t id : call.revisions) line += fmt::format(" {}", id);
  return line;
}

std::string line_of(const Retrospect& view) {
  return followed_by(fmt::format("retrospect {} {}", view.process, view.revision), view.reads);
}

std::string line_of(const Comparison& comparison) {
  std::string line = fmt::format("comparison {} {} {} {}", comparison.process, comparison.from,
                                 comparison.to, static_cast<char>(comparison.space));
  for (const auto& [id, kind] : comparison.listed) {
    line += fmt::format(" {:x}:{}", id, fmt::underlying(kind));
  }
  return line;
}

std::string line_of(const Complaint& complaint) {
  std::string line = "complaint " + complaint.text;
  std::ranges::replace_if(line, [](unsigned char letter) { return letter < ' '; }, '?');
  return line;
}

void require(bool holds, std::string_view expected) {
  if (!holds) throw std::invalid_argument(fmt::format("expected {}", expected));
}

template <class Number>
Number to_number(std::string_view word, int base = 10) {
  Number number{};
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number, base);
  require(error == std::errc{} && end == word.end(), "a number");
  return number;
}

class Words {
 public:
  explicit Words(std::string_view line) : rest_(line) {}
  [[nodiscard]] std::string_view rest() const { return rest_; }

  std::string_view next(char separator = ' ') {
    const std::string_view word = rest_.substr(0, rest_.find(separator));
    rest_.remove_prefix(std::min(word.size() + 1, rest_.size()));
    return word;
  }
  std::uint32_t number() { return to_number<std::uint32_t>(next()); }
  CommitNumber commit() { return to_number<CommitNumber>(next()); }
  Duration time() { return Duration(to_number<Duration::rep>(next())); }

 private:
  std::string_view rest_;
};

Operation parse_operation(Words& words) {
  const std::string_view head = words.next('=');
  require(head.size() > 2 && std::string_view("rwca").find(head[0]) != std::string_view::npos &&
              std::string_view("onfsik").find(head[1]) != std::string_view::npos,
          "an operation");
  return {Operation::Kind{head[0]},
          {Key::Space{head[1]}, to_number<std::uint64_t>(head.substr(2), 16)},
          to_number<Value>(words.next(), 16)};
}

TransactionId parse_id(std::string_view word) {
  try {
    return TransactionId::parse(word);
  } catch (const Misuse&) {
    throw std::invalid_argument("expected a transaction id");
  }
}

Attempt parse_attempt(Words& words) {
  Attempt attempt{words.number(), words.number(), words.time(), words.time()};
  if (const std::string_view id = words.next(); id != "-") attempt.id = parse_id(id);
  attempt.operations.reserve(static_cast<std::size_t>(std::ranges::count(words.rest(), '=')));
  while (!words.rest().empty()) attempt.operations.push_back(parse_operation(words));
  return attempt;
}

Telling parse_telling(Words& words) {
  Telling telling{words.number(), words.number(), words.time()};
  while (!words.rest().empty()) {
    Words word(words.next());
    const std::string_view subject = word.next('@');
    if (subject.starts_with('p')) {
      telling.authors.emplace_back(to_number<CommitNumber>(word.rest()),
                                   to_number<Process>(subject.substr(1)));
      continue;
    }
    const ObjectId id{to_number<std::uint64_t>(subject, 16)};
    if (word.rest().empty()) {
      telling.watched.push_back(id);
    } else {
      telling.changes.emplace_back(to_number<CommitNumber>(word.rest()), id);
    }
  }
  return telling;
}

RevisionCall parse_revision_call(Words& words) {
  const std::string_view kind = words.next();
  require(kind == "c" || kind == "d" || kind == "l", "a call");
  RevisionCall call{RevisionCall::Kind{kind[0]},
                    words.number(),
                    words.number(),
                    words.time(),
                    words.time(),
                    words.commit()};
  while (!words.rest().empty()) call.revisions.push_back(words.number());
  require(kind == "l" || call.revisions.size() == 1, "one revision");
  return call;
}

Retrospect parse_retrospect(Words& words) {
  Retrospect view{words.number(), words.commit()};
  while (!words.rest().empty()) view.reads.push_back(parse_operation(words));
  return view;
}

Comparison parse_comparison(Words& words) {
  Comparison comparison{words.number(), words.commit(), words.commit()};
  const std::string_view space = words.next();
  require(space == "o" || space == "n" || space == "k", "a space");
  comparison.space = Key::Space{space[0]};
  while (!words.rest().empty()) {
    const auto id = to_number<std::uint64_t>(words.next(':'), 16);
    comparison.listed.emplace_back(id, Difference::Kind{to_number<std::uint8_t>(words.next())});
  }
  return comparison;
}

Answer parse_answer(Words& words) {
  Answer answer{words.number(), words.time(), parse_id(words.next())};
  const std::string_view outcome = words.next();
  require(outcome == "committed" || outcome == "aborted", "an outcome");
  answer.verdict.outcome = outcome == "committed" ? Outcome::committed : Outcome::aborted;
  if (const std::string_view commit = words.next(); commit != "-") {
    answer.verdict.commit = to_number<CommitNumber>(commit);
  }
  return answer;
}

}  // namespace

std::string to_line(const Event& event) {
  return std::visit([](const auto& known) { return line_of(known); }, event);
}

Event parse_line(std::string_view line) {
  Words words(line);
  const std::string_view type = words.next();
  if (type == "attempt") return parse_attempt(words);
  if (type == "answer") return parse_answer(words);
  if (type == "telling") return parse_telling(words);
  if (type == "revision") return parse_revision_call(words);
  if (type == "retrospect") return parse_retrospect(words);
  if (type == "comparison") return parse_comparison(words);
  if (type == "silence") return Silence{words.number(), words.number(), words.time(), words.time()};
  if (type == "obstruction")
    return Obstruction{words.number(), words.number(), words.time(), words.time()};
  if (type == "holding") {
    return Holding{
        words.number(), words.number(), ObjectId{to_number<std::uint64_t>(words.next(), 16)},
        words.time(),   words.time(),   words.time()};
  }
  if (type == "refusal") {
    return Refusal{
        words.number(), words.number(), ObjectId{to_number<std::uint64_t>(words.next(), 16)},
        words.time(),   words.time(),   words.number() != 0};
  }
  if (type == "tenure") {
    return Tenure{words.number(), words.number(),
                  ObjectId{to_number<std::uint64_t>(words.next(), 16)}, words.time(), words.time()};
  }
  if (type == "save") {
    return Save{words.number(),
                words.number(),
                ObjectId{to_number<std::uint64_t>(words.next(), 16)},
                to_number<Value>(words.next(), 16),
                words.time(),
                ObjectId{to_number<std::uint64_t>(words.next(), 16)},
                parse_id(words.next())};
  }
  require(type == "complaint", "an event");
  return Complaint{std::string(words.rest())};
}

void read_file(const std::filesystem::path& path, History& history) {
  std::ifstream file(path);
  if (!file) throw std::invalid_argument(fmt::format("{}: cannot be opened", path.string()));
  std::string line;
  for (std::size_t number = 1; std::getline(file, line) && !file.eof(); ++number) {
    try {
      require(number > 1 || line == format_line, format_line);
      if (line != format_line) history.push_back(parse_line(line));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}:{}: {}", path.string(), number, error.what()));
    }
  }
}

FileWriter::FileWriter(const std::filesystem::path& path) {
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.open(path);
  file_ << format_line << '\n' << std::flush;
}

void FileWriter::append(const Event& event) {
  const std::string line = to_line(event) + '\n';
  const std::scoped_lock lock(mutex_);
  file_ << line << std::flush;
}

}  // namespace strake::history
