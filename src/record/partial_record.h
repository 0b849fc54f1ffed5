#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace pipesort::record {

// The number of bytes from each end of the input that describe_partial_record() makes use of.
inline constexpr std::size_t kPartialRecordContextSize = 4096;

// Describes why input of `data_size` bytes is not a whole number of records, with the values and the likely cause.
// `head` and `tail` are its first and last bytes; they may overlap or be empty, and never appear in the result.
std::string describe_partial_record(std::uint64_t data_size, std::size_t record_size, std::string_view head,
                                    std::string_view tail);

}  // namespace pipesort::record
