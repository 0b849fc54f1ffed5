#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "proto/dataset.pb.h"
#include "util/numeric.h"

// The rules that put and import share for which files make up an input, and whether it is complete.
namespace pipesort::storage {

// Returns whether directories and wildcards skip `name`.
inline bool is_skipped_name(std::string_view name) { return name.starts_with('_') || name.starts_with('.'); }

// Counts `path`, and lists it if it is among the most notable.
void add_skipped_path(pb::SkippedPaths& skipped, const std::string& path);

// Adds `other` to `skipped`, with `prefix` before each path.
void merge_skipped_paths(pb::SkippedPaths& skipped, const pb::SkippedPaths& other, const std::string& prefix);

// Returns the count and the first paths.
std::string describe_skipped_paths(const pb::SkippedPaths& skipped);

// Throws InvalidInputError if the name of the file at `path` says that it is still being written. `pattern` is the path
// or pattern that selected it; a suffix that finished files may also have, such as .tmp, passes if it ends with that.
void reject_unfinished_file(const std::filesystem::path& path, std::string_view pattern);

// Throws InvalidInputError if `directory` has the marker of a writer that has not finished.
void reject_unfinished_directory(const std::filesystem::path& directory);

// What the user says that a complete input has.
struct InputExpectation {
  std::optional<std::uint64_t> file_count;
  std::optional<std::uint64_t> record_count;
  bool allows_empty_files = false;
};

struct InputCounts {
  std::uint64_t file_count = 0;
  Uint128 record_count = 0;
  std::uint64_t empty_file_count = 0;
  std::string first_empty_path;

  void add_file(const std::string& path, std::uint64_t file_record_count);
};

// Throws InvalidInputError unless `counts` meet `expectation`. A file without records meets an expected file count only
// if it is allowed, or the record count is expected too. `subject` names the input, and ends with a verb.
void validate_input_counts(std::string_view subject, const InputCounts& counts, const InputExpectation& expectation,
                           const pb::SkippedPaths& skipped);

}  // namespace pipesort::storage
