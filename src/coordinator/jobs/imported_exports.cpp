#include "coordinator/jobs/imported_exports.h"

#include <fnmatch.h>

#include <filesystem>

#include "coordinator/jobs/import_listing.h"
#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

struct ListedExport {
  std::string first_file;
  std::uint64_t file_count = 0;
  std::uint64_t byte_count = 0;
  std::set<std::string> listed_names;
  std::uint64_t listed_byte_count = 0;
  bool is_part_selected = false;
};

std::string describe_listed_file(const std::string& worker, const pb::ListedFile& listed) {
  return fmt::format("worker {} path {}", worker, listed.matched_path());
}

// Returns whether `glob`, which has matched `listed` or its directory, would match a file `name` beside it.
bool would_select_name(const std::filesystem::path& glob, const pb::ListedFile& listed, const std::string& name) {
  const auto is_match = [&](const std::string& candidate) {
    return ::fnmatch(glob.filename().c_str(), candidate.c_str(), 0) == 0;
  };
  return is_match(name) || !is_match(std::filesystem::path(listed.matched_path()).filename());
}

// An absolute pattern selects among the roots, and one such as part-0000003-* among the names.
bool selects_part_of_export(const std::filesystem::path& glob, const pb::ListedFile& listed) {
  const std::string name = std::filesystem::path(listed.matched_path()).filename();
  const record::FileEncoding encoding = record::choose_file_encoding(name);
  return glob.is_absolute() || !would_select_name(glob, listed, storage::make_export_file_name(0, 0, encoding)) ||
         !would_select_name(glob, listed, storage::make_export_file_name(999'999, 99'999'999'999'999, encoding)) ||
         !storage::is_export_file_name(name);
}

void refuse_mixed_exports(const TaskOutcomes& outcomes) {
  // By pattern and by directory below the root.
  std::map<std::pair<std::uint32_t, std::string>, std::pair<std::string, const pb::ListedFile*>> first_files;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      if (listed.export_id() == 0) continue;
      const std::pair key(listed.glob_index(), std::filesystem::path(listed.relative_path()).parent_path().string());
      const auto& [first_worker, first] = first_files.try_emplace(key, worker, &listed).first->second;
      if (first->export_id() == listed.export_id()) continue;
      throw InvalidInputError(
          "{} and {} belong to different exports, with attempt={} and attempt={}; remove the outdated one, or give "
          "each its own pattern",
          describe_listed_file(first_worker, *first), describe_listed_file(worker, listed), first->export_id(),
          listed.export_id());
    }
  }
}

void refuse_partial_exports(const std::vector<std::string>& globs, const TaskOutcomes& outcomes) {
  std::map<std::uint64_t, ListedExport> exports;
  for (const auto& [worker, outcome] : outcomes) {
    const pb::DatasetTaskResult& result = outcome.report.dataset_result();
    for (const auto& [export_id, file_count] : result.export_file_counts()) exports[export_id].file_count = file_count;
    for (const auto& [export_id, byte_count] : result.export_byte_counts()) exports[export_id].byte_count = byte_count;
    for (const pb::ListedFile& listed : result.listed_files()) {
      if (listed.export_id() == 0) continue;
      ListedExport& entry = exports[listed.export_id()];
      if (entry.first_file.empty()) entry.first_file = describe_listed_file(worker, listed);
      if (entry.listed_names.insert(std::filesystem::path(listed.file().path()).filename()).second) {
        entry.listed_byte_count += listed.file().size();
      }
      const auto missing = result.missing_export_files().find(listed.export_part_id());
      if (missing != result.missing_export_files().end() &&
          would_select_name(globs.at(listed.glob_index()), listed, missing->second)) {
        throw InvalidInputError(
            "{} belongs to an export whose file {} is missing; to import the others, pass --expect-files or "
            "--expect-records",
            describe_listed_file(worker, listed), missing->second);
      }
      entry.is_part_selected |= selects_part_of_export(globs.at(listed.glob_index()), listed);
    }
  }
  for (const auto& [export_id, entry] : exports) {
    if (entry.listed_names.empty()) continue;
    if (entry.listed_names.size() == entry.file_count && entry.listed_byte_count != entry.byte_count) {
      throw InvalidInputError(
          "{} belongs to an export with byte_count={}, but its files have {} bytes; to import them as they are, pass "
          "--expect-files or --expect-records",
          entry.first_file, entry.byte_count, entry.listed_byte_count);
    }
    if (entry.is_part_selected || entry.listed_names.size() == entry.file_count) continue;
    throw InvalidInputError(
        "{} belongs to an export with file_count={}, but the import has found {} files of it; to import just those, "
        "pass --expect-files or --expect-records",
        entry.first_file, entry.file_count, entry.listed_names.size());
  }
}

}  // namespace

std::optional<FileOfExport> find_file_of_exports(const TaskOutcomes& outcomes,
                                                 const std::set<std::uint64_t>& export_ids) {
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::ListedFile& listed : outcome.report.dataset_result().listed_files()) {
      const std::uint64_t export_id = storage::find_generation_id(listed.file().path()).value_or(0);
      if (export_ids.contains(export_id)) return FileOfExport{export_id, describe_listed_file(worker, listed)};
    }
  }
  return std::nullopt;
}

void validate_imported_exports(const pb::ImportRequest& request, const TaskOutcomes& outcomes) {
  refuse_mixed_exports(outcomes);
  if (request.workers().empty() && !has_expected_count(request)) refuse_partial_exports(list_globs(request), outcomes);
}

}  // namespace pipesort::coordinator
