#include "net/transport/handshake.h"

#include <openssl/rand.h>

#include <algorithm>
#include <type_traits>

namespace pipesort::net {

static_assert(sizeof(Greeting) == 56 && std::has_unique_object_representations_v<Greeting>);

Handshake::Handshake(ByteStream& stream, Role role, const Credentials& credentials, SSL_CTX* tls_context,
                     bool requires_tls, const ServiceRequest& request, std::uint32_t rack_id)
    : stream_(stream),
      role_(role),
      credentials_(credentials),
      tls_context_(tls_context),
      own_greeting_{.requires_tls = requires_tls,
                    .service = static_cast<std::uint8_t>(request.service),
                    .client_incarnation = request.client_incarnation,
                    .server_incarnation = request.server_incarnation,
                    .rack_id = rack_id} {
  if (const std::string_view claims = get_claims(credentials.token); !claims.empty()) {
    own_greeting_.service |= kNamedClientFlag;
    claims.copy(claims_.data(), claims_.size());
  }
  check_openssl(RAND_bytes(own_greeting_.nonce.data(), own_greeting_.nonce.size()) == 1, "generate a nonce");
  stream_.queue(std::as_bytes(std::span(&own_greeting_, 1)));
}

bool Handshake::advance() {
  if (stage_ == Stage::kGreeting && read_message(std::as_writable_bytes(std::span(&peer_greeting_, 1)))) {
    check_greeting();
    if (own_greeting_.requires_tls || peer_greeting_.requires_tls) {
      stream_.start_tls(tls_context_, role_, /*requires_client_certificate=*/!is_client_named());
      stage_ = Stage::kTls;
    } else {
      start_authentication();
    }
  }
  if (stage_ == Stage::kTls && stream_.advance_tls_handshake()) start_authentication();
  if (stage_ == Stage::kClaims && read_message(std::as_writable_bytes(std::span(claims_)))) {
    stage_ = Stage::kAuthentication;
  }
  if (stage_ == Stage::kAuthentication && read_message(std::as_writable_bytes(std::span(peer_hmac_)))) {
    check_hmac();
    stage_ = Stage::kDone;
  }
  return stage_ == Stage::kDone;
}

ServiceRequest Handshake::get_request() const {
  const Greeting& greeting = role_ == Role::kClient ? own_greeting_ : peer_greeting_;
  return {.service = static_cast<Service>(greeting.service & ~kNamedClientFlag),
          .client_incarnation = greeting.client_incarnation,
          .server_incarnation = greeting.server_incarnation,
          .named_client = named_client_};
}

bool Handshake::is_client_named() const {
  return ((role_ == Role::kClient ? own_greeting_ : peer_greeting_).service & kNamedClientFlag) != 0;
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
  stage_ = role_ == Role::kServer && is_client_named() ? Stage::kClaims : Stage::kAuthentication;
  if (role_ != Role::kClient) return;
  if (is_client_named()) stream_.queue(std::as_bytes(std::span(claims_)));
  const std::string hmac = compute_hmac(Role::kClient, credentials_.token);
  stream_.queue(std::as_bytes(std::span(hmac)));
}

// The server sends its HMAC only to an authenticated client.
void Handshake::check_hmac() {
  const std::string_view peer_hmac(peer_hmac_.data(), peer_hmac_.size());
  if (role_ == Role::kClient) {
    if (is_same_secret(compute_hmac(Role::kServer, credentials_.token), peer_hmac)) return;
    throw HandshakeDeniedError("authentication failed: the peer has a different token");
  }
  const std::string_view claims(claims_.begin(), std::ranges::find(claims_, '\0'));
  // Empty claims would stand for the cluster's token, whose holder must present the certificate.
  if (claims.empty() == is_client_named()) throw HandshakeDeniedError("authentication failed: the claims are empty");
  for (const std::string& cluster_token : credentials_.accepted_tokens) {
    const std::string token = derive_token(cluster_token, claims);
    if (!is_same_secret(compute_hmac(Role::kClient, token), peer_hmac)) continue;
    std::optional<ClientIdentity> client = derive_identity(cluster_token, claims);
    if (!client) break;
    if (is_client_named()) named_client_ = std::make_shared<const ClientIdentity>(std::move(*client));
    const std::string hmac = compute_hmac(Role::kServer, token);
    stream_.queue(std::as_bytes(std::span(hmac)));
    return;
  }
  throw HandshakeDeniedError("authentication failed: the peer has a different token");
}

std::string Handshake::compute_hmac(Role role, const std::string& token) const {
  std::string transcript = role == Role::kClient ? "client" : "server";
  const bool is_client = role_ == Role::kClient;
  transcript.append(reinterpret_cast<const char*>(is_client ? &own_greeting_ : &peer_greeting_), sizeof(Greeting));
  transcript.append(reinterpret_cast<const char*>(is_client ? &peer_greeting_ : &own_greeting_), sizeof(Greeting));
  return compute_hmac_sha256(token, transcript);
}

}  // namespace pipesort::net
