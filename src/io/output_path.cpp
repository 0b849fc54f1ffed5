#include "io/output_path.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <charconv>

#include "io/paths.h"

namespace pipesort::io {
namespace {

// Returns N if `path` is /proc/self/fd/N, under any name of that directory.
std::optional<int> find_own_descriptor(const std::filesystem::path& path) {
  if (!is_same_file(path.parent_path(), "/proc/self/fd")) return std::nullopt;
  const std::string name = path.filename();
  int descriptor = -1;
  const char* const end = name.data() + name.size();
  return std::from_chars(name.data(), end, descriptor).ptr == end ? descriptor : -1;
}

// Only an inherited descriptor lacks FD_CLOEXEC. Any other belongs to a connection or a file of this program.
bool is_inherited(int descriptor) { return get_file_system().fcntl(descriptor, F_GETFD, 0) == 0; }

FileDescriptor duplicate_inherited_descriptor(int descriptor, const std::filesystem::path& path) {
  if (!is_inherited(descriptor)) {
    throw InvalidInputError("output {} is not an open descriptor", path.string());
  }
  return FileDescriptor(get_file_system().fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

constexpr const char* kAccessAclName = "system.posix_acl_access";
constexpr const char* kDefaultAclName = "system.posix_acl_default";

bool is_acl_absent() { return errno == ENODATA || errno == ENOTSUP; }

// Returns an empty string if there is none.
std::string read_acl(const std::filesystem::path& path, const char* name) {
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(path.c_str(), name, acl.data(), acl.size());
  if (size < 0 && !is_acl_absent()) throw_errno("read the ACL of", path);
  acl.resize(size < 0 ? 0 : size);
  return acl;
}

// An empty `acl` removes it.
void write_acl(int descriptor, const char* name, const std::string& acl, const std::filesystem::path& replaced_path) {
  const bool has_succeeded = acl.empty() ? ::fremovexattr(descriptor, name) == 0 || is_acl_absent()
                                         : ::fsetxattr(descriptor, name, acl.data(), acl.size(), 0) == 0;
  if (!has_succeeded) throw_errno("keep the ACL of", replaced_path);
}

}  // namespace

std::filesystem::path follow_links(const std::filesystem::path& link) {
  constexpr int kMaxLinkCount = 40;
  std::filesystem::path path = std::filesystem::absolute(link);
  for (int count = 0; !find_own_descriptor(path); ++count) {
    const std::optional<std::filesystem::path> target = get_file_system().readlink(path);
    if (!target) break;
    if (count == kMaxLinkCount) throw InvalidInputError("path {} is a cycle of symbolic links", link.string());
    path = path.parent_path() / *target;
  }
  return path;
}

bool is_standard_output(const std::filesystem::path& path) {
  return path == "-" || (is_same_file(path, STDOUT_FILENO) && !is_same_file(path, "/dev/null"));
}

std::optional<int> find_input_descriptor(const std::filesystem::path& path) {
  if (path == "-") return STDIN_FILENO;
  const std::optional<int> descriptor = path.empty() ? std::nullopt : find_own_descriptor(follow_links(path));
  return descriptor && (*descriptor == STDIN_FILENO || is_inherited(*descriptor)) ? descriptor : std::nullopt;
}

void reject_internal_descriptor(const std::filesystem::path& path) {
  const std::optional<int> descriptor = find_own_descriptor(follow_links(path));
  if (descriptor && !is_inherited(*descriptor)) {
    throw InvalidInputError("input {} is not an open descriptor", path.string());
  }
}

void reject_consumed_descriptor(const std::filesystem::path& path) {
  const std::optional<int> descriptor = find_input_descriptor(path);
  const off_t offset = descriptor ? get_file_system().lseek(*descriptor, 0, SEEK_CUR) : 0;
  if (offset <= 0 || (get_file_system().fcntl(*descriptor, F_GETFL, 0) & O_ACCMODE) == O_WRONLY) return;
  throw InvalidInputError(
      "input {} is at offset={}; pass it on stdin as - to read from there, or rewind it or pass the file's path to "
      "read all of it",
      path.string(), offset);
}

bool is_standard_input(const std::filesystem::path& path) { return find_input_descriptor(path) == STDIN_FILENO; }

void reject_url(const std::filesystem::path& path, std::string_view role) {
  const std::string& text = path.native();
  const std::size_t scheme_size = text.find("://");
  if (scheme_size == std::string::npos || text.find('/') < scheme_size || is_accessible(*path.begin())) return;
  if (text.starts_with("s3://")) {
    throw InvalidInputError(
        "{} {} is a URL, but this command takes local paths; workers reach an object store with 'pipesort {}'", role,
        text, role == "input" ? "import NAME --parity --glob s3://..." : "export NAME s3://...");
  }
  throw InvalidInputError("{} {} is a URL, but this command takes local paths; use a pipe with - as the {}", role, text,
                          role);
}

OutputTarget resolve_output(const std::filesystem::path& path) {
  reject_url(path, "output");
  if (is_standard_output(path)) return {path, duplicate_inherited_descriptor(STDOUT_FILENO, path)};
  const std::filesystem::path target = follow_links(path);
  const mode_t type = probe_file_type(path);
  if (!target.has_filename() || type == S_IFDIR) throw InvalidInputError("output {} is a directory", path.string());
  if (const std::optional<int> descriptor = find_own_descriptor(target)) {
    return {path, duplicate_inherited_descriptor(*descriptor, path)};
  }
  if (type == 0 || type == S_IFREG) return {target, {}};
  FileDescriptor stream = get_file_system().open(path, O_WRONLY, 0);
  if (!stream) throw InvalidInputError("cannot write output {}: {}", path.string(), describe_errno());
  return {path, std::move(stream)};
}

void inherit_permissions(int descriptor, const std::filesystem::path& replaced_path) {
  struct stat status {};
  if (get_file_system().stat(replaced_path, status) != 0) {
    if (errno == ENOENT) return;
    throw_errno("stat", replaced_path);
  }
  const std::string acl = read_acl(replaced_path, kAccessAclName);
  const bool is_directory = S_ISDIR(status.st_mode);
  const mode_t mode_mask = is_directory ? ACCESSPERMS | S_ISGID : ACCESSPERMS;

  // Only a privileged process can give a file to another user.
  const bool has_group = get_file_system().fchown(descriptor, status.st_uid, status.st_gid) == 0 ||
                         get_file_system().fchown(descriptor, -1, status.st_gid) == 0;
  mode_t mode = status.st_mode & mode_mask;
  if (!has_group) {
    const mode_t common_bits = !acl.empty() ? 0 : mode & (mode >> 3) & S_IRWXO;
    mode = (mode & S_IRWXU) | (common_bits << 3) | common_bits;
  }
  // The new file may have an ACL from its directory.
  write_acl(descriptor, kAccessAclName, has_group ? acl : "", replaced_path);
  if (is_directory) write_acl(descriptor, kDefaultAclName, read_acl(replaced_path, kDefaultAclName), replaced_path);
  // A file system without modes, such as FAT, may refuse the call although the modes are equal.
  struct stat new_status {};
  if (get_file_system().fstat(descriptor, new_status) == 0 && (new_status.st_mode & mode_mask) == mode) return;
  if (get_file_system().fchmod(descriptor, mode) != 0) throw_errno("keep the mode of", replaced_path);
}

}  // namespace pipesort::io
