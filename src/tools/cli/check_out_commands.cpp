#include "cli/check_out_commands.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <strake/strake.hpp>

#include "api/check_outs.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

std::string lines_of_subjects(const CheckOut& check_out) {
  std::string lines;
  for (const auto& [id, name] : check_out.files) {
    lines += fmt::format("  file {}: {}\n", fmt::underlying(id),
                         name.empty() ? "(dropped)" : printable(name));
  }
  if (check_out.objects.empty()) return lines;
  lines += "  objects:";
  for (const ObjectId id : check_out.objects) lines += fmt::format(" {}", fmt::underlying(id));
  return lines + '\n';
}

}  // namespace

void list_check_outs(const Target& target, bool ended) {
  const auto client = open_client(target, "strake check-out");
  Database database(client);
  protocol::ListCheckOuts wanted;
  if (ended) wanted.ended.value = true;
  const char* const by = ended ? ", ended by " : ", broken by ";
  for (const CheckOut& it : api::described(database, client->check_outs(wanted))) {
    write_output(fmt::format("{}: {} since {:%FT%TZ}{}{}\n{}", it.number, printable(it.account),
                             fmt::gmtime(std::chrono::system_clock::to_time_t(it.since)),
                             it.broken_by ? by + printable(*it.broken_by) : "",
                             it.label.empty() ? "" : ": " + printable(it.label),
                             lines_of_subjects(it)));
  }
}

void break_check_out(const Target& target, std::uint64_t number, bool forget) {
  Database database(open_client(target, "strake check-out"));
  if (forget) {
    database.forget_check_out(number);
    write_output(fmt::format(
        "Forgot check-out {}. Its owner must check out again to save what it covered\n", number));
  } else {
    database.break_check_out(number);
    write_output(fmt::format("Broke check-out {}. Its owner's next save will be told\n", number));
  }
}

void purge_check_out(const Target& target, std::uint64_t number) {
  api::end_check_out(open_client(target, "strake check-out"), protocol::PurgeCheckOut{number});
  write_output(
      fmt::format("Purged check-out {}. It no longer refuses its owner's saves\n", number));
}

}  // namespace strake::cli
