#include "storage/input_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>

#include "io/paths.h"
#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::storage {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxListedPathCount = 100;
constexpr std::size_t kMaxListedPathSize = 1024;
constexpr int kMaxDescribedPathCount = 10;

// The names under which Hadoop, WinSCP, browsers, Flink and rclone write a file until it is complete.
constexpr std::array kUnfinishedSuffixes = {"._COPYING_", ".filepart", ".crdownload", ".inprogress", ".partial"};
constexpr std::array kAmbiguousSuffixes = {".tmp", ".part"};

// Such files lie beside most inputs, and must not displace a later data file from the list.
bool is_marker(std::string_view path) { return path.ends_with("/_SUCCESS") || path.ends_with(".crc"); }

void list_path(pb::SkippedPaths& skipped, std::string path) {
  if (path.size() > kMaxListedPathSize) path = replace_invalid_utf8(path.substr(0, kMaxListedPathSize)) + "...";
  auto& paths = *skipped.mutable_paths();
  const auto get_rank = [](const std::string& entry) {
    return std::pair<bool, std::string_view>(is_marker(entry), entry);
  };
  const auto index = std::ranges::upper_bound(std::as_const(paths), get_rank(path), {}, get_rank) - paths.cbegin();
  paths.Add(std::move(path));
  std::rotate(paths.pointer_begin() + index, paths.pointer_end() - 1, paths.pointer_end());
  if (paths.size() > kMaxListedPathCount) paths.RemoveLast();
}

bool has_entry(const fs::path& directory, std::string_view name) { return io::is_accessible(directory / name); }

}  // namespace

void add_skipped_path(pb::SkippedPaths& skipped, const std::string& path) {
  skipped.set_path_count(skipped.path_count() + 1);
  list_path(skipped, replace_invalid_utf8(path));
}

void merge_skipped_paths(pb::SkippedPaths& skipped, const pb::SkippedPaths& other, const std::string& prefix) {
  skipped.set_path_count(skipped.path_count() + other.path_count());
  for (const std::string& path : other.paths()) list_path(skipped, prefix + path);
}

std::string describe_skipped_paths(const pb::SkippedPaths& skipped) {
  const auto end = skipped.paths().begin() + std::min(skipped.paths_size(), kMaxDescribedPathCount);
  return fmt::format("skipped_count={} names begin with _ or a dot: {}{}", skipped.path_count(),
                     fmt::join(skipped.paths().begin(), end, ", "),
                     skipped.path_count() > kMaxDescribedPathCount ? ", ..." : "");
}

void reject_unfinished_file(const fs::path& path, std::string_view pattern) {
  for (const std::string_view suffix : kUnfinishedSuffixes) {
    if (!path.native().ends_with(suffix)) continue;
    throw InvalidInputError("input file {:?} is unfinished, by its suffix {}; wait for its writer, or remove it",
                            path.string(), suffix);
  }
  for (const std::string_view suffix : kAmbiguousSuffixes) {
    if (!path.native().ends_with(suffix) || pattern.ends_with(suffix)) continue;
    throw InvalidInputError(
        "input file {0:?} seems unfinished, by its suffix {1}; wait for its writer, or select it by a path or pattern "
        "that ends with {1}",
        path.string(), suffix);
  }
}

void reject_unfinished_directory(const fs::path& directory) {
  // Hadoop and Spark move their files out of _temporary one by one, and then write _SUCCESS.
  const bool is_incomplete = has_entry(directory, "_INCOMPLETE");
  if (!is_incomplete && (!has_entry(directory, "_temporary") || has_entry(directory, "_SUCCESS"))) return;
  throw InvalidInputError("input directory {:?} is unfinished: it has {}; wait for its writer, or run that again",
                          directory.string(), is_incomplete ? "_INCOMPLETE" : "_temporary but no _SUCCESS");
}

void InputCounts::add_file(const std::string& path, std::uint64_t file_record_count) {
  ++file_count;
  record_count += file_record_count;
  if (file_record_count == 0 && empty_file_count++ == 0) first_empty_path = path;
}

void validate_input_counts(std::string_view subject, const InputCounts& counts, const InputExpectation& expectation,
                           const pb::SkippedPaths& skipped) {
  const std::string skipped_note = skipped.path_count() > 0 ? "; " + describe_skipped_paths(skipped) : "";
  if (expectation.file_count && *expectation.file_count != counts.file_count) {
    throw InvalidInputError("{} file_count={} files, but expected_file_count={}{}", subject, counts.file_count,
                            *expectation.file_count, skipped_note);
  }
  if (expectation.record_count && *expectation.record_count != counts.record_count) {
    throw InvalidInputError("{} record_count={} records in file_count={} files, but expected_record_count={}{}",
                            subject, counts.record_count, counts.file_count, *expectation.record_count, skipped_note);
  }
  if (expectation.file_count && !expectation.record_count && !expectation.allows_empty_files &&
      counts.empty_file_count > 0) {
    throw InvalidInputError(
        "{} empty_file_count={} files without records, among them {}; they count toward expected_file_count={} only "
        "with --allow-empty",
        subject, counts.empty_file_count, counts.first_empty_path, *expectation.file_count);
  }
}

}  // namespace pipesort::storage
