#pragma once

#include <filesystem>
#include <string_view>

#include "util/error.h"

namespace pipesort::io {

// ENOSPC or EDQUOT. The disk stays usable.
class NoSpaceError : public IoError {
 public:
  using IoError::IoError;
};

// The device reported a failure (such as EIO or EROFS), missed the I/O deadline, or had failed before.
class DiskFailedError : public IoError {
 public:
  using IoError::IoError;
};

// EMFILE, ENFILE or ENOMEM, which says nothing about the file.
class ResourceLimitError : public IoError {
 public:
  using IoError::IoError;
};

// The process cannot start the thread for a call.
class ThreadLimitError : public ResourceLimitError {
 public:
  using ResourceLimitError::ResourceLimitError;
};

// Throws IoError or one of these subclasses, depending on `error_number`. `operation` starts the message.
[[noreturn]] void throw_io_error(int error_number, std::string_view operation);
// The same for errno, with the message "cannot <verb> <path>".
[[noreturn]] void throw_errno(std::string_view verb, const std::filesystem::path& path);

}  // namespace pipesort::io
