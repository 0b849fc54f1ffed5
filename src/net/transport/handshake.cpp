#include "net/transport/handshake.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <type_traits>

namespace pipesort::net {

static_assert(sizeof(Greeting) == 56 && std::has_unique_object_representations_v<Greeting>);

Handshake::Handshake(ByteStream& stream, Role role, const Credentials& credentials, SSL_CTX* tls_context,
                     bool requires_tls, const ServiceRequest& request)
    : stream_(stream),
      role_(role),
      credentials_(credentials),
      tls_context_(tls_context),
      own_greeting_{.requires_tls = requires_tls,
                    .service = static_cast<std::uint8_t>(request.service),
                    .client_incarnation = request.client_incarnation,
                    .server_incarnation = request.server_incarnation} {
  check_openssl(RAND_bytes(own_greeting_.nonce.data(), own_greeting_.nonce.size()) == 1, "generate a nonce");
  stream_.queue(std::as_bytes(std::span(&own_greeting_, 1)));
}

bool Handshake::advance() {
  if (stage_ == Stage::kGreeting && read_message(std::as_writable_bytes(std::span(&peer_greeting_, 1)))) {
    check_greeting();
    if (own_greeting_.requires_tls || peer_greeting_.requires_tls) {
      stream_.start_tls(tls_context_, role_);
      stage_ = Stage::kTls;
    } else {
      start_authentication();
    }
  }
  if (stage_ == Stage::kTls && stream_.advance_tls_handshake()) start_authentication();
  if (stage_ == Stage::kAuthentication && read_message(std::as_writable_bytes(std::span(peer_hmac_)))) {
    check_hmac();
    stage_ = Stage::kDone;
  }
  return stage_ == Stage::kDone;
}

ServiceRequest Handshake::get_request() const {
  const Greeting& greeting = role_ == Role::kClient ? own_greeting_ : peer_greeting_;
  return {.service = static_cast<Service>(greeting.service),
          .client_incarnation = greeting.client_incarnation,
          .server_incarnation = greeting.server_incarnation};
}

bool Handshake::read_message(MutableBytes message) {
  iovec piece{.iov_base = message.data() + read_size_, .iov_len = message.size() - read_size_};
  try {
    read_size_ += stream_.read({&piece, 1});
  } catch (const UnavailableError& error) {
    if (stage_ != Stage::kAuthentication) throw;
    throw UnavailableError("authentication failed, possibly because the credentials differ: {}", error.what());
  }
  if (read_size_ < message.size()) return false;
  read_size_ = 0;
  return true;
}

void Handshake::check_greeting() {
  if (peer_greeting_.magic != own_greeting_.magic) throw UnavailableError("the peer is not a pipesort transport");
  if (peer_greeting_.protocol_version != kProtocolVersion) {
    throw UnavailableError("the peer has protocol_version={}, expected {}", peer_greeting_.protocol_version,
                           kProtocolVersion);
  }
}

void Handshake::start_authentication() {
  stage_ = Stage::kAuthentication;
  if (role_ != Role::kClient) return;
  const Hmac hmac = compute_hmac(Role::kClient, credentials_.token);
  stream_.queue(std::as_bytes(std::span(hmac)));
}

// The server sends its HMAC only to an authenticated client.
void Handshake::check_hmac() {
  const Role peer_role = role_ == Role::kClient ? Role::kServer : Role::kClient;
  for (const std::string& token : credentials_.accepted_tokens) {
    if (CRYPTO_memcmp(compute_hmac(peer_role, token).data(), peer_hmac_.data(), peer_hmac_.size()) != 0) continue;
    if (role_ == Role::kServer) {
      const Hmac hmac = compute_hmac(Role::kServer, token);
      stream_.queue(std::as_bytes(std::span(hmac)));
    }
    return;
  }
  throw UnavailableError("authentication failed: the peer has a different token");
}

Handshake::Hmac Handshake::compute_hmac(Role role, const std::string& token) const {
  std::string transcript = role == Role::kClient ? "client" : "server";
  const bool is_client = role_ == Role::kClient;
  transcript.append(reinterpret_cast<const char*>(is_client ? &own_greeting_ : &peer_greeting_), sizeof(Greeting));
  transcript.append(reinterpret_cast<const char*>(is_client ? &peer_greeting_ : &own_greeting_), sizeof(Greeting));
  Hmac hmac{};
  check_openssl(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                     reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(), hmac.data(),
                     nullptr) != nullptr,
                "compute an HMAC");
  return hmac;
}

}  // namespace pipesort::net
