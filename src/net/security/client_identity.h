#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "net/security/token_limits.h"
#include "util/error.h"

// A named client's token is CLAIMS.SECRET. The claims are NAME.ROLE.TOKEN_ID with any limits, and the secret is their
// HMAC under the cluster's token, so every coordinator and worker can check that they are authentic. A token is valid
// only while the catalog also lists its name and ID. All functions are thread-safe.
namespace pipesort::net {

// Each role may do all that the earlier ones may.
enum class ClientRole : std::uint8_t { kMonitor, kReader, kWriter, kAdministrator };

inline constexpr std::size_t kMaxClientNameSize = 64;
inline constexpr std::size_t kMaxClaimsSize = 1024;
inline constexpr std::size_t kSignatureSize = 16;

// The token is unknown or revoked.
using AuthenticationError = CodedError<ErrorCode::kRefused, struct AuthenticationErrorTag>;
// The token is valid, but does not permit the request.
using PermissionError = CodedError<ErrorCode::kRefused, struct PermissionErrorTag>;

// The names and IDs of tokens.
using TokenSet = std::set<std::pair<std::string, std::int64_t>>;

// An authenticated client. The default has no name and the lowest role.
struct ClientIdentity {
  std::string name;
  ClientRole role = ClientRole::kMonitor;
  // Random, or the creation time of a token of a release up to 0.5.0.
  std::int64_t token_id = 0;
  // Specific to the token. Coordinators and workers derive it, and the client cannot.
  std::string signing_key;
  TokenLimits limits;

  bool is_administrator() const { return role == ClientRole::kAdministrator; }

  // Throws PermissionError, naming `action`.
  void require_role(ClientRole required_role, std::string_view action) const;
  // Throws PermissionError unless the limits permit `access` to `subject_name`. `subject` says what that is a name of.
  void require_access(Access access, std::string_view subject, std::string_view subject_name) const;

  bool is_listed(const TokenSet& tokens) const { return tokens.contains({name, token_id}); }
  AuthenticationError make_revocation_error() const;

  // Returns a signature of `permission`, by which a coordinator tells a worker what this client may do.
  std::string sign_permission(std::string_view permission) const;
  bool has_permission(std::string_view permission, std::string_view signature) const;
};

// The identity of everyone who holds the cluster's token, workers and coordinators included.
const ClientIdentity& get_administrator();

std::string_view get_role_name(ClientRole role);

// Returns nothing for any name but monitor, reader and writer.
std::optional<ClientRole> parse_client_role(std::string_view name);

// Throws InvalidInputError.
void validate_client_name(std::string_view name);

// Throws InvalidInputError for a bad name or prefix, and above kMaxClaimsSize.
std::string format_claims(std::string_view name, ClientRole role, std::int64_t token_id,
                          const TokenLimits& limits = {});

// Returns the claims of a client's token, and an empty string for the cluster's token.
std::string_view get_claims(std::string_view token);

// Returns the token with `claims`. It is `cluster_token` itself if they are empty.
std::string derive_token(const std::string& cluster_token, std::string_view claims);

// Returns the identity of the holder of derive_token(cluster_token, claims), or nothing for malformed claims.
std::optional<ClientIdentity> derive_identity(const std::string& cluster_token, std::string_view claims);

// Returns 32 bytes.
std::string compute_hmac_sha256(std::string_view key, std::string_view message);

// Compares in constant time.
bool is_same_secret(std::string_view first, std::string_view second);

}  // namespace pipesort::net
