#include "worker/tasks/export_recognizer.h"

#include <utility>

#include "io/paths.h"
#include "storage/files/export_file_name.h"

namespace pipesort::worker {

void ExportRecognizer::set_export_ids(pb::ListedFile& listed) {
  const std::filesystem::path path = listed.file().path();
  if (!storage::is_export_file_name(path.filename().native())) return;
  if (std::exchange(directory_, path.parent_path()) != path.parent_path()) {
    marker_ = find_current_marker(directory_);
    // The file may have been reached through a symbolic link, or a removal may have begun since the walk.
    if (marker_ && !marker_->is_complete()) {
      throw InvalidInputError("input file {:?} is unfinished: its directory has {}", path.string(), marker_->name);
    }
    if (marker_) record_marker(*marker_);
  }
  if (!marker_ || !marker_->owns_file(path.filename())) return;
  listed.set_export_id(get_export_id(marker_->content));
  listed.set_export_part_id(get_export_part_id(marker_->content));
}

void ExportRecognizer::record_marker(const CurrentMarker& marker) {
  const pb::ExportMarker& content = marker.content;
  (*result_.mutable_export_file_counts())[get_export_id(content)] = content.file_count();
  (*result_.mutable_export_byte_counts())[get_export_id(content)] = storage::count_exported_bytes(content);
  for (const std::string& name : content.file_names()) {
    if (!marker.owns_file(name) || io::is_present(directory_ / name)) continue;
    (*result_.mutable_missing_export_files())[get_export_part_id(content)] = name;
  }
}

}  // namespace pipesort::worker
