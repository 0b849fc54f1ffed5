#pragma once

#include "util/config.h"

namespace pipesort::io {

// Throws InvalidInputError, also if the file cannot be read.
ConfigTable load_config_file(const std::filesystem::path& path);

}  // namespace pipesort::io
