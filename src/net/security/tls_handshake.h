#pragma once

#include <optional>
#include <string>

#include "net/security/tls_context.h"
#include "net/security/tls_record.h"

namespace pipesort::net {

// The peer of a handshake has not proved its identity.
class HandshakeDeniedError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

enum class Role : std::uint8_t { kClient, kServer };

// One end of a TLS handshake by OpenSSL, without I/O. Its result is the two application traffic secrets, under which no
// record has been sent or read. Not thread-safe.
class TlsHandshake {
 public:
  // `context` must come from create_tls_context().
  // A client always verifies the server's certificate.
  TlsHandshake(SSL_CTX* context, Role role, bool requires_client_certificate);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Reads `input` from the peer, and appends the answer to `output`. Returns true when the handshake is complete.
  // Throws UnavailableError.
  bool advance(Bytes input, std::string& output);

  // These require a complete handshake.
  const TrafficSecret& get_own_secret() const { return own_secret_.value(); }
  const TrafficSecret& get_peer_secret() const { return peer_secret_.value(); }
  // Returns the input that follows the peer's last handshake message.
  Bytes get_unread_input() const;

  // For SSL_CTX_set_keylog_callback(), which is the only interface of OpenSSL 3.0 that returns the secrets.
  static void store_secret(const SSL* connection, const char* line);

 private:
  const OpensslPointer<SSL, SSL_free> connection_;
  std::optional<TrafficSecret> own_secret_;
  std::optional<TrafficSecret> peer_secret_;
};

}  // namespace pipesort::net
