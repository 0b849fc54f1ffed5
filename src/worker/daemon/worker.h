#pragma once

#include <filesystem>
#include <stop_token>

#include "worker/worker_config.h"

namespace pipesort::worker {

// Runs a worker with the TOML configuration at `config_path` until `stop` is requested, and then ends its tasks.
// Throws InvalidInputError for a bad configuration, and RefusedError if a resource limit is too low.
void run_worker(const std::filesystem::path& config_path, const std::stop_token& stop);

// The same without changes to the logger and the allocator, so that one process can have several workers.
void serve_worker(const WorkerConfig& config, const std::stop_token& stop);

}  // namespace pipesort::worker
