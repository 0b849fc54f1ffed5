#include "record/formats/file_encoding.h"

#include <strings.h>

#include "record/input_validation.h"

namespace pipesort::record {
namespace {

bool try_remove_extension(std::string_view& name, std::string_view extension) {
  if (name.size() < extension.size() ||
      strncasecmp(name.end() - extension.size(), extension.data(), extension.size()) != 0) {
    return false;
  }
  name.remove_suffix(extension.size());
  return true;
}

}  // namespace

pb::FileEncoding FileEncoding::to_message() const {
  pb::FileEncoding message;
  message.set_format(format);
  message.set_compression(compression);
  return message;
}

FileEncoding choose_file_encoding(std::string_view name, pb::FileFormat format) {
  FileEncoding encoding;
  if (try_remove_extension(name, ".gz") || try_remove_extension(name, ".gzip")) {
    encoding.compression = pb::gzip;
  } else if (try_remove_extension(name, ".zst") || try_remove_extension(name, ".zstd")) {
    encoding.compression = pb::zstd;
  }
  if (format != pb::by_extension) {
    encoding.format = format;
  } else if (try_remove_extension(name, ".csv")) {
    encoding.format = pb::csv;
  } else if (try_remove_extension(name, ".parquet")) {
    encoding.format = pb::parquet;
  }
  return encoding;
}

FileEncoding choose_input_encoding(std::string_view name, pb::FileFormat format, bool has_schema) {
  FileEncoding encoding = choose_file_encoding(name, format);
  std::string_view stem = name;
  const bool names_codec =
      format == pb::by_extension && try_remove_extension(stem, ".snappy") && try_remove_extension(stem, ".parquet");
  // A name such as a.parquet.gzip gives the codec of the pages.
  if (encoding.format == pb::parquet || names_codec) return {pb::parquet};
  if (encoding.format != pb::csv || has_schema) return encoding;
  if (format == pb::csv) throw InvalidInputError("input {}: the format csv needs --schema", name);
  encoding.format = pb::records;
  return encoding;
}

void validate_input_encoding(std::string_view name, const FileEncoding& encoding, const InputLayout& layout) {
  if (encoding.format != pb::parquet) {
    if (layout.format == pb::auto_detect) refuse_other_compression(name);
  } else if (encoding.compression != pb::uncompressed || layout.header_bytes + layout.trailer_bytes > 0) {
    throw InvalidInputError(
        "input {} is Parquet, to which --decompress, --header-bytes and --trailer-bytes do not apply", name);
  }
}

void refuse_other_compression(std::string_view name) {
  if (const FileEncoding encoding = choose_file_encoding(name);
      encoding.format == pb::parquet && encoding.compression != pb::uncompressed) {
    throw InvalidInputError("{}: a Parquet file compresses its pages, so its name cannot end in .gz or .zst", name);
  }
  for (const std::string_view extension :
       {".7z", ".br", ".bz2", ".deflate", ".lz4", ".lzma", ".lzo", ".snappy", ".tgz", ".xz", ".zip"}) {
    if (std::string_view stem = name; !try_remove_extension(stem, extension)) continue;
    throw InvalidInputError("{} has the extension {}, but only gzip (.gz) and zstd (.zst) are supported", name,
                            extension);
  }
}

std::string get_file_extensions(const FileEncoding& encoding) {
  std::string extensions = encoding.format == pb::records ? "" : "." + pb::FileFormat_Name(encoding.format);
  if (encoding.compression != pb::uncompressed && encoding.format != pb::parquet)
    extensions += encoding.compression == pb::gzip ? ".gz" : ".zst";
  return extensions;
}

pb::FileFormat parse_file_format(const std::string& text) {
  pb::FileFormat format = pb::by_extension;
  if (pb::FileFormat_Parse(text, &format) && format != pb::by_extension) return format;
  throw InvalidInputError("invalid format {:?}: expected records, csv or parquet", text);
}

pb::Compression parse_compression(const std::string& text) {
  pb::Compression compression = pb::uncompressed;
  if (text == "none" || pb::Compression_Parse(text, &compression)) return compression;
  throw InvalidInputError("invalid compression {:?}: expected gzip, zstd or none", text);
}

}  // namespace pipesort::record
