#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/s3/object_url.h"
#include "util/config.h"

namespace pipesort::net {

struct S3Endpoint {
  bool uses_tls = true;
  // HOST[:PORT], as in the Host header.
  std::string authority;

  std::string format() const { return (uses_tls ? "https://" : "http://") + authority; }
};

// A worker's s3_* settings. docs/object-storage.md describes them.
struct S3Settings {
  S3Endpoint endpoint;
  std::string region;
  std::filesystem::path credentials_file;
  // Empty for the system's certificate authorities.
  std::filesystem::path ca_file;
  std::vector<ObjectUrl> import_roots;
  std::vector<ObjectUrl> export_roots;
};

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  // Empty unless the credentials are temporary.
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

// Parses https://HOST[:PORT], or http://HOST[:PORT] with a loopback host. Throws InvalidInputError, whose message never
// has a password of `url`.
S3Endpoint parse_s3_endpoint(const std::string& url);

// Returns null if `table` has no s3_* setting. Throws InvalidInputError. Reads no file.
std::shared_ptr<const S3Settings> load_s3_settings(const ConfigTable& table);

// Reads the profile [default], or the only profile, of a file in AWS's format. Throws InvalidInputError, whose message
// has nothing of the file's contents.
S3Credentials load_s3_credentials(const std::filesystem::path& path);

}  // namespace pipesort::net
