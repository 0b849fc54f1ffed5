#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

// What a scenario did to one directory tree, and what it had guaranteed at each point. Paths are relative to the root.
namespace pipesort::power_loss {

// Unlike the kernel's inode numbers, these are never reused. The root directory is 0.
using InodeId = std::size_t;

// Begins the contents that stand for a symbolic link.
inline constexpr std::string_view kLinkPrefix = "symbolic link to ";

// One atomic change of a directory. A rename between two directories is two independent changes.
struct EntryChange {
  // Of one of the entries.
  std::filesystem::path path;
  InodeId directory = 0;
  // Empty for a name that was removed.
  std::map<std::string, std::optional<InodeId>> entries;
};

struct Sync {
  InodeId inode = 0;
  // Such as "small_file.cpp:60". Empty for what existed before the recording.
  std::string site;
  // Null for a directory.
  std::shared_ptr<const std::string> contents;
  bool has_name = true;
};

// A property that the file or directory at `path` must have after a power loss.
struct Guarantee {
  // Two guarantees with the same description and path must be equivalent.
  std::string description;
  std::filesystem::path path;
  // Gets the path of a copy, which may be missing and which it may change. Throws on a violation.
  std::function<void(const std::filesystem::path&)> check;
};

struct CrashPoint {
  std::string description;
  std::vector<Guarantee> guarantees;
};

struct History {
  // By InodeId.
  std::vector<bool> is_directory;
  // Of the symbolic links, each with kLinkPrefix.
  std::map<InodeId, std::shared_ptr<const std::string>> link_targets;
  std::vector<std::variant<EntryChange, Sync, CrashPoint>> events;
};

}  // namespace pipesort::power_loss
