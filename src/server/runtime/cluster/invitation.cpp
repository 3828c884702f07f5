#include "runtime/cluster/invitation.hpp"

#include <charconv>

#include <fmt/core.h>

#include "net/crypto.hpp"
#include "net/tls.hpp"

namespace strake::server {
namespace {

// An invitation has a URL's form, with this in its scheme and its time in the account's place.
constexpr std::string_view url_scheme = "strake://";
constexpr std::string_view invitation_scheme = "strake-invitation://";

std::optional<net::Url> as_url(std::string text) try {
  const auto scheme = text.find(invitation_scheme);
  if (scheme == std::string::npos) return std::nullopt;
  return net::Url::parse(text.replace(scheme, invitation_scheme.size(), url_scheme));
} catch (const Misuse&) {
  return std::nullopt;
}

}  // namespace

Invitation Invitation::issue(const Folder& folder, WallSeconds now) {
  const MemberFile file = MemberFile::read(folder.directory());
  MemberFile::require_active(folder.directory());
  const auto issued = static_cast<std::uint32_t>(now.time_since_epoch().count());
  return {issued, invitation_proof(file.secret(folder.keys()), issued),
          at_members({}, file.membership).addresses(), net::public_key_of(folder.keys().tls)};
}

Invitation Invitation::parse(std::string_view text) {
  if (text.find(url_scheme) != std::string_view::npos) {
    ask_for_invitation("an account's URL cannot make a member");
  }
  if (const auto url = as_url(std::string(text))) {
    std::uint32_t issued = 0;
    const std::string_view digits = url->account;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), issued);
    if (error == std::errc{} && end == digits.end()) {
      return {issued, url->secret, url->addresses(), url->server_key};
    }
  }
  ask_for_invitation("that is not a whole invitation");
}

std::string Invitation::to_string() const {
  const net::Url url{std::to_string(issued), proof, members.at(0), server_key,
                     std::vector(members.begin() + 1, members.end())};
  return url.to_string().replace(0, url_scheme.size(), invitation_scheme);
}

std::string invitation_proof(std::string_view cluster_secret, std::uint32_t issued) {
  return net::derive_secret(cluster_secret, fmt::format("invitation {}", issued));
}

bool is_in_date(std::uint32_t issued, WallSeconds now) {
  return std::chrono::abs(now.time_since_epoch() - std::chrono::seconds(issued)) <=
         invitation_lasts;
}

WallSeconds wall_seconds() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

void ask_for_invitation(std::string_view fault) {
  throw Misuse(
      fmt::format("{}; run `strake cluster invite DIR` on a member, and give the line that it "
                  "prints in STRAKE_INVITATION, or on standard input with `--invitation -`",
                  fault));
}

}  // namespace strake::server
