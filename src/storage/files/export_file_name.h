#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace pipesort::storage {

// Returns the name of the file that starts at the given record. Names sort in record order.
inline std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record) {
  return fmt::format("part-{:07}-{:015}.dat", partition_index, first_record);
}

// Returns whether make_export_file_name() can return `name`.
inline bool is_export_file_name(std::string_view name) {
  static const std::string kFirstName = make_export_file_name(0, 0);
  return std::ranges::equal(name, kFirstName, [](char actual, char expected) {
    return expected == '0' ? actual >= '0' && actual <= '9' : actual == expected;
  });
}

}  // namespace pipesort::storage
