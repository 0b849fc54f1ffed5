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
      start_proof();
    }
  }
  if (stage_ == Stage::kTls && stream_.advance_tls_handshake()) start_proof();
  if (stage_ == Stage::kProof && read_message(std::as_writable_bytes(std::span(peer_proof_)))) {
    check_proof();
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
    if (stage_ != Stage::kProof) throw;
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

void Handshake::start_proof() {
  stage_ = Stage::kProof;
  if (role_ != Role::kClient) return;
  const Proof proof = compute_proof(Role::kClient, credentials_.token);
  stream_.queue(std::as_bytes(std::span(proof)));
}

// The server proves itself only to an authenticated client.
void Handshake::check_proof() {
  const Role peer_role = role_ == Role::kClient ? Role::kServer : Role::kClient;
  for (const std::string& token : credentials_.accepted_tokens) {
    if (CRYPTO_memcmp(compute_proof(peer_role, token).data(), peer_proof_.data(), peer_proof_.size()) != 0) continue;
    if (role_ == Role::kServer) {
      const Proof proof = compute_proof(Role::kServer, token);
      stream_.queue(std::as_bytes(std::span(proof)));
    }
    return;
  }
  throw UnavailableError("authentication failed: the peer has a different token");
}

Handshake::Proof Handshake::compute_proof(Role prover, const std::string& token) const {
  std::string transcript = prover == Role::kClient ? "client" : "server";
  const bool is_client = role_ == Role::kClient;
  transcript.append(reinterpret_cast<const char*>(is_client ? &own_greeting_ : &peer_greeting_), sizeof(Greeting));
  transcript.append(reinterpret_cast<const char*>(is_client ? &peer_greeting_ : &own_greeting_), sizeof(Greeting));
  Proof proof{};
  check_openssl(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                     reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(), proof.data(),
                     nullptr) != nullptr,
                "compute an HMAC");
  return proof;
}

}  // namespace pipesort::net
