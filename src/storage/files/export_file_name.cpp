#include "storage/files/export_file_name.h"

#include <algorithm>

#include "util/hex.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// Up to the generation ID or the extension.
constexpr std::size_t kExportNameStemSize = std::string_view("part-0000000-000000000000000").size();

bool is_export_name_of(std::string_view name, std::optional<std::uint64_t> generation_id) {
  const std::string first_name = make_export_file_name(0, 0, record::choose_file_encoding(name), generation_id);
  const auto matches = [](char actual, char expected) {
    return expected == '0' ? actual >= '0' && actual <= '9' : actual == expected;
  };
  return name.size() == first_name.size() && name.ends_with(first_name.substr(kExportNameStemSize)) &&
         std::equal(name.begin(), name.begin() + kExportNameStemSize, first_name.begin(), matches);
}

}  // namespace

std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record,
                                  const record::FileEncoding& encoding, std::optional<std::uint64_t> generation_id) {
  return fmt::format("part-{:07}-{:015}{}{}{}", partition_index, first_record,
                     generation_id ? "-" + format_id(*generation_id) : "", encoding.format == pb::records ? ".dat" : "",
                     record::get_file_extensions(encoding));
}

bool is_export_file_name(std::string_view name) { return is_export_name_of(name, std::nullopt); }

std::optional<std::uint64_t> find_object_generation_id(std::string_view name) {
  if (name.size() <= kExportNameStemSize) return std::nullopt;
  const std::optional<std::uint64_t> id = parse_hex_number(name.substr(kExportNameStemSize + 1, format_id(0).size()));
  return id && is_export_name_of(name, id) ? id : std::nullopt;
}

}  // namespace pipesort::storage
