#pragma once

#include <filesystem>
#include <stop_token>

namespace pipesort::worker {

// Runs a worker with the TOML configuration at `config_path` until `stop` is requested, and then ends its tasks.
// Throws InvalidInputError for a bad configuration, and RefusedError if a resource limit is too low.
void run_worker(const std::filesystem::path& config_path, const std::stop_token& stop);

}  // namespace pipesort::worker
