#include "cli/schema_options.h"

#include "cli/argument_parsers.h"
#include "io/output_path.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "record/schema/text_encoding.h"
#include "util/error.h"

namespace pipesort::cli {

void SchemaOptions::declare(Command command, const std::string& purpose) {
  command.add_option("--schema", "FILE", "A TOML file or COBOL copybook that names the fields" + purpose,
                     [this](const std::string& path) {
                       file_.path = parse_nonempty_string(path);
                       contents_ = read_option_file(path, record::kMaxSchemaFileBytes);
                     });
  command.add_option(
      "--encoding", "NAME", "Of the schema's text fields: utf-8 (default), ebcdic, or a code page such as cp1047",
      file_.encoding,
      [](const std::string& name) { return record::TextEncoding::get(parse_nonempty_string(name)).get_name(); });
}

std::optional<pb::Schema> SchemaOptions::load(std::uint32_t record_size) const {
  if (!is_given() && file_.encoding) throw InvalidInputError("--encoding requires --schema");
  if (!is_given()) return std::nullopt;
  return record::parse_schema_file(contents_, {file_.path, record_size, file_.encoding});
}

std::string read_option_file(const std::string& path, std::size_t max_size) try {
  const bool is_stdin = io::is_standard_input(path);
  if (!is_stdin) io::reject_consumed_descriptor(path);
  const FileDescriptor file =
      is_stdin ? FileDescriptor(::dup(STDIN_FILENO)) : io::get_file_system().open(path, O_RDONLY, 0);
  if (!file) io::throw_errno("open", path);
  return io::read_until_end(file, is_stdin ? "stdin" : path, max_size);
} catch (const IoError& error) {
  throw InvalidInputError("{}", error.what());
}

}  // namespace pipesort::cli
