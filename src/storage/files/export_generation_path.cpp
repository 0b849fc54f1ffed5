#include "storage/files/export_generation_path.h"

#include "util/hex.h"
#include "util/random_id.h"

namespace pipesort::storage {

std::filesystem::path make_generation_path(const std::filesystem::path& link_path, std::uint64_t generation_id) {
  return link_path.parent_path() / fmt::format("{}{}", kContainerPrefix, format_id(generation_id)) /
         link_path.filename();
}

std::optional<std::uint64_t> parse_container_name(std::string_view name) {
  constexpr std::size_t kIdDigitCount = 16;
  if (!name.starts_with(kContainerPrefix) || name.size() != kContainerPrefix.size() + kIdDigitCount) return {};
  return parse_hex_number(name.substr(kContainerPrefix.size()));
}

std::optional<std::uint64_t> find_generation_id(std::string_view path) {
  // Most paths have none, and a dataset can have millions.
  if (path.find(kContainerPrefix) == std::string_view::npos) return std::nullopt;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    if (const std::optional<std::uint64_t> id = parse_container_name(component.native())) return id;
  }
  return std::nullopt;
}

std::filesystem::path strip_containers(const std::filesystem::path& path) {
  std::filesystem::path visible_path;
  for (const std::filesystem::path& component : path) {
    if (!parse_container_name(component.native())) visible_path /= component;
  }
  return visible_path;
}

}  // namespace pipesort::storage
