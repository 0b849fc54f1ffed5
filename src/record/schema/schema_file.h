#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "proto/schema.pb.h"
#include "util/numeric.h"

namespace pipesort::record {

inline constexpr std::size_t kMaxSchemaFileBytes = 4 * kMiB;

// What the command line says about the records, beside the file.
struct SchemaFileOptions {
  // Appears in error messages.
  std::string path;
  // Zero if it is not given. For a copybook it may include a line terminator.
  std::uint32_t record_size = 0;
  // Replaces that of the file.
  std::optional<std::string> encoding;
};

// Parses the contents of a TOML file or a COBOL copybook into a valid schema. Throws InvalidInputError, which has the
// path, and the line if one is at fault.
pb::Schema parse_schema_file(std::string_view contents, const SchemaFileOptions& options);

// Returns TOML that parse_schema_file() turns into `schema`.
std::string format_schema(const pb::Schema& schema);

}  // namespace pipesort::record
