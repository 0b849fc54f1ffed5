#include "net/security/credentials.h"

#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <sstream>

#include "io/output_path.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "net/security/certificate.h"
#include "net/security/tls_context.h"

namespace pipesort::net {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kTokenByteCount = 32;

// The presented generation, and the trusted CAs.
constexpr const char* kCaFile = "ca.pem";
constexpr const char* kCertificateFile = "certificate.pem";
constexpr const char* kKeyFile = "key.pem";
constexpr const char* kTokenFile = "token";
// During a rotation: a subdirectory with the same files for the new generation, and the old token once it is replaced.
constexpr const char* kNextDirectory = "next";
constexpr const char* kPreviousTokenFile = "previous_token";
// One line for each token that a rotation has replaced.
constexpr const char* kRetiredTokensFile = "retired_tokens";

std::string generate_token() {
  std::array<unsigned char, kTokenByteCount> bytes{};
  check_openssl(RAND_priv_bytes(bytes.data(), bytes.size()) == 1, "generate a token");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

void make_private_directory(const fs::path& directory) {
  io::make_directories_durably(directory);
  if (io::get_file_system().chmod(directory, S_IRWXU) != 0) io::throw_errno("set the mode of", directory);
}

using FileWriter = std::function<void(const fs::path& path, std::string_view contents)>;

void write_private_file(const fs::path& path, std::string_view contents) {
  io::write_file_atomically(path, contents, io::kPrivateFileMode);
}

// Unlike io::inherit_permissions() alone, this throws if a service could lose its access with the owner or the group.
void copy_permissions(const fs::path& source, const FileDescriptor& destination) {
  io::FileSystem& file_system = io::get_file_system();
  struct stat status {};
  if (!destination || file_system.stat(source, status) != 0) io::throw_errno("copy the permissions of", source);
  // An owner need not be a member of a group that grants no access, and could then not set it.
  const bool grants_group_access = (status.st_mode >> 3 & ~status.st_mode & S_IRWXO) != 0;
  const gid_t group_id = grants_group_access ? status.st_gid : static_cast<gid_t>(-1);
  if (file_system.fchown(destination.get(), status.st_uid, group_id) != 0) io::throw_errno("copy the owner of", source);
  io::inherit_permissions(destination.get(), source);
}

// The operator who rotates may be root, while the services read the files as other users, and etcd may read the key but
// not the token. So each file gets the permissions of its namesake in `directory`, and a new one those of the token.
FileWriter make_rotation_writer(const fs::path& directory) {
  return [directory](const fs::path& path, std::string_view contents) {
    const fs::path namesake = directory / path.filename();
    const fs::path source = io::is_present(namesake) ? namesake : directory / kTokenFile;
    io::write_file_atomically(path, contents, io::kPrivateFileMode, std::bind_front(copy_permissions, source));
  };
}

// Writes the token last, so that a directory with a token is complete.
void write_generation(const fs::path& directory, const IssuedCertificate& issued, const FileWriter& write_file) {
  write_file(directory / kCaFile, issued.ca);
  write_file(directory / kCertificateFile, issued.certificate);
  write_file(directory / kKeyFile, issued.key);
  write_file(directory / kTokenFile, generate_token() + "\n");
}

void check_private(const fs::path& path) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0) {
    throw InvalidInputError("credentials file {}: {}", path.string(), describe_errno());
  }
  if ((status.st_mode & S_IRWXO) == 0) return;
  throw InvalidInputError("credentials file {}: mode={:04o} gives all users access, expected 0600", path.string(),
                          status.st_mode & ALLPERMS);
}

std::vector<std::string> read_words(const fs::path& path) {
  check_private(path);
  std::istringstream text(io::read_small_file(path));
  return {std::istream_iterator<std::string>(text), {}};
}

bool is_client_token(const std::vector<std::string>& words) { return !words.empty() && !get_claims(words[0]).empty(); }

