#pragma once

#include <filesystem>

namespace pipesort::client {

// Removes the mount that a killed `pipesort mount` has left on `directory`. Then throws InvalidInputError unless that
// is an empty directory.
void prepare_mount_point(const std::filesystem::path& directory);

}  // namespace pipesort::client
