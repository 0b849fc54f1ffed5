#include "net/security/tls_context.h"

#include "net/security/tls_handshake.h"

namespace pipesort::net {
namespace {

void check_file_loaded(int result, const std::filesystem::path& path) {
  if (result != 1) throw InvalidInputError("credentials file {}: {}", path.string(), take_openssl_error());
}

}  // namespace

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
  if (credentials.certificate_path.empty()) return owner;
  check_file_loaded(SSL_CTX_use_certificate_chain_file(context, credentials.certificate_path.c_str()),
                    credentials.certificate_path);
  check_file_loaded(SSL_CTX_use_PrivateKey_file(context, credentials.key_path.c_str(), SSL_FILETYPE_PEM),
                    credentials.key_path);
  return owner;
}

}  // namespace pipesort::net
