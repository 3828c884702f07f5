#include "sim/describe.hpp"

#include <boost/core/demangle.hpp>

#include "base/codec.hpp"
#include "protocol/replies.hpp"

namespace strake::sim {
namespace {

using namespace protocol;

// Shows any message field by field, as the codec walks it, so new fields need no code here.
struct Show {
  std::string operator()(const std::string& text) const { return '"' + text + '"'; }
  std::string operator()(const TransactionId& id) const { return id.to_string(); }
  std::string operator()(const Status& /*status*/) const { return ""; }  // It has real CPU time.
  std::string operator()(const Page& page) const {
    return fmt::format("{}obj", Remnant::known_part(page).count());
  }
  std::string operator()(const Buffer& bytes) const { return fmt::format("{}B", bytes.size()); }

  std::string operator()(Standing standing) const {
    if (standing == Standing::untracked) return "untracked";
    return standing == Standing::retained ? "retained" : "unretained";
  }

  std::string operator()(const ObjectSet& objects) const {
    if (objects.is_all()) return "<all>";
    return '<' +
           join(objects.ranges(),
                [](ObjectSet::Range range) {
                  return range.first == range.last
                             ? fmt::format("{:x}", range.first)
                             : fmt::format("{:x}-{:x}", range.first, range.last);
                }) +
           '>';
  }

  std::string operator()(const Redo& redo) const {
    return '[' +
           join(redo.pages(),
                [&](const PageRedo& page) { return (*this)(page.page) + (*this)(page.objects); }) +
           ']';
  }

  template <class T>
  std::string operator()(const std::optional<T>& value) const {
    return value ? (*this)(*value) : "-";
  }

  template <class... T>
  std::string operator()(const std::variant<T...>& value) const {
    return std::visit(
        [&]<class Held>(const Held& held) -> std::string {
          if constexpr (std::is_same_v<Held, std::monostate>) return "";
          const std::string name = boost::core::demangle(typeid(Held).name());
          return name.substr(name.rfind(':') + 1) + (*this)(held);
        },
        value);
  }

  // Pages and serials are hexadecimal, so that they can be found in a history's object ids.
  template <class T>
  std::string operator()(const T& value) const {
    if constexpr (std::is_enum_v<T> || std::is_same_v<T, std::uint32_t>) {
      return fmt::format("x{:x}", static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_arithmetic_v<T>) {
      return fmt::format("{}", value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      return fmt::format("{}ms", value / 1ms);
    } else if constexpr (List<T>) {
      return '[' + join(value, *this) + ']';
    } else if constexpr (Scalar<T> || SelfChecking<T>) {
      return "_";
    } else {
      std::vector<std::string> fields;
      boost::pfr::for_each_field(value,
                                 [&](const auto& field) { fields.push_back((*this)(field)); });
      return fmt::format("({})", fmt::join(fields, " "));
    }
  }

  static std::string join(const auto& elements, auto show) {
    std::vector<std::string> shown;
    shown.reserve(elements.size());
    for (const auto& element : elements) shown.push_back(show(element));
    return fmt::format("{}", fmt::join(shown, " "));
  }
};

std::string unless_empty(std::string_view label, const auto& list) {
  return list.empty() ? "" : fmt::format(" {}{}", label, Show{}(list));
}

std::string describe(const ClientMessage& message) {
  const Disclosure& news = message.disclosure;
  return fmt::format("seen={} horizon={}{}", message.seen, message.horizon,
                     message.renew ? " renew" : "") +
         unless_empty("anchored", news.anchored) + unless_empty("begun", news.begun) +
         unless_empty("progress", news.progress) + unless_empty("ended", news.ended) +
         unless_empty("evicted", news.evicted) +
         (news.retains_nothing ? " retains-nothing " : " ") + Show{}(message.request);
}

std::string describe(const ServerMessage& message) {
  const Notices& news = message.notices;
  return fmt::format("seen={} visible={}{}{}", message.seen, message.visible,
                     message.renewed ? " renewed" : "", news.answer ? " ANSWER" : "") +
         unless_empty("anchors", news.anchors) + unless_empty("recalled", news.recalled) +
         unless_empty("changes", news.changes) + unless_empty("losses", news.losses) +
         unless_empty("answers", message.answers);
}

}  // namespace

std::string describe(const Packet& packet, Direction direction, std::size_t number) try {
  if (packet.kind != Packet::Kind::frame)
    return packet.kind == Packet::Kind::open ? "open" : "close";
  const Bytes bytes = packet.frame.bytes();
  if (direction == to_server) {
    if (number == 0) return "Hello" + Show{}(decode<Hello>(bytes));
    return fmt::format("#{} {}", number, describe(decode<ClientMessage>(bytes)));
  }
  const auto frame = decode<ServerFrame>(bytes);
  const auto* message = std::get_if<ServerMessage>(&frame);
  return message == nullptr ? Show{}(frame) : fmt::format("#{} {}", number, describe(*message));
} catch (const Malformed& error) {
  return fmt::format("a malformed frame: {}", error.what());
}

}  // namespace strake::sim
