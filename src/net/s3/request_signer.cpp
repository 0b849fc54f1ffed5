#include "net/s3/request_signer.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>

#include <array>

#include "net/security/client_identity.h"
#include "net/security/openssl.h"
#include "util/hex.h"

namespace pipesort::net {
namespace {

std::string compute_digest(const EVP_MD* algorithm, Bytes bytes) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  check_openssl(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
                           algorithm, nullptr) == 1,
                "compute a digest");
  return digest;
}

std::string escape_url_text(std::string_view text, bool keeps_slashes) {
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_kept = std::isalnum(byte) != 0 || (keeps_slashes && character == '/') ||
                         std::string_view("-._~").find(character) != std::string_view::npos;
    escaped += is_kept ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

// The names need no escapes, so their order is that of the signature.
std::string format_query(const HttpFields& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, escape_url_text(value, /*keeps_slashes=*/false));
  }
  return text;
}

}  // namespace

std::string format_request_target(const S3Request& request) {
  return escape_url_text(request.path, /*keeps_slashes=*/true) + (request.query.empty() ? "" : "?") +
         format_query(request.query);
}

HttpFields sign_request(const S3Request& request, const S3Credentials& credentials, const std::string& region,
                        std::time_t time) {
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));
  HttpFields headers = request.headers;
  headers["x-amz-date"] = timestamp;
  if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, escape_url_text(request.path, /*keeps_slashes=*/true),
                  format_query(request.query), header_lines, header_names, headers.at("x-amz-content-sha256"));
  const std::array<std::string, 4> scope_parts = {timestamp.substr(0, timestamp.find('T')), region, "s3",
                                                  "aws4_request"};
  const std::string scope = fmt::to_string(fmt::join(scope_parts, "/"));
  std::string key = "AWS4" + credentials.secret_access_key;
  for (const std::string& part : scope_parts) key = compute_hmac_sha256(key, part);
  const std::string request_digest = compute_digest(EVP_sha256(), std::as_bytes(std::span(canonical_request)));
  const std::string signature = compute_hmac_sha256(
      key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope, encode_hex(request_digest)));
  headers["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                         credentials.access_key_id, scope, header_names, encode_hex(signature));
  return headers;
}

std::string compute_content_md5(Bytes body) {
  const std::string digest = compute_digest(EVP_md5(), body);
  std::array<unsigned char, 32> text{};
  const int size = EVP_EncodeBlock(text.data(), reinterpret_cast<const unsigned char*>(digest.data()),
                                   static_cast<int>(digest.size()));
  return {text.begin(), text.begin() + size};
}

}  // namespace pipesort::net
