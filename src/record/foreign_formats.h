#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Recognizes content that is no sequence of fixed-size records. Random bytes match with a probability below 2^-32. Each
// result names the format and the remedy, and never quotes the data.
namespace pipesort::record {

// Recognizes compressed files and archives by `file_head`, the first bytes of the file.
std::optional<std::string> find_container_format(std::string_view file_head);

// Recognizes byte order marks, UTF-16, UTF-32 and length prefixes by `head`, the first bytes after the file's header.
std::optional<std::string> find_foreign_encoding(std::string_view head, std::size_t record_size);

}  // namespace pipesort::record
