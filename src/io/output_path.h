#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "util/file_descriptor.h"

// The files that a user names on a command line.
namespace pipesort::io {

struct OutputTarget {
  // Of a regular file, with symbolic links resolved. Otherwise as given.
  std::filesystem::path path;
  // Open if the output is a pipe, a device, or a descriptor of this process such as "-" or /dev/fd/3. Those are written
  // in order, and never replaced.
  FileDescriptor stream;
};

// Unlike canonical(), this also follows a link whose target does not exist yet, and stops at a descriptor. Throws
// InvalidInputError for a cycle.
std::filesystem::path follow_links(const std::filesystem::path& link);

// Returns whether `path` is "-" or another name of standard output, other than /dev/null.
bool is_standard_output(const std::filesystem::path& path);

// Throws InvalidInputError if `path` is a URL, such as s3://bucket/key, unless its scheme names a local directory.
// `role` is "input" or "output".
void reject_url(const std::filesystem::path& path, std::string_view role);

// Throws InvalidInputError if `path` is a URL, a directory, or a stream that cannot be opened.
OutputTarget resolve_output(const std::filesystem::path& path);

// Returns the inherited descriptor that the input `path` names, as "-", /dev/stdin and /dev/fd/3 do.
std::optional<int> find_input_descriptor(const std::filesystem::path& path);

// Throws InvalidInputError if the input `path` names a descriptor that this process has not inherited.
void reject_internal_descriptor(const std::filesystem::path& path);

// Throws InvalidInputError if the input `path` names an inherited, readable descriptor with a positive offset. Opening
// it would start at offset 0, and so include what an earlier reader has consumed.
void reject_consumed_descriptor(const std::filesystem::path& path);

// Returns whether `path` is "-", or leads to descriptor 0, as /dev/stdin does. Opening it would lose the file offset.
bool is_standard_input(const std::filesystem::path& path);

// Gives the file `descriptor` the owner, group, mode and ACL of the file at `replaced_path`, if there is one. If this
// process may not set that group, the file gets only the permissions that every user had. A directory also gets
// S_ISGID and the default ACL. Throws IoError.
void inherit_permissions(int descriptor, const std::filesystem::path& replaced_path);

}  // namespace pipesort::io
