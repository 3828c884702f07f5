#include "core/sessions/proofs.hpp"

#include <array>
#include <bit>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"
#include "net/openssl_use.hpp"
#include "net/tls.hpp"

namespace strake::core {
namespace {

constexpr std::size_t ed25519_signature_bytes = 64;

// Its first words keep it apart from all that TLS signs with the same key.
std::string statement_of(const protocol::SignedLineage& claim) {
  const Lineage& lineage = claim.lineage;
  return fmt::format("strake lineage {:x} replaces [{:x}] and all below {:x}, quorum {}",
                     lineage.generation, fmt::join(lineage.replaced, " "), lineage.replaced_below,
                     claim.from_serving_quorum);
}

const unsigned char* unsigned_data(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::uint64_t signature_of(const protocol::Witness& witness, std::string_view signing_key) {
  const std::array statement{witness.history, witness.commit_epoch, witness.commit};
  const auto code = net::authenticate(
      signing_key, {reinterpret_cast<const char*>(statement.data()), sizeof statement});
  return std::bit_cast<std::array<std::uint64_t, 4>>(code)[0];
}

Position position_of(const protocol::Witness& witness) {
  return {
      .history = witness.history, .commit = witness.commit, .commit_epoch = witness.commit_epoch};
}

protocol::SignedLineage sign_lineage(Lineage lineage, bool from_serving_quorum,
                                     std::string_view tls_key) {
  protocol::SignedLineage claim{std::move(lineage), from_serving_quorum,
                                std::string(ed25519_signature_bytes, '\0')};
  const std::string statement = statement_of(claim);
  const auto key = net::load_key(tls_key);
  const net::OpenSslUse use;
  const net::OpenSslPointer<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::size_t size = claim.signature.size();
  if (!context ||
      EVP_DigestSignInit_ex(context.get(), nullptr, nullptr, net::OpenSslUse::library(), nullptr,
                            key.get(), nullptr) != 1 ||
      EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(claim.signature.data()), &size,
                     unsigned_data(statement), statement.size()) != 1) {
    throw Error("OpenSSL cannot sign with Ed25519: " + net::take_tls_error());
  }
  return claim;
}

// Ed25519 is deterministic, so whoever has the private key checks a signature by making it again.
bool is_authentic(const protocol::SignedLineage& claim, std::string_view tls_key) {
  return net::same_secret(
      claim.signature, sign_lineage(claim.lineage, claim.from_serving_quorum, tls_key).signature);
}

std::optional<Evidence> position_in(const protocol::Hello& hello, const Lineage& own,
                                    std::string_view signing_key) {
  const std::optional<protocol::Witness>& seen = hello.witness;
  if (!seen || seen->signature != signature_of(*seen, signing_key)) return std::nullopt;
  return Evidence{own, position_of(*seen)};
}

std::optional<Evidence> list_in(const protocol::Hello& hello, const Lineage& own) {
  Evidence list{hello.lineage.lineage, {}, hello.lineage.from_serving_quorum};
  if (judge_copy({.lineage = own}, list) != Currency::replaced) return std::nullopt;
  return list;
}

std::string why_replaced(const Lineage& own, const Evidence& witness) {
  const char* const proof = witness.from_serving_quorum
                                ? "a cluster is serving this database as generation"
                                : "a client has seen this database go on as generation";
  return fmt::format(
      "{} {:016x}, which takes the place of this folder's generation {:016x}. The folder is kept, "
      "with any saves that only it has",
      proof, witness.lineage.generation, own.generation);
}

}  // namespace strake::core
