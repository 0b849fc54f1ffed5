#pragma once

#include <filesystem>
#include <optional>

#include "proto/dataset_tasks.pb.h"
#include "worker/tasks/export_marker.h"

namespace pipesort::worker {

// Recognizes the files of exports among those that an import lists. It reads a marker once for consecutive files of a
// directory. Not thread-safe.
class ExportRecognizer {
 public:
  // Sets the IDs of the file's export, if the _SUCCESS beside it lists it. Throws InvalidInputError and IoError.
  void set_export_ids(pb::ListedFile& listed);

  const pb::DatasetTaskResult& get_result() const { return result_; }

 private:
  void record_marker(const CurrentMarker& marker);

  std::filesystem::path directory_;
  std::optional<CurrentMarker> marker_;
  pb::DatasetTaskResult result_;
};

}  // namespace pipesort::worker
