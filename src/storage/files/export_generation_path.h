#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

// The files of an export at PARENT/NAME lie in PARENT/.export-ID/NAME, the directory of one generation. Its parent
// .export-ID is the generation's *container*. No function accesses a file system.
namespace pipesort::storage {

// Also begins the name of every other entry of a container.
inline constexpr std::string_view kContainerPrefix = ".export-";

std::filesystem::path make_generation_path(const std::filesystem::path& link_path, std::uint64_t generation_id);

// Returns the ID of the generation if `name` is that of a container.
std::optional<std::uint64_t> parse_container_name(std::string_view name);

// Returns the ID of the first container in `path`.
std::optional<std::uint64_t> find_generation_id(std::string_view path);

// Returns `path` without its containers, which is the path that consumers use.
std::filesystem::path strip_containers(const std::filesystem::path& path);

}  // namespace pipesort::storage
