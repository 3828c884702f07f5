#include "cli/repair_command.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "cli/progress_bar.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

std::string pages_text(std::size_t count) {
  return fmt::format("{} page{}", count, count == 1 ? "" : "s");
}

}  // namespace

void repair_database(const repair::Options& options) {
  const repair::Report report = repair::repair(options, ProgressBar("Repairing").listener());
  std::string text;
  if (report.mended == 0 && report.lost == 0) {
    text = options.quick ? "No page is known to be damaged\n" : "No page is damaged\n";
  }
  if (report.mended > 0) text += fmt::format("Repaired {}\n", pages_text(report.mended));
  if (report.archive_trouble) text += printable(*report.archive_trouble) + '\n';
  for (const std::string& loss : report.losses)
    text += fmt::format("Lost in {}\n", printable(loss));
  if (report.lost > 0 && options.give_up) {
    text += fmt::format("Gave up {}. Take a new backup\n", pages_text(report.lost));
  }
  write_output(text);
  if (report.lost == 0 || options.give_up) return;
  throw Corrupt(fmt::format(
      "{} still damaged; name a --backup, with an --archive if need be, that reaches commit {}, or "
      "--give-up what is lost",
      pages_text(report.lost), report.needed));
}

}  // namespace strake::cli
