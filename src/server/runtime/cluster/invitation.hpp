#pragma once
#include <chrono>

#include "folder/folder.hpp"
#include "folder/member_file.hpp"

namespace strake::server {

using WallSeconds = std::chrono::sys_seconds;

inline constexpr auto invitation_lasts = std::chrono::hours(1);

// Lets its bearer make a member, and so fetch the cluster's keys, until it lapses. Only a member's
// folder can issue one, and nothing is stored, so any member can judge it while nobody serves.
//
// strake-invitation://ISSUED:PROOF@HOST:PORT,.../SERVER_KEY
struct Invitation {
  std::uint32_t issued = 0;  // In seconds since 1970.
  std::string proof;
  std::vector<net::Address> members;
  std::string server_key;

  // Throws WrongFolder unless the folder is an active member's.
  [[nodiscard]] static Invitation issue(const Folder& folder, WallSeconds now);
  // Throws Misuse, without repeating any of `text`.
  [[nodiscard]] static Invitation parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

[[nodiscard]] std::string invitation_proof(std::string_view cluster_secret, std::uint32_t issued);
// One from the future is no better than an old one, or a fast clock would issue a lasting secret.
[[nodiscard]] bool is_in_date(std::uint32_t issued, WallSeconds now);
[[nodiscard]] WallSeconds wall_seconds();

// Throws Misuse, which says how to get an invitation.
[[noreturn]] void ask_for_invitation(std::string_view fault);

}  // namespace strake::server
