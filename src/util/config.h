#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "util/clock.h"

namespace pipesort {

// One table of a TOML configuration file. Every error is an InvalidInputError that names the file, the key and the
// value. A getter without a default value requires its key. Not thread-safe.
//
//   const ConfigTable table = io::load_config_file(path);
//   config.memory_bytes = table.get_size("memory");
//   config.disk_directories = table.get_paths("disks");
//   table.reject_unknown_keys();
class ConfigTable {
 public:
  // Parses `text`, the contents of the file at `path`. Accepts CRLF line ends and a byte order mark.
  static ConfigTable parse(const std::filesystem::path& path, std::string_view text);

  bool contains(std::string_view key) const;

  std::string get_string(std::string_view key, const std::optional<std::string>& default_value = {}) const;
  bool get_bool(std::string_view key, std::optional<bool> default_value = {}) const;
  // The value must lie in [minimum, maximum].
  std::int64_t get_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum,
                           std::optional<std::int64_t> default_value = {}) const;

  // Strings in the units of util/units.h. A size may also be an integer.
  std::uint64_t get_size(std::string_view key, std::optional<std::uint64_t> default_value = {}) const;
  double get_rate(std::string_view key, std::optional<double> default_value = {}) const;
  Seconds get_duration(std::string_view key, std::optional<Seconds> default_value = {}) const;

  // Returns an absolute path. A relative value is resolved against the directory of the file.
  std::filesystem::path get_path(std::string_view key) const;

  // A missing key gives an empty vector or table.
  std::vector<std::string> get_strings(std::string_view key) const;
  std::vector<std::filesystem::path> get_paths(std::string_view key) const;
  ConfigTable get_table(std::string_view key) const;
  // For an array of tables, each of which needs its own reject_unknown_keys().
  std::vector<ConfigTable> get_tables(std::string_view key) const;

  // Throws "<file>: <key>=<value>: <reason>", for a check that the caller makes.
  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const;

  // Throws if this table, or one nested in it, has a key that no getter has read. Call it last.
  void reject_unknown_keys() const;

 private:
  struct State;
  explicit ConfigTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

// Returns `text` as a quoted TOML string.
std::string quote_toml(std::string_view text);

}  // namespace pipesort
