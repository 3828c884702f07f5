#include "cli/invitations.hpp"

#include <unistd.h>

#include <array>
#include <iostream>

#include <fmt/core.h>

#include "cli/streams.hpp"

namespace strake::cli {

void print_invitation(const std::filesystem::path& member_folder) {
  const auto invitation = server::Invitation::issue(Folder(member_folder), server::wall_seconds());
  write_output(invitation.to_string() + '\n');
  fmt::print(stderr,
             "Give this to `strake cluster join` or `replace`, and to nobody else: for the next "
             "hour it fetches the cluster's keys.\n");
}

server::Invitation read_invitation(const std::optional<std::string>& given) {
  if (!given) server::ask_for_invitation("a new member needs an invitation, and not a URL");
  if (*given != "-") return server::Invitation::parse(*given);
  if (isatty(STDIN_FILENO) == 1) fmt::print(stderr, "Invitation: ");
  std::array<char, 4096> line{};
  std::cin.getline(line.data(), line.size());
  return server::Invitation::parse(line.data());
}

}  // namespace strake::cli
