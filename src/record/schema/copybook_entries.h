#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pipesort::record {

enum class CobolUsage : std::uint8_t {
  kDisplay,
  // COMP, COMP-4 and BINARY.
  kBinary,
  // COMP-5.
  kNativeBinary,
  // COMP-X.
  kMinimalBinary,
  kPacked,
  kFloat,
  kDouble,
  // NATIONAL and DISPLAY-1.
  kDoubleByte,
};

struct CobolSign {
  bool is_leading = false;
  bool is_separate = false;
};

// The clauses of a data description entry that affect the layout. Keywords and pictures are in uppercase.
struct CopybookEntry {
  std::size_t line_number = 0;
  int level = 0;
  // Empty for a FILLER.
  std::string name;
  std::string picture;
  std::string redefined_name;
  std::optional<CobolUsage> usage;
  std::optional<CobolSign> sign;
  std::optional<std::uint32_t> occurrence_count;
  bool is_synchronized = false;
};

// Returns the entries of levels 1 to 49 of a copybook in free or fixed format. Throws InvalidInputError with `path` and
// the line.
std::vector<CopybookEntry> parse_copybook_entries(const std::string& path, std::string_view text);

}  // namespace pipesort::record
