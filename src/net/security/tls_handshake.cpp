#include "net/security/tls_handshake.h"

#include <string_view>

namespace pipesort::net {
namespace {

std::string_view get_contents(BIO* bio) {
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(bio, &data);
  return {data, size};
}

}  // namespace

TlsHandshake::TlsHandshake(SSL_CTX* context, Role role, bool requires_client_certificate)
    : connection_(SSL_new(context)) {
  SSL* const connection = connection_.get();
  check_openssl(connection != nullptr, "create a TLS connection");
  SSL_set_bio(connection, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  check_openssl(SSL_get_rbio(connection) != nullptr && SSL_get_wbio(connection) != nullptr &&
                    SSL_set_app_data(connection, this) == 1,
                "create the buffers of a TLS connection");
  if (role == Role::kClient) {
    SSL_set_connect_state(connection);
  } else {
    SSL_set_accept_state(connection);
    if (!requires_client_certificate) SSL_set_verify(connection, SSL_VERIFY_NONE, nullptr);
  }
}

bool TlsHandshake::advance(Bytes input, std::string& output) {
  SSL* const connection = connection_.get();
  check_openssl(input.empty() || BIO_write(SSL_get_rbio(connection), input.data(), static_cast<int>(input.size())) > 0,
                "buffer a TLS handshake");
  const int result = SSL_do_handshake(connection);
  if (result != 1 && SSL_get_error(connection, result) != SSL_ERROR_WANT_READ) {
    throw HandshakeDeniedError("TLS: {}", take_openssl_error());
  }
  output += get_contents(SSL_get_wbio(connection));
  check_openssl(BIO_reset(SSL_get_wbio(connection)) == 1, "clear the output of a TLS handshake");
  return result == 1;
}

// Without read-ahead, OpenSSL takes only the records that it needs.
Bytes TlsHandshake::get_unread_input() const {
  return std::as_bytes(std::span(get_contents(SSL_get_rbio(connection_.get()))));
}

// `line` is a label, the client's random value and the secret, separated by spaces.
void TlsHandshake::store_secret(const SSL* connection, const char* line) {
  const std::string_view text = line;
  const bool is_of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  auto* const handshake = static_cast<TlsHandshake*>(SSL_get_app_data(connection));
  if (handshake == nullptr || (!is_of_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  TrafficSecret secret;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &size, line + text.rfind(' ') + 1, '\0') == 1 &&
      size == secret.bytes.size()) {
    (is_of_server == (SSL_is_server(connection) == 1) ? handshake->own_secret_ : handshake->peer_secret_) = secret;
  }
}

}  // namespace pipesort::net