// Returns at least one token of the cluster.
std::vector<std::string> read_tokens(const fs::path& path) {
  std::vector<std::string> tokens = read_words(path);
  if (is_client_token(tokens)) {
    throw InvalidInputError("credentials file {}: expected the cluster's token, not a named client's", path.string());
  }
  const auto is_malformed = [](const std::string& token) {
    return token.size() != 2 * kTokenByteCount || token.find_first_not_of("0123456789abcdef") != std::string::npos;
  };
  if (tokens.empty() || std::ranges::any_of(tokens, is_malformed)) {
    throw InvalidInputError("credentials file {}: expected {} hex digits", path.string(), 2 * kTokenByteCount);
  }
  return tokens;
}

std::string read_token(const fs::path& path) { return read_tokens(path).front(); }

std::vector<std::string> read_retired_tokens(const fs::path& directory) {
  const fs::path path = directory / kRetiredTokensFile;
  return io::is_present(path) ? read_tokens(path) : std::vector<std::string>();
}

// Returns whether the file contains the contents of `part_path`.
bool contains_file(const fs::path& path, const fs::path& part_path) {
  return io::read_small_file(path).find(io::read_small_file(part_path)) != std::string::npos;
}

// A copy of a later stage over this directory removes no files, so `next` may be left over from a finished rotation.
// The stage therefore follows from the files that every copy overwrites.
RotationStage find_rotation_stage(const fs::path& directory) {
  const fs::path next = directory / kNextDirectory;
  const bool trusts_both_generations = io::is_present(next / kTokenFile) && io::is_present(next / kCaFile) &&
                                       contains_file(directory / kCaFile, next / kCaFile) &&
                                       !contains_file(next / kCaFile, directory / kCaFile);
  if (!trusts_both_generations) return RotationStage::kFinished;
  return read_token(directory / kTokenFile) == read_token(next / kTokenFile) ? RotationStage::kActivated
                                                                             : RotationStage::kPrepared;
}

// In each stage the last write marks it as complete, so a stage that was interrupted is repeated.
void prepare_rotation(const fs::path& directory, const std::vector<std::string>& added_hosts) {
  std::vector<std::string> hosts = parse_certificate_hosts(io::read_small_file(directory / kCertificateFile));
  hosts.insert(hosts.end(), added_hosts.begin(), added_hosts.end());
  const IssuedCertificate issued = issue_certificate(hosts);
  const fs::path next = directory / kNextDirectory;
  make_private_directory(next);
  copy_permissions(directory, io::get_file_system().open(next, O_RDONLY | O_DIRECTORY | O_NOFOLLOW, 0));
  const FileWriter write_file = make_rotation_writer(directory);
  write_generation(next, issued, write_file);
  write_file(directory / kCaFile, io::read_small_file(directory / kCaFile) + issued.ca);
}

void activate_rotation(const fs::path& directory) {
  const FileWriter write_file = make_rotation_writer(directory);
  std::vector<std::string> retired_tokens = read_retired_tokens(directory);
  retired_tokens.push_back(read_token(directory / kTokenFile));
  write_file(directory / kRetiredTokensFile, fmt::format("{}\n", fmt::join(retired_tokens, "\n")));
  write_file(directory / kNextDirectory / kPreviousTokenFile, io::read_small_file(directory / kTokenFile));
  for (const char* const name : {kKeyFile, kCertificateFile, kTokenFile}) {
    write_file(directory / name, io::read_small_file(directory / kNextDirectory / name));
  }
}

void finish_rotation(const fs::path& directory) {
  make_rotation_writer(directory)(directory / kCaFile, io::read_small_file(directory / kNextDirectory / kCaFile));
  io::remove_tree(directory / kNextDirectory);
}

}  // namespace

std::optional<ClientIdentity> Credentials::authenticate(std::string_view candidate) const {
  const std::string_view claims = get_claims(candidate);
  for (const std::string& accepted : accepted_tokens) {
    if (is_same_secret(derive_token(accepted, claims), candidate)) return derive_identity(accepted, claims);
  }
  return std::nullopt;
}

