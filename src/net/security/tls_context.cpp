#include "net/security/tls_context.h"

#include "net/security/tls_handshake.h"

namespace pipesort::net {
namespace {

void check_file_loaded(int result, const std::filesystem::path& path) {
  if (result != 1) throw InvalidInputError("credentials file {}: {}", path.string(), take_openssl_error());
}

void load_certificate(SSL_CTX* context, const std::filesystem::path& certificate_path,
                      const std::filesystem::path& key_path) {
  check_file_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()), certificate_path);
  check_file_loaded(SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM), key_path);
}

// The certificate callback of a server. `argument` is the SSL_CTX that holds the next certificate.
int select_certificate(SSL* connection, void* argument) {
  const auto* const next = static_cast<const SSL_CTX*>(argument);
  X509* const certificate = SSL_CTX_get0_certificate(next);
  const STACK_OF(X509_NAME)* const names = SSL_get0_peer_CA_list(connection);
  if (sk_X509_NAME_num(names) != 1 ||
      X509_NAME_cmp(sk_X509_NAME_value(names, 0), X509_get_issuer_name(certificate)) != 0) {
    return 1;
  }
  return SSL_use_cert_and_key(connection, certificate, SSL_CTX_get0_privatekey(next), nullptr, /*override=*/1);
}

void free_next_context(void* /*parent*/, void* next, CRYPTO_EX_DATA* /*data*/, int /*index*/, std::int64_t /*number*/,
                       void* /*pointer*/) {
  SSL_CTX_free(static_cast<SSL_CTX*>(next));
}

}  // namespace

void restrict_named_client_ca(SSL_CTX* context, const Credentials& credentials) {
  if (!credentials.certificate_path.empty()) return;
  const OpensslPointer<BIO, BIO_free> file(BIO_new_file(credentials.ca_path.c_str(), "re"));
  check_file_loaded(file != nullptr, credentials.ca_path);
  OpensslPointer<X509, X509_free> ca;
  while (X509* const certificate = PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)) ca.reset(certificate);
  check_file_loaded(ca != nullptr, credentials.ca_path);
  // The end of the file has queued an error.
  ERR_clear_error();
  const OpensslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  check_openssl(store && X509_STORE_add_cert(store.get(), ca.get()) &&
                    SSL_CTX_set1_verify_cert_store(context, store.get()) && SSL_CTX_add1_to_CA_list(context, ca.get()),
                "select the trusted CA");
}

void add_next_certificate(SSL_CTX* context, const Credentials& credentials) {
  if (credentials.next_certificate_path.empty()) return;
  static const int kDataIndex = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, free_next_context);
  TlsContext next(SSL_CTX_new(TLS_method()));
  check_openssl(next != nullptr, "create a TLS context");
  load_certificate(next.get(), credentials.next_certificate_path, credentials.next_key_path);
  check_openssl(SSL_CTX_set_ex_data(context, kDataIndex, next.get()) == 1, "store the next certificate");
  SSL_CTX_set_cert_cb(context, select_certificate, next.release());
}

TlsContext create_tls_context(const Credentials& credentials) {
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* const context = owner.get();
  // A member makes one handshake per peer, and X25519 needs a quarter of the CPU time of P-384.
  check_openssl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                    SSL_CTX_set1_groups_list(context, "X25519") && SSL_CTX_set_num_tickets(context, 0),
                "create a TLS context");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without the automatic chain, the CA certificate is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::store_secret);

  check_file_loaded(SSL_CTX_load_verify_file(context, credentials.ca_path.c_str()), credentials.ca_path);
  restrict_named_client_ca(context, credentials);
  if (credentials.certificate_path.empty()) return owner;
  load_certificate(context, credentials.certificate_path, credentials.key_path);
  add_next_certificate(context, credentials);
  return owner;
}

}  // namespace pipesort::net
