#include "io/config_file.h"

#include "io/small_file.h"
#include "util/error.h"

namespace pipesort::io {

ConfigTable load_config_file(const std::filesystem::path& path) {
  try {
    return ConfigTable::parse(path, read_small_file(path));
  } catch (const IoError& error) {
    throw InvalidInputError("{}", error.what());
  }
}

}  // namespace pipesort::io