void require_empty_directory(const fs::path& directory) {
  if (io::list_names(directory).empty()) return;
  throw RefusedError("credentials directory {} exists and is not empty", directory.string());
}

Credentials create_credentials(const fs::path& directory, const std::vector<std::string>& hosts) {
  require_empty_directory(directory);
  std::vector<std::string> all_hosts = {"localhost", "127.0.0.1", "::1"};
  all_hosts.insert(all_hosts.end(), hosts.begin(), hosts.end());
  const IssuedCertificate issued = issue_certificate(all_hosts);
  make_private_directory(directory);
  write_generation(directory, issued, write_private_file);
  return load_credentials(directory);
}

Credentials load_credentials(const fs::path& directory) {
  Credentials credentials{.ca_path = directory / kCaFile,
                          .certificate_path = directory / kCertificateFile,
                          .key_path = directory / kKeyFile,
                          .token = read_token(directory / kTokenFile),
                          .retired_tokens = read_retired_tokens(directory)};
  check_private(credentials.key_path);
  // Throws if a PEM file is missing or malformed, or if the key does not match the certificate.
  create_tls_context(credentials);
  credentials.accepted_tokens = {credentials.token};
  const fs::path next = directory / kNextDirectory;
  if (const RotationStage stage = find_rotation_stage(directory); stage == RotationStage::kPrepared) {
    credentials.accepted_tokens.push_back(read_token(next / kTokenFile));
    credentials.next_certificate_path = next / kCertificateFile;
    credentials.next_key_path = next / kKeyFile;
    check_private(credentials.next_key_path);
  } else if (stage == RotationStage::kActivated) {
    credentials.accepted_tokens.push_back(read_token(next / kPreviousTokenFile));
  }
  return credentials;
}

void create_client_credentials(const fs::path& directory, std::string_view claims, const fs::path& output_directory) {
  const Credentials credentials = load_credentials(directory);
  const std::string token = credentials.next_key_path.empty() ? credentials.token : credentials.accepted_tokens.back();
  require_empty_directory(output_directory);
  make_private_directory(output_directory);
  write_private_file(output_directory / kCaFile, io::read_small_file(credentials.ca_path));
  write_private_file(output_directory / kTokenFile, derive_token(token, claims) + "\n");
}

Credentials load_client_credentials(const fs::path& directory) {
  const fs::path token_path = directory / kTokenFile;
  const std::vector<std::string> words = read_words(token_path);
  if (!is_client_token(words)) return load_credentials(directory);
  const std::string_view claims = get_claims(words[0]);
  if (claims.size() > kMaxClaimsSize || !derive_identity("", claims)) {
    throw InvalidInputError("credentials file {}: expected NAME.ROLE.ID.SECRET", token_path.string());
  }
  Credentials credentials{.ca_path = directory / kCaFile, .token = words[0], .accepted_tokens = {words[0]}};
  // Throws if the CA is missing or malformed.
  create_tls_context(credentials);
  return credentials;
}

std::string read_credentials_version(const fs::path& directory) {
  std::string contents;
  for (const char* const name : {kCaFile, kCertificateFile, kKeyFile, kTokenFile})
    contents += io::try_read_small_file(directory / name);
  return compute_hmac_sha256("version", contents);
}

RotationStage rotate_credentials(const fs::path& directory, const std::vector<std::string>& added_hosts) {
  // Throws unless these are a cluster's credentials.
  read_token(directory / kTokenFile);
  const RotationStage stage = find_rotation_stage(directory);
  if (stage == RotationStage::kFinished) {
    prepare_rotation(directory, added_hosts);
    return RotationStage::kPrepared;
  }
  if (!added_hosts.empty()) {
    throw InvalidInputError("credentials directory {}: hosts cannot be added until the rotation has finished",
                            directory.string());
  }
  if (stage == RotationStage::kPrepared) {
    activate_rotation(directory);
    return RotationStage::kActivated;
  }
  finish_rotation(directory);
  return RotationStage::kFinished;
}

}  // namespace pipesort::net
