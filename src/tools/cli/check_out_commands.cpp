#include "cli/check_out_commands.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <strake/strake.hpp>

#include "cli/streams.hpp"

namespace strake::cli {
namespace {

template <class Id>
std::string line_of_ids(const char* kind, const std::vector<Id>& ids) {
  if (ids.empty()) return {};
  std::string line = fmt::format("  {}:", kind);
  for (const Id id : ids) line += fmt::format(" {}", fmt::underlying(id));
  return line + '\n';
}

}  // namespace

void list_check_outs(const Target& target) {
  for (const CheckOut& it : Database(open_client(target, "strake check-out")).check_outs()) {
    write_output(fmt::format("{}: {} since {:%FT%TZ}{}{}\n{}{}", it.number, printable(it.account),
                             fmt::gmtime(std::chrono::system_clock::to_time_t(it.since)),
                             it.broken_by ? ", broken by " + printable(*it.broken_by) : "",
                             it.label.empty() ? "" : ": " + printable(it.label),
                             line_of_ids("files", it.files), line_of_ids("objects", it.objects)));
  }
}

void break_check_out(const Target& target, std::uint64_t number, bool forget) {
  Database database(open_client(target, "strake check-out"));
  if (forget) {
    database.forget_check_out(number);
    write_output(fmt::format("Forgot check-out {}. Its owner will not be told\n", number));
  } else {
    database.break_check_out(number);
    write_output(fmt::format("Broke check-out {}. Its owner's next save will be told\n", number));
  }
}

}  // namespace strake::cli
