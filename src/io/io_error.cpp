#include "io/io_error.h"

namespace pipesort::io {

void throw_io_error(int error_number, std::string_view operation) {
  const std::string message = fmt::format("{}: {}", operation, describe_errno(error_number));
  switch (error_number) {
    case ENOSPC:
    case EDQUOT:
      throw NoSpaceError("{}", message);
    case EIO:
    case ENODEV:
    case ENXIO:
    case EROFS:
    case EUCLEAN:
      throw DiskFailedError("{}", message);
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      throw ResourceLimitError("{}", message);
    default:
      throw IoError("{}", message);
  }
}

void throw_errno(std::string_view verb, const std::filesystem::path& path) {
  const int error_number = errno;
  throw_io_error(error_number, fmt::format("cannot {} {}", verb, path.string()));
}

}  // namespace pipesort::io
