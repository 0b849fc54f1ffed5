#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/export.pb.h"
#include "record/formats/file_encoding.h"

namespace pipesort::storage {

// Returns the name of the file that starts at the given record. Names sort in record order. The name of an object also
// has the ID of its generation, since it has no directory of its own.
std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record,
                                  const record::FileEncoding& encoding = {},
                                  std::optional<std::uint64_t> generation_id = std::nullopt);

// Returns whether make_export_file_name() can return `name` without a generation ID.
bool is_export_file_name(std::string_view name);

// Returns the generation ID with which make_export_file_name() returns `name`, if there is one.
std::optional<std::uint64_t> find_object_generation_id(std::string_view name);

// Returns the size of all files of the export.
inline std::uint64_t count_exported_bytes(const pb::ExportMarker& marker) {
  return marker.has_byte_count() ? marker.byte_count() : marker.record_count() * marker.record_size();
}

}  // namespace pipesort::storage
