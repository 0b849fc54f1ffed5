#include "record/formats/input_source.h"

#include "io/output_path.h"

namespace pipesort::record {

InputSource inspect_input_source(const std::string& path, const struct stat& status, const InputLayout& layout,
                                 const std::shared_ptr<const DecodeOptions>& decoding) {
  // GCC 12 destroys a nested aggregate twice if a later initializer throws.
  const FileEncoding encoding = decoding->choose_encoding(path);
  InputSource input{.file = {path, layout}, .encoding = encoding, .decoding = decoding};
  if (path != "-" && S_ISREG(status.st_mode)) {
    io::reject_consumed_descriptor(path);
    input.status = io::convert_status(status);
    input.file.size = status.st_size;
  }
  if (input.has_known_size()) {
    input.file = inspect_input_file(path, status.st_size, layout);
  } else {
    validate_stream_layout(path, layout);
  }
  if (input.status) {
    validate_input_encoding(path, encoding, layout);
  } else if (encoding.format == pb::parquet) {
    throw InvalidInputError("{} is a stream, but Parquet is read from its end; save it as a file", input.get_name());
  }
  return input;
}

struct stat VisitedPaths::visit_path(const std::string& path) {
  io::reject_url(path, "input");
  struct stat status {};
  io::FileSystem& file_system = io::get_file_system();
  if (path == "-" ? file_system.fstat(STDIN_FILENO, status) != 0
                  : file_system.stat(path, status) != 0 || file_system.access(path, R_OK) != 0) {
    throw InvalidInputError("cannot read input {}: {}", path, describe_errno());
  }
  if (path != "-") io::reject_internal_descriptor(path);
  const auto [entry, is_new] = paths_by_inode_.try_emplace({status.st_dev, status.st_ino}, path);
  if (!is_new) {
    throw InvalidInputError("input {} and input {} are the same file, inode={}, which would be read twice",
                            entry->second, path, status.st_ino);
  }
  return status;
}

}  // namespace pipesort::record
