#pragma once

#include "cli/argument_parsers.h"
#include "cli/command.h"
#include "record/formats/file_encoding.h"
#include "util/units.h"

// The options of the commands that read users' files.
namespace pipesort::cli {

// Adds --header-bytes, --trailer-bytes and --record-format.
template <typename SetHeader, typename SetTrailer, typename SetFormat>
void add_layout_options(Command command, SetHeader set_header, SetTrailer set_trailer, SetFormat set_format) {
  command.add_option("--header-bytes", "SIZE", "Skip this much at the start of each file",
                     [set_header](const std::string& value) { set_header(parse_exact_size(value)); });
  command.add_option("--trailer-bytes", "SIZE", "Skip this much at the end of each file",
                     [set_trailer](const std::string& value) { set_trailer(parse_exact_size(value)); });
  command.add_option("--record-format", "FORMAT",
                     "binary, lines (each record ends with a line terminator) or auto (default)",
                     [set_format](const std::string& value) { set_format(parse_record_format(value)); });
}

// Adds them for a struct with the members header_bytes, trailer_bytes and record_format.
template <typename Options>
void add_layout_options(Command command, Options& options) {
  add_layout_options(
      command, [&options](std::uint64_t size) { options.header_bytes = size; },
      [&options](std::uint64_t size) { options.trailer_bytes = size; },
      [&options](pb::RecordFormat format) { options.record_format = format; });
}

inline void add_decompress_option(Command command, std::optional<pb::Compression>& compression) {
  command.add_option("--decompress", "gzip|zstd|none",
                     "Of all inputs, such as stdin (default: by the extensions .gz and .zst)", compression,
                     record::parse_compression);
}

}  // namespace pipesort::cli
