#pragma once

#include <filesystem>

namespace pipesort {

// Runs a worker with the TOML configuration at `config_path` until SIGTERM or SIGINT. Call it before any other thread
// is started. Throws InvalidInputError for a bad configuration, and RefusedError if a resource limit is too low.
void run_worker(const std::filesystem::path& config_path);

}  // namespace pipesort
