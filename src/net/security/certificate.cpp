#include "net/security/certificate.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <set>

#include "net/security/openssl.h"
#include "util/random_id.h"

namespace pipesort::net {
namespace {

using Key = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpensslPointer<X509, X509_free>;
using Bio = OpensslPointer<BIO, BIO_free>;

constexpr int kValidityDays = 3650;
// A certificate is valid from this long before its creation, for hosts whose clocks are behind.
constexpr int kClockSkewDays = 1;
constexpr std::size_t kMaxHostSize = 253;

Key generate_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_openssl(key != nullptr, "generate a key");
  return key;
}

// The subject has no common name, because etcd's HTTP gateway rejects client certificates that have one.
Certificate create_unsigned_certificate(const std::string& organization, EVP_PKEY* key) {
  Certificate certificate(X509_new());
  X509* const fields = certificate.get();
  check_openssl(
      fields != nullptr && X509_set_version(fields, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), generate_random_id()) &&
          X509_time_adj_ex(X509_getm_notBefore(fields), -kClockSkewDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(fields), kValidityDays, 0, nullptr) &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(fields), "O", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(organization.c_str()), -1, -1, 0) &&
          X509_set_pubkey(fields, key),
      "create a certificate");
  return certificate;
}

void sign_certificate(X509* certificate, const std::vector<std::pair<int, std::string>>& extensions, X509* issuer,
                      EVP_PKEY* issuer_key) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1), "add a certificate extension");
  }
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
                    X509_sign(certificate, issuer_key, EVP_sha256()) > 0,
                "sign a certificate");
}

std::string format_alternative_name(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) || std::string_view("-._*").find(character) != std::string_view::npos;
  };
  if (host.empty() || host.size() > kMaxHostSize || !std::ranges::all_of(host, is_name_character)) {
    throw InvalidInputError("host \"{}\" is neither an IP address nor a DNS name", host);
  }
  return "DNS:" + host;
}

template <typename Write>
std::string format_pem(Write write) {
  const Bio bio(BIO_new(BIO_s_mem()));
  check_openssl(bio && write(bio.get()), "format PEM");
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &text);
  return {text, size};
}

}  // namespace

IssuedCertificate issue_certificate(const std::vector<std::string>& hosts) {
  std::set<std::string> names;
  for (const std::string& host : hosts) names.insert(format_alternative_name(host));

  // The two CAs of a rotation need different subjects.
  const Key ca_key = generate_key();
  const Certificate ca = create_unsigned_certificate("pipesort CA " + format_id(generate_random_id()), ca_key.get());
  sign_certificate(ca.get(),
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign"},
                    {NID_subject_key_identifier, "hash"}},
                   ca.get(), ca_key.get());

  const Key key = generate_key();
  const Certificate certificate = create_unsigned_certificate("pipesort", key.get());
  sign_certificate(certificate.get(),
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                    {NID_authority_key_identifier, "keyid"},
                    {NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))}},
                   ca.get(), ca_key.get());

  return {.ca = format_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, ca.get()); }),
          .certificate = format_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); }),
          .key = format_pem([&](BIO* bio) {
            return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::vector<std::string> parse_certificate_hosts(const std::string& certificate) {
  const Bio bio(BIO_new_mem_buf(certificate.data(), static_cast<int>(certificate.size())));
  const Certificate parsed(PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr));
  if (!parsed) throw InvalidInputError("malformed certificate: {}", take_openssl_error());
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(parsed.get(), NID_subject_alt_name, nullptr, nullptr)));

  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* const name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type == GEN_DNS) {
      hosts.emplace_back(reinterpret_cast<const char*>(name->d.dNSName->data), name->d.dNSName->length);
    } else if (name->type == GEN_IPADD) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      const int family = name->d.iPAddress->length == sizeof(in6_addr) ? AF_INET6 : AF_INET;
      hosts.emplace_back(inet_ntop(family, name->d.iPAddress->data, text.data(), text.size()));
    }
  }
  return hosts;
}

}  // namespace pipesort::net
