#include "net/security/client_identity.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "net/security/openssl.h"
#include "util/hex.h"

namespace pipesort::net {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames = {"monitor", "reader", "writer", "administrator"};

bool is_valid_name(std::string_view name) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) || std::string_view("._-@").find(character) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= kMaxClientNameSize && std::isalnum(static_cast<unsigned char>(name.front())) &&
         std::ranges::all_of(name, is_name_character) && name != get_administrator().name;
}

// Removes the last dot and what follows it from `text`, and returns the latter.
std::string_view take_last_field(std::string_view& text) {
  const std::size_t index = text.rfind('.');
  const std::string_view field = text.substr(index + 1);
  text = text.substr(0, index == std::string_view::npos ? 0 : index);
  return field;
}

}  // namespace

void ClientIdentity::require_role(ClientRole required_role, std::string_view action) const {
  if (role >= required_role) return;
  throw PermissionError("client {} has role={}, but {} needs role={}", name, get_role_name(role), action,
                        get_role_name(required_role));
}

void ClientIdentity::require_access(Access access, std::string_view subject, std::string_view subject_name) const {
  if (limits.permits_name(access, subject_name)) return;
  throw PermissionError("client {} may not {} {} {:?}: its token is limited to the prefixes [{}]", name,
                        access == Access::kRead ? "read" : "write", subject, subject_name,
                        fmt::join(limits.list_prefixes(access), ", "));
}

AuthenticationError ClientIdentity::make_revocation_error() const {
  return AuthenticationError(
      "the token of client {} has been revoked, by name or by a restore or loss of the catalog; create a new one",
      name);
}

std::string ClientIdentity::sign_permission(std::string_view permission) const {
  return compute_hmac_sha256(signing_key, permission).substr(0, kSignatureSize);
}

bool ClientIdentity::has_permission(std::string_view permission, std::string_view signature) const {
  return is_same_secret(sign_permission(permission), signature);
}

const ClientIdentity& get_administrator() {
  static const ClientIdentity kAdministrator{.name = "administrator", .role = ClientRole::kAdministrator};
  return kAdministrator;
}

std::string_view get_role_name(ClientRole role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<ClientRole> parse_client_role(std::string_view name) {
  for (const ClientRole role : {ClientRole::kMonitor, ClientRole::kReader, ClientRole::kWriter}) {
    if (name == get_role_name(role)) return role;
  }
  return std::nullopt;
}

void validate_client_name(std::string_view name) {
  if (is_valid_name(name)) return;
  throw InvalidInputError(
      "client name={:?} must have 1 to {} ASCII letters, digits and \"._-@\", start with a letter or digit, and not be "
      "\"administrator\"",
      name, kMaxClientNameSize);
}

std::string format_claims(std::string_view name, ClientRole role, std::int64_t token_id, const TokenLimits& limits) {
  validate_client_name(name);
  std::string claims = fmt::format("{}.{}.{}{}", name, get_role_name(role), token_id, format_limits(limits));
  if (claims.size() <= kMaxClaimsSize) return claims;
  throw InvalidInputError("the token's claims have size={}, expected at most {}; use fewer or shorter prefixes",
                          claims.size(), kMaxClaimsSize);
}

std::string_view get_claims(std::string_view token) {
  take_last_field(token);
  return token;
}

std::string derive_token(const std::string& cluster_token, std::string_view claims) {
  if (claims.empty()) return cluster_token;
  return fmt::format("{}.{}", claims, encode_hex(compute_hmac_sha256(cluster_token, fmt::format("token {}", claims))));
}

std::optional<ClientIdentity> derive_identity(const std::string& cluster_token, std::string_view claims) {
  if (claims.empty()) return get_administrator();
  std::string_view name = claims;
  const std::string_view id_and_limits = take_last_field(name);
  const std::optional<ClientRole> role = parse_client_role(take_last_field(name));
  std::int64_t token_id = 0;
  const char* const id_end = std::from_chars(id_and_limits.begin(), id_and_limits.end(), token_id).ptr;
  const std::optional<TokenLimits> limits = parse_limits({id_end, id_and_limits.end()});
  if (!role || !is_valid_name(name) || !limits || token_id <= 0) return std::nullopt;
  return ClientIdentity{std::string(name), *role, token_id,
                        compute_hmac_sha256(cluster_token, fmt::format("signing key {}", claims)), *limits};
}

std::string compute_hmac_sha256(std::string_view key, std::string_view message) {
  std::string hmac(SHA256_DIGEST_LENGTH, '\0');
  check_openssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                     reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                     reinterpret_cast<unsigned char*>(hmac.data()), nullptr) != nullptr,
                "compute an HMAC");
  return hmac;
}

bool is_same_secret(std::string_view first, std::string_view second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace pipesort::net
