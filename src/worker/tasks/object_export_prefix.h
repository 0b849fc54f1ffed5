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
  // Returns `task.generation` with a new upload of _SUCCESS, and with one for a rollback if it replaces a marker.
  pb::ObjectGeneration start_marker_uploads(const pb::ObjectExportTask& task) const;
  // Throws CorruptionError unless the store has exactly the parts of `task.uploads`.
  void check_uploads(const pb::ObjectExportTask& task) const;
  // Deletes the marker with `task.marker_etag`.
  void remove_replaced_marker(const pb::ObjectExportTask& task) const;
  // Makes the objects of `task.uploads` visible. Throws CorruptionError if the store has other parts.
  void complete_uploads(const pb::ObjectExportTask& task) const;
  // If the prefix has the objects of `marker`, and otherwise only replaced ones, deletes the latter and writes
  // `marker`. Aborts the uploads that lost workers have left.
  void publish(const pb::ObjectExportTask& task, pb::ExportMarker marker) const;
  // Aborts the uploads of an abandoned generation, and deletes its objects unless _SUCCESS names them. Restores the
  // marker that it was replacing, unless the deletion of that export has begun. It deletes no replaced object, because
  // a late request or a later job may have removed the marker of an export that is still complete.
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
  // Sets the ETags in `marker`. Throws unless the prefix has its objects, and others only of `replaced_ids`.
  void check_objects(const std::set<std::uint64_t>& replaced_ids, pb::ExportMarker& marker) const;
  void require_no_marker() const;
  void write_marker(const pb::ObjectGeneration& generation, pb::ExportMarker marker) const;
  void abort_uploads(std::uint64_t generation_id) const;
  // Deletes the objects of these generations, except those that _SUCCESS names.
  void delete_unpublished_objects(std::set<std::uint64_t> generation_ids) const;

  net::S3Client& client_;
  const net::ObjectUrl prefix_;
  const std::stop_token stop_;
};

}  // namespace pipesort::worker
