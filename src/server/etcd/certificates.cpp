#include "etcd/certificates.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <boost/asio/ip/address.hpp>
#include <strake/errors.hpp>

#include "net/crypto.hpp"
#include "net/openssl_use.hpp"
#include "net/tls.hpp"

namespace strake::etcd {
namespace {

using net::OpenSslPointer;

void require(bool succeeded) {
  if (!succeeded) throw Error("cannot make a certificate for etcd: " + net::take_tls_error());
}

OpenSslPointer<X509> draft(const char* subject, EVP_PKEY& key) {
  OpenSslPointer<X509> made(X509_new_ex(net::OpenSslUse::library(), nullptr), X509_free);
  require(made != nullptr && X509_set_version(made.get(), X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set(X509_get_serialNumber(made.get()), 1) == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(made.get()), "O", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(subject), -1, -1,
                                     0) == 1 &&
          ASN1_TIME_set_string(X509_getm_notBefore(made.get()), "700101000000Z") == 1 &&
          ASN1_TIME_set_string(X509_getm_notAfter(made.get()), "99991231235959Z") == 1 &&
          X509_set_pubkey(made.get(), &key) == 1);
  return made;
}

void extend(X509& certificate, int kind, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  require(extension != nullptr && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

void sign(X509& certificate, const X509& issuer, EVP_PKEY& issuers_key) {
  require(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
          X509_sign(&certificate, &issuers_key, nullptr) > 0);
}

template <class Write>
std::string pem(Write write) {
  const OpenSslPointer<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  require(memory != nullptr && write(memory.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

std::string alternative_name(const std::string& host) {
  boost::system::error_code is_a_name;
  std::ignore = boost::asio::ip::make_address(host, is_a_name);
  return (is_a_name ? "DNS:" : "IP:") + host;
}

}  // namespace

Certificates certify(std::string_view secret, std::vector<std::string> hosts) {
  const auto authority_key = net::load_key(net::derive_secret(secret, "authority 1") +
                                           net::derive_secret(secret, "authority 2"));
  const auto authority = draft("Strake cluster", *authority_key);
  extend(*authority, NID_basic_constraints, "critical,CA:TRUE");
  extend(*authority, NID_key_usage, "critical,keyCertSign");
  sign(*authority, *authority, *authority_key);

  const auto key = net::load_key(net::random_hex(net::key_bytes));
  const auto own = draft("Strake member", *key);
  extend(*own, NID_ext_key_usage, "serverAuth,clientAuth");
  std::ranges::transform(hosts, hosts.begin(), alternative_name);
  extend(*own, NID_subject_alt_name, fmt::to_string(fmt::join(hosts, ",")));
  sign(*own, *authority, *authority_key);

  return {pem([&](BIO* to) { return PEM_write_bio_X509(to, authority.get()); }),
          pem([&](BIO* to) { return PEM_write_bio_X509(to, own.get()); }), pem([&](BIO* to) {
            return PEM_write_bio_PrivateKey(to, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace strake::etcd
