#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "net/security/credentials.h"
#include "net/transport/byte_stream.h"

namespace pipesort::net {

inline constexpr std::uint16_t kProtocolVersion = 6;

enum class Service : std::uint8_t { kChannel = 1, kRpc = 2, kExchange = 3, kProbe = 4 };

// What a client asks the listener for.
struct ServiceRequest {
  Service service = Service::kChannel;
  // For Service::kExchange: the members at the two ends.
  std::uint64_t client_incarnation = 0;
  std::uint64_t server_incarnation = 0;
  // Set by the server's handshake. Null if the client has the cluster's token.
  std::shared_ptr<const ClientIdentity> named_client;
};

// In Greeting::service: the client has no certificate, and sends its claims before its HMAC.
inline constexpr std::uint8_t kNamedClientFlag = 0x80;

// The first bytes that each end sends, in plain text. All protocol versions keep its size and first two fields.
struct Greeting {
  std::array<char, 4> magic = {'P', 'S', 'R', 'T'};
  std::uint16_t protocol_version = kProtocolVersion;
  std::uint8_t requires_tls = 0;
  // The client's ServiceRequest.
  std::uint8_t service = 0;
  std::uint64_t client_incarnation = 0;
  std::uint64_t server_incarnation = 0;
  std::array<unsigned char, 28> nonce{};
  // A hash of the name of the sender's rack, or zero.
  std::uint32_t rack_id = 0;
};

// Authenticates both ends of a connection: greetings, then TLS if either end requires it, then from each end an HMAC of
// both greetings under the client's token. Not thread-safe.
class Handshake {
 public:
  // `request` is used by the client only. The references must outlive this object.
  Handshake(ByteStream& stream, Role role, const Credentials& credentials, SSL_CTX* tls_context, bool requires_tls,
            const ServiceRequest& request, std::uint32_t rack_id = 0);

  // Consumes the available input and queues output on the stream, which the caller must flush. Returns true once the
  // peer is authenticated. Throws UnavailableError.
  bool advance();

  Role get_role() const { return role_; }

  // Valid after advance() has returned true.
  ServiceRequest get_request() const;
  std::uint32_t get_peer_rack_id() const { return peer_greeting_.rack_id; }

 private:
  enum class Stage : std::uint8_t { kGreeting, kTls, kClaims, kAuthentication, kDone };

  // Continues to fill `message`, and returns true once it is complete.
  bool read_message(MutableBytes message);
  void check_greeting();
  void start_authentication();
  void check_hmac();
  bool is_client_named() const;
  std::string compute_hmac(Role role, const std::string& token) const;

  ByteStream& stream_;
  const Role role_;
  const Credentials& credentials_;
  SSL_CTX* const tls_context_;
  Stage stage_ = Stage::kGreeting;
  Greeting own_greeting_;
  Greeting peer_greeting_;
  // A named client's, padded with zeros.
  std::array<char, kMaxClaimsSize> claims_{};
  std::array<char, 32> peer_hmac_{};
  std::shared_ptr<const ClientIdentity> named_client_;
  std::size_t read_size_ = 0;
};

}  // namespace pipesort::net
