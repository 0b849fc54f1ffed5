#pragma once

#include <fmt/format.h>
#include <fnmatch.h>

#include <cstdint>
#include <string>

namespace pipesort::storage {

// Returns the name of the file that starts at the given record. Names sort in record order.
inline std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record) {
  return fmt::format("part-{:07}-{:015}.dat", partition_index, first_record);
}

inline bool is_export_file_name(const std::string& name) {
  return ::fnmatch("part-[0-9]*-[0-9]*.dat", name.c_str(), 0) == 0;
}

}  // namespace pipesort::storage
