#pragma once

#include <string>
#include <string_view>

#include "proto/file_format.pb.h"

// The format and the compression of users' files, which follow from the extensions of their names, in any case.
namespace pipesort::record {

struct InputLayout;

struct FileEncoding {
  // Never by_extension.
  pb::FileFormat format = pb::records;
  pb::Compression compression = pb::uncompressed;

  bool operator==(const FileEncoding&) const = default;
  // Returns whether the bytes of the file are the records.
  bool is_plain() const { return *this == FileEncoding(); }

  static FileEncoding from_message(const pb::FileEncoding& message) {
    return {message.format(), message.compression()};
  }
  pb::FileEncoding to_message() const;
};

// Returns the encoding of a name such as feed.csv.gz. `format` overrides the name's, unless it is by_extension.
FileEncoding choose_file_encoding(std::string_view name, pb::FileFormat format = pb::by_extension);

// The same for an input. Without a schema, the extension .csv does not count, so such a file must consist of lines of
// the record size. Throws InvalidInputError for the format csv without a schema.
FileEncoding choose_input_encoding(std::string_view name, pb::FileFormat format, bool has_schema);

// Throws InvalidInputError if the input file `name` cannot be read with `encoding` and `layout`.
void validate_input_encoding(std::string_view name, const FileEncoding& encoding, const InputLayout& layout);

// Throws InvalidInputError if `name` has the extension of a compression that cannot be read or written.
void refuse_other_compression(std::string_view name);

// Returns the extensions of `encoding`, such as ".csv.gz". The format `records` has none.
std::string get_file_extensions(const FileEncoding& encoding);

// These parse the values of --format and --compression. They throw InvalidInputError.
pb::FileFormat parse_file_format(const std::string& text);
pb::Compression parse_compression(const std::string& text);

}  // namespace pipesort::record
