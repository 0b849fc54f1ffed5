#pragma once

#include <filesystem>
#include <string>

#include "proto/dataset_tasks.pb.h"
#include "worker/tasks/root_paths.h"

// The life cycle of an export directory: _INCOMPLETE exists from the first step until _SUCCESS has been written.
// Several workers may use the same directory at once. Failed system calls are thrown as IoError or filesystem_error.
namespace pipesort::worker {

// Returns `directory` below each of `roots`, or itself if it is absolute. Throws InvalidInputError if a result
// would lie outside the roots.
PathList resolve_export_directories(const std::filesystem::path& directory, const PathList& roots);

// Returns the name of the file that starts at the given record. Names sort in record order.
std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record);

// Returns the name under which that file is written before it is complete.
std::string make_temporary_file_name(const std::string& file_name);

// Creates the directory durably, and removes what an unfinished export or an earlier attempt of job `job_id` has left.
// Throws RefusedError if it holds another job's completed export, or files that no export wrote.
void prepare_export_directory(const std::filesystem::path& directory, const std::string& job_id);

// Writes `marker`, with the directory's file names added, as _SUCCESS in each of `directories`. Throws IoError, and
// writes none, if together they hold fewer than `min_file_count` files.
void complete_export_directories(const PathList& directories, const pb::ExportMarker& marker,
                                 std::size_t min_file_count);

}  // namespace pipesort::worker
