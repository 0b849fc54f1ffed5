#pragma once

#include <set>

#include "net/s3/s3_client.h"
#include "proto/export.pb.h"

namespace pipesort::worker {

// Returns the marker with `contents`, or nothing if it is not that of an export to an object store.
std::optional<pb::ExportMarker> parse_object_marker(const std::string& contents);

// Returns whether `objects`, by name, are exactly those of `marker`.
bool has_marker_objects(const pb::ExportMarker& marker, const std::map<std::string, net::ObjectVersion>& objects);

// The objects of the exports below one prefix. Each operation can be repeated, also by a stale task, because it names
// objects and uploads by their IDs. See journal/object-storage.md. Methods throw as those of S3Client do.
class ObjectExportPrefix {
 public:
  // `client` must outlive the object. `prefix` is a directory prefix.
  ObjectExportPrefix(net::S3Client& client, net::ObjectUrl prefix, std::stop_token stop)
      : client_(client), prefix_(std::move(prefix)), stop_(std::move(stop)) {}

  // Throws RefusedError if the prefix has an object that no export has written.
  pb::ObjectExportResult inspect() const;
  // Returns `task.generation` with a new upload of _SUCCESS, and with one for a rollback if it replaces a marker, or
  // nothing at all.
  pb::ObjectGeneration start_marker_uploads(const pb::ObjectExportTask& task) const;
  // Throws CorruptionError unless the store has exactly the parts of `task.uploads`.
  void check_uploads(const pb::ObjectExportTask& task) const;
  // Deletes the marker with `task.marker_etag`. Returns `task.generation` with a new upload for the rollback, because a
  // store may refuse to complete one that has begun before a deletion of its object.
  pb::ObjectGeneration remove_replaced_marker(const pb::ObjectExportTask& task) const;
  // Makes the objects of `task.uploads` visible. Throws CorruptionError if the store has other parts.
  void complete_uploads(const pb::ObjectExportTask& task) const;
  // Returns `task.generation` with a new upload whose part is `marker`. Throws unless the prefix has its objects, and
  // otherwise only replaced ones.
  pb::ObjectGeneration stage_marker(const pb::ObjectExportTask& task, pb::ExportMarker marker) const;
  // Deletes the replaced objects, which requires a staged generation, and writes `marker`. Aborts the uploads that lost
  // workers have left. Returns false if the store reports a conflict for the upload of the marker.
  bool try_publish(const pb::ObjectExportTask& task, pb::ExportMarker marker) const;
  // Finishes the publication of an abandoned generation that is staged. For any other, it aborts the uploads, deletes
  // the objects unless _SUCCESS names them, and restores the marker that it was replacing.
  void clean_generation(const pb::ExportGeneration& generation) const;

 private:
  net::ObjectUrl get_marker_url() const;
  std::string get_name(const net::ObjectUrl& url) const { return url.key.substr(prefix_.key.size()); }
  // Returns the ID in _SUCCESS, or zero.
  std::uint64_t read_published_id() const;
  // By name, without _SUCCESS. Throws RefusedError for a foreign object.
  std::map<std::string, net::ObjectVersion> list_exported_objects() const;
  net::MultipartUpload make_upload(const pb::ObjectUpload& upload) const;
  // Returns the ETags of the parts, or none if the upload has ended. Throws CorruptionError if they are not `expected`.
  std::vector<std::string> list_checked_parts(const pb::ObjectUpload& expected, const std::stop_token& stop) const;
  // By generation ID. Ignores foreign objects.
  std::map<std::uint64_t, std::uint64_t> count_objects() const;
  // Returns the text of `marker` with the ETags. Throws unless the prefix has its objects, and otherwise only those
  // that `generation` replaces.
  std::string format_checked_marker(const pb::ObjectGeneration& generation, pb::ExportMarker marker) const;
  void require_no_marker() const;
  // Returns the ID of a new upload of _SUCCESS, and the ETag of its part `text`.
  std::pair<std::string, std::string> start_marker_upload(const std::string& text) const;
  // Returns false for a conflict.
  bool try_complete_marker(const std::string& upload_id, const std::string& part_etag) const;
  // Returns the ETag of the part of the generation's _SUCCESS, or nothing if its upload has ended.
  std::optional<std::string> find_marker_part(const pb::ObjectGeneration& generation) const;
  // The same, but it uploads the part.
  std::optional<std::string> upload_marker_part(const pb::ObjectGeneration& generation, const std::string& text) const;
  // Throws RefusedError if the prefix has a marker, or objects of other generations afterwards.
  void delete_replaced_objects(std::uint64_t generation_id, const pb::ObjectGeneration& generation) const;
  void finish_publication(const pb::ExportGeneration& generation) const;
  // Returns whether the objects of an abandoned generation are garbage. Requires that its marker's upload has ended.
  bool may_delete_objects(const pb::ExportGeneration& generation) const;
  void roll_back(const pb::ExportGeneration& generation) const;
  void abort_marker_upload(const std::string& upload_id) const;
  void abort_uploads(std::uint64_t generation_id) const;
  // Deletes the objects of these generations, except those that _SUCCESS names.
  void delete_unpublished_objects(std::set<std::uint64_t> generation_ids) const;

  net::S3Client& client_;
  const net::ObjectUrl prefix_;
  const std::stop_token stop_;
};

}  // namespace pipesort::worker
