#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "net/security/client_identity.h"

namespace pipesort::net {

// The secrets that all processes and administrators of one cluster share, or those of one named client. The paths name
// PEM files, for etcd and HTTP.
struct Credentials {
  // One trusted CA, or two during a rotation.
  std::filesystem::path ca_path;
  // Valid for server and client authentication. Both are empty for a named client.
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
  // The new generation's, in the first stage of a rotation. Otherwise both are empty.
  std::filesystem::path next_certificate_path;
  std::filesystem::path next_key_path;
  // The token that this process presents. The cluster's has 64 hex digits.
  std::string token;
  // `token`, and during a rotation the other generation's token.
  std::vector<std::string> accepted_tokens;
  // Tokens that rotations have replaced. They authenticate nothing, but still decrypt older catalog backups.
  std::vector<std::string> retired_tokens;

  // Returns the holder of `candidate`, if that is an accepted token or derived from one. Compares in constant time, and
  // does not know whether the catalog lists it.
  std::optional<ClientIdentity> authenticate(std::string_view candidate) const;
};

// Creates `directory` (mode 0700) with a CA, a certificate, its key and a token (mode 0600). The certificate is valid
// for localhost, 127.0.0.1, ::1 and `hosts` (DNS names, wildcards or IP addresses).
// Throws RefusedError if `directory` exists and is not empty, InvalidInputError for a bad host, and IoError.
Credentials create_credentials(const std::filesystem::path& directory, const std::vector<std::string>& hosts = {});

// Throws InvalidInputError if a file is missing or malformed, or if other users may read the key or the token.
Credentials load_credentials(const std::filesystem::path& directory);

// Throws RefusedError if `directory` exists and is not empty.
void require_empty_directory(const std::filesystem::path& directory);

// Creates `output_directory` with the CAs of the cluster's `directory` and a token for `claims`. During a rotation the
// token belongs to the new generation. Throws as create_credentials() and load_credentials() do.
void create_client_credentials(const std::filesystem::path& directory, std::string_view claims,
                               const std::filesystem::path& output_directory);

// Like load_credentials(), but also accepts the directory of a named client.
Credentials load_client_credentials(const std::filesystem::path& directory);

// Returns a value that changes with each file that a client loads from `directory`. Does not throw.
std::string read_credentials_version(const std::filesystem::path& directory);

enum class RotationStage : std::uint8_t {
  // The old generation is presented, except to named clients of the new one, and both are trusted.
  kPrepared,
  // The new generation is presented, and both are trusted.
  kActivated,
  // Only the new generation is trusted.
  kFinished,
};

// Advances the rotation of `directory` by one stage, and returns the stage reached. Consecutive stages interoperate, so
// the operator distributes the directory and restarts the processes one by one after each call. The call that starts a
// rotation issues a certificate for the current certificate's hosts and `added_hosts`; later calls refuse any.
// Each file keeps its owner, group, mode and ACL.
RotationStage rotate_credentials(const std::filesystem::path& directory,
                                 const std::vector<std::string>& added_hosts = {});

}  // namespace pipesort::net
