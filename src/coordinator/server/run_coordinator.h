#pragma once

#include <filesystem>
#include <stop_token>

namespace pipesort::coordinator {

// Runs a coordinator, as leader or standby, until `stop` is requested; then resigns and returns.
// Throws InvalidInputError for a bad configuration file, and Error if a listener cannot be opened.
void run_coordinator(const std::filesystem::path& config_path, const std::stop_token& stop);

// Writes a consistent snapshot of the catalog that the coordinator configuration names to `backup_path` (mode 0600), by
// temporary file and rename. Safe while a coordinator leads. Returns the number of entries.
std::size_t back_up_catalog(const std::filesystem::path& config_path, const std::filesystem::path& backup_path);

// Loads `backup_path` into the catalog that the configuration names, under a new catalog ID. Throws RefusedError unless
// that catalog is empty and has no leader. Returns the number of entries.
std::size_t restore_catalog(const std::filesystem::path& config_path, const std::filesystem::path& backup_path);

}  // namespace pipesort::coordinator
