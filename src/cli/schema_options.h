#pragma once

#include <optional>

#include "cli/command.h"
#include "record/schema/schema_file.h"

namespace pipesort::cli {

// The options --schema and --encoding.
class SchemaOptions {
 public:
  // `purpose` continues the help of --schema. The object must outlive the parser.
  void declare(Command command, const std::string& purpose);

  bool is_given() const { return !file_.path.empty(); }

  // Returns nothing without --schema. `record_size` is zero if the schema determines it. Throws InvalidInputError.
  std::optional<pb::Schema> load(std::uint32_t record_size) const;

 private:
  record::SchemaFileOptions file_;
  std::string contents_;
};

// Returns the contents of the file that an option names, or of stdin for "-". Throws InvalidInputError if it cannot be
// read or has more than `max_size` bytes.
std::string read_option_file(const std::string& path, std::size_t max_size);

}  // namespace pipesort::cli
