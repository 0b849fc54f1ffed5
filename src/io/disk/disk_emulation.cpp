#include "io/disk/disk_emulation.h"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "io/small_file.h"
#include "util/error.h"

namespace pipesort::io {
namespace {

// Indexed by DiskFault.
constexpr std::array<std::string_view, 5> kFaultNames = {"none", "io_error", "no_space", "hang", "write_error"};

double parse_number(const toml::node& node, std::string_view key, double maximum, const std::filesystem::path& path) {
  const std::optional<double> value = node.value<double>();
  if (value && *value >= 0 && *value <= maximum) return *value;
  throw InvalidInputError("{}: {} must be a number in [0, {}]", path.string(), key, maximum);
}

DiskFault parse_fault(const toml::node& node, const std::filesystem::path& path) {
  const auto* name = std::ranges::find(kFaultNames, node.value_or(std::string_view()));
  if (name != kFaultNames.end()) return static_cast<DiskFault>(name - kFaultNames.begin());
  throw InvalidInputError("{}: fault must be one of {}", path.string(), fmt::join(kFaultNames, ", "));
}

toml::table parse_table(std::string_view text, const std::filesystem::path& path) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InvalidInputError("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

}  // namespace

DiskEmulation parse_disk_emulation(std::string_view text, const std::filesystem::path& path) {
  DiskEmulation emulation;
  const toml::table table = parse_table(text, path);
  for (const auto& [key, node] : table) {
    if (key == "bytes_per_second") {
      emulation.bytes_per_second = parse_number(node, key, 1e15, path);
    } else if (key == "seek_seconds") {
      emulation.seek_seconds = parse_number(node, key, 3600, path);
    } else if (key == "fault") {
      emulation.fault = parse_fault(node, path);
    } else if (key == "unreadable_file") {
      if (!node.is_string()) throw InvalidInputError("{}: unreadable_file must be a string", path.string());
      emulation.unreadable_file = node.value_or(std::string());
    } else if (key == "unreadable_offset") {
      emulation.unreadable_offset = static_cast<std::uint64_t>(parse_number(node, key, 1e15, path));
    } else {
      throw InvalidInputError("{}: unknown key {}", path.string(), key.str());
    }
  }
  return emulation;
}

DiskEmulation read_disk_emulation(const std::filesystem::path& path) {
  try {
    return parse_disk_emulation(read_small_file(path), path);
  } catch (const IoError& error) {
    throw InvalidInputError("{}", error.what());
  }
}

void write_disk_emulation(const std::filesystem::path& path, const DiskEmulation& emulation) {
  std::ostringstream text;
  text << fmt::format("bytes_per_second = {}\nseek_seconds = {}\nfault = \"{}\"\n", emulation.bytes_per_second,
                      emulation.seek_seconds, kFaultNames.at(static_cast<std::size_t>(emulation.fault)));
  if (!emulation.unreadable_file.empty()) text << toml::table{{"unreadable_file", emulation.unreadable_file}} << '\n';
  if (emulation.unreadable_offset) text << "unreadable_offset = " << *emulation.unreadable_offset << '\n';
  write_file_atomically(path, text.str());
}

}  // namespace pipesort::io
