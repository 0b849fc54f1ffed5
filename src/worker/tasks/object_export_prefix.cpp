#include "worker/tasks/object_export_prefix.h"

#include <algorithm>
#include <atomic>

#include "storage/files/export_file_name.h"
#include "util/concurrency/parallel.h"
#include "util/json.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"
#include "worker/tasks/export_marker.h"
#include "worker/tasks/object_export_writer.h"
#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

// These steps run without a memory budget, so they keep few connections.
constexpr std::size_t kMetadataRequestCount = 8;
// All workers clean up a generation at the same time. Each takes a random sample of this size from what remains, and
// then lists again, so that they seldom repeat each other's requests.
constexpr std::size_t kRemovalBatchSize = 256;

// Calls `remove` for the elements of `list_remaining()`, until that has none that have not been passed to it.
template <typename Element>
void remove_in_random_batches(const std::function<std::map<std::string, Element>()>& list_remaining,
                              const std::function<void(const Element&, const std::stop_token&)>& remove,
                              const std::stop_token& stop) {
  std::mt19937_64 random(generate_random_id());
  std::set<std::string> removed_keys;
  while (true) {
    std::map<std::string, Element> remaining = list_remaining();
    std::erase_if(remaining, [&](const auto& entry) { return removed_keys.contains(entry.first); });
    std::vector<std::pair<std::string, Element>> batch;
    std::sample(remaining.begin(), remaining.end(), std::back_inserter(batch),
                std::max(kRemovalBatchSize, removed_keys.size()), random);
    std::ranges::shuffle(batch, random);
    run_in_parallel(
        batch.size(), kMetadataRequestCount,
        [&](std::size_t index, const std::stop_token& thread_stop) { remove(batch[index].second, thread_stop); }, stop);
    if (batch.size() == remaining.size()) return;
    for (const auto& entry : batch) removed_keys.insert(entry.first);
  }
}

void set_rollback(const std::pair<std::string, std::string>& upload, pb::ObjectGeneration& generation) {
  if (!generation.rollback_upload_id().empty()) generation.add_superseded_upload_ids(generation.rollback_upload_id());
  generation.set_rollback_upload_id(upload.first);
  generation.set_rollback_part_etag(upload.second);
}

// Returns the ID of the rollback's upload if the generation can be published without being staged, and otherwise "".
std::string get_unstaged_rollback_id(const pb::ObjectGeneration& generation) {
  const bool requires_staging = generation.has_staged_object_count() || !generation.rollback_part_etag().empty();
  return requires_staging ? "" : generation.rollback_upload_id();
}

}  // namespace

std::optional<pb::ExportMarker> parse_object_marker(const std::string& contents) {
  try {
    auto marker = parse_json<pb::ExportMarker>(contents, UnknownFields::kIgnore);
    return marker.has_store() ? std::optional(std::move(marker)) : std::nullopt;
  } catch (const InvalidInputError&) {
    return std::nullopt;
  }
}

bool has_marker_objects(const pb::ExportMarker& marker, const std::map<std::string, net::ObjectVersion>& objects) {
  return std::cmp_equal(objects.size(), marker.store().objects_size()) &&
         std::ranges::all_of(marker.store().objects(), [&](const pb::ExportMarker::Object& expected) {
           const auto entry = objects.find(expected.name());
           return entry != objects.end() && entry->second.size == expected.size() &&
                  entry->second.etag == expected.etag();
         });
}

net::ObjectUrl ObjectExportPrefix::get_marker_url() const { return prefix_.append(kCompleteMarkerName); }

std::uint64_t ObjectExportPrefix::read_published_id() const {
  const std::optional<net::SmallObject> object = client_.read_small_object(get_marker_url(), stop_);
  const std::optional<pb::ExportMarker> marker = object ? parse_object_marker(object->contents) : std::nullopt;
  return marker ? marker->store().generation_id() : 0;
}

std::map<std::string, net::ObjectVersion> ObjectExportPrefix::list_exported_objects() const {
  std::map<std::string, net::ObjectVersion> objects;
  const auto add_object = [&](net::ObjectVersion object) {
    const std::string name = get_name(object.url);
    // A console shows an empty object with the key of the prefix as a directory.
    if ((name.empty() && object.size == 0) || name == kCompleteMarkerName) return;
    if (!storage::find_object_generation_id(name)) {
      throw RefusedError("{} holds the object {:?}, which no export has written; name an empty prefix",
                         prefix_.format(), replace_invalid_utf8(name));
    }
    objects[name] = std::move(object);
  };
  client_.list_objects(prefix_, add_object, stop_);
  return objects;
}

pb::ObjectExportResult ObjectExportPrefix::inspect() const {
  const std::map<std::string, net::ObjectVersion> objects = list_exported_objects();
  pb::ObjectExportResult result;
  std::set<std::uint64_t> generation_ids;
  for (const auto& entry : objects) generation_ids.insert(storage::find_object_generation_id(entry.first).value_or(0));
  result.mutable_generation_ids()->Assign(generation_ids.begin(), generation_ids.end());
  const std::optional<net::SmallObject> object = client_.read_small_object(get_marker_url(), stop_);
  if (!object) return result;
  std::optional<pb::ExportMarker> marker = parse_object_marker(object->contents);
  if (!marker)
    throw RefusedError("{} is the marker of another program; name an empty prefix", get_marker_url().format());
  result.set_is_intact(has_marker_objects(*marker, objects));
  result.set_marker_etag(object->etag);
  marker->mutable_store()->clear_objects();
  *result.mutable_marker() = *std::move(marker);
  return result;
}

std::pair<std::string, std::string> ObjectExportPrefix::start_marker_upload(const std::string& text) const {
  const net::MultipartUpload upload = client_.create_upload(get_marker_url(), stop_);
  try {
    return {upload.id, client_.upload_part(upload, 0, std::as_bytes(std::span(text)), stop_)};
  } catch (const net::StoreUnavailableError&) {
    throw;
  } catch (const Error&) {
    // No cleanup knows its ID, so this also follows a cancellation.
    client_.try_abort_upload(upload, {});
    throw;
  }
}

pb::ObjectGeneration ObjectExportPrefix::start_marker_uploads(const pb::ObjectExportTask& task) const {
  pb::ObjectGeneration generation = task.generation();
  const std::optional<net::SmallObject> replaced =
      task.marker_etag().empty() ? std::nullopt : client_.read_small_object(get_marker_url(), stop_);
  if (replaced && replaced->etag == task.marker_etag())
    set_rollback(start_marker_upload(replaced->contents), generation);
  if (task.marker_etag().empty() && generation.replaced_ids().empty())
    generation.set_rollback_upload_id(client_.create_upload(get_marker_url(), stop_).id);
  generation.set_marker_upload_id(client_.create_upload(get_marker_url(), stop_).id);
  return generation;
}

net::MultipartUpload ObjectExportPrefix::make_upload(const pb::ObjectUpload& upload) const {
  return {prefix_.append(upload.object().name()), upload.upload_id()};
}

std::vector<std::string> ObjectExportPrefix::list_checked_parts(const pb::ObjectUpload& expected,
                                                                const std::stop_token& stop) const {
  const net::MultipartUpload upload = make_upload(expected);
  std::vector<std::string> etags = client_.list_parts(upload, stop).value_or(std::vector<std::string>());
  if (!etags.empty() && compute_part_fingerprint(etags) != expected.part_fingerprint()) {
    throw CorruptionError("the store has other parts of {} than those that it has confirmed", upload.url.format());
  }
  return etags;
}

void ObjectExportPrefix::check_uploads(const pb::ObjectExportTask& task) const {
  const auto check_upload = [&](std::size_t index, const std::stop_token& stop) {
    const pb::ObjectUpload& expected = task.uploads(static_cast<int>(index));
    if (!list_checked_parts(expected, stop).empty()) return;
    throw CorruptionError("the store lacks the parts of {} that it has confirmed", make_upload(expected).url.format());
  };
  run_in_parallel(task.uploads_size(), kMetadataRequestCount, check_upload, stop_);
}

void ObjectExportPrefix::require_no_marker() const {
  if (!client_.read_small_object(get_marker_url(), stop_)) return;
  throw RefusedError("{} has been written during the job, or cannot be deleted", get_marker_url().format());
}

pb::ObjectGeneration ObjectExportPrefix::remove_replaced_marker(const pb::ObjectExportTask& task) const {
  // Throws for an object that no export has written. The step publish would too, but after the deletion.
  list_exported_objects();
  // A store may ignore the condition of the deletion.
  const std::optional<net::SmallObject> marker = client_.read_small_object(get_marker_url(), stop_);
  const bool is_replaced = marker && marker->etag == task.marker_etag();
  if (is_replaced) client_.delete_object(get_marker_url(), marker->etag, stop_);
  require_no_marker();
  pb::ObjectGeneration generation = task.generation();
  if (is_replaced) set_rollback(start_marker_upload(marker->contents), generation);
  return generation;
}

void ObjectExportPrefix::complete_uploads(const pb::ObjectExportTask& task) const {
  const auto complete_upload = [&](std::size_t index, const std::stop_token& stop) {
    const pb::ObjectUpload& expected = task.uploads(static_cast<int>(index));
    // An earlier task may have completed it. The step publish notices a missing object.
    if (const std::vector<std::string> etags = list_checked_parts(expected, stop); !etags.empty())
      client_.try_complete_upload(make_upload(expected), etags, /*is_exclusive=*/false, stop);
  };
  run_in_parallel(task.uploads_size(), kMetadataRequestCount, complete_upload, stop_);
}

std::map<std::uint64_t, std::uint64_t> ObjectExportPrefix::count_objects() const {
  std::map<std::uint64_t, std::uint64_t> counts;
  const auto add_object = [&](const net::ObjectVersion& object) {
    if (const std::optional<std::uint64_t> id = storage::find_object_generation_id(get_name(object.url))) ++counts[*id];
  };
  client_.list_objects(prefix_, add_object, stop_);
  return counts;
}

std::string ObjectExportPrefix::format_checked_marker(const pb::ObjectGeneration& generation,
                                                      pb::ExportMarker marker) const {
  const std::set<std::uint64_t> replaced_ids(generation.replaced_ids().begin(), generation.replaced_ids().end());
  std::map<std::string, net::ObjectVersion> objects = list_exported_objects();
  std::erase_if(objects, [&](const auto& entry) {
    return replaced_ids.contains(storage::find_object_generation_id(entry.first).value_or(0));
  });
  for (pb::ExportMarker::Object& object : *marker.mutable_store()->mutable_objects()) {
    const auto entry = objects.find(object.name());
    if (entry == objects.end() || entry->second.size != object.size()) {
      throw Error(ErrorCode::kFailed, "the store lacks object {} with size={}, whose parts it has confirmed",
                  prefix_.append(object.name()).format(), object.size());
    }
    object.set_etag(entry->second.etag);
  }
  if (!has_marker_objects(marker, objects)) {
    throw RefusedError("{} has received the objects of another export during the job", prefix_.format());
  }
  return format_json(marker) + "\n";
}

pb::ObjectGeneration ObjectExportPrefix::stage_marker(const pb::ObjectExportTask& task, pb::ExportMarker marker) const {
  pb::ObjectGeneration generation = task.generation();
  generation.set_staged_object_count(marker.store().objects_size());
  generation.add_superseded_upload_ids(generation.marker_upload_id());
  require_no_marker();
  generation.set_marker_upload_id(start_marker_upload(format_checked_marker(generation, std::move(marker))).first);
  return generation;
}

std::optional<std::string> ObjectExportPrefix::find_marker_part(const pb::ObjectGeneration& generation) const {
  const std::optional<std::vector<std::string>> etags =
      client_.list_parts({get_marker_url(), generation.marker_upload_id()}, stop_);
  return etags && !etags->empty() ? std::optional(etags->front()) : std::nullopt;
}

std::optional<std::string> ObjectExportPrefix::upload_marker_part(const pb::ObjectGeneration& generation,
                                                                  const std::string& text) const try {
  return client_.upload_part({get_marker_url(), generation.marker_upload_id()}, 0, std::as_bytes(std::span(text)),
                             stop_);
} catch (const net::StoreRefusalError& error) {
  if (error.is_missing_upload()) return std::nullopt;
  throw;
}

bool ObjectExportPrefix::try_complete_marker(const std::string& upload_id, const std::string& part_etag) const try {
  client_.try_complete_upload({get_marker_url(), upload_id}, {part_etag}, /*is_exclusive=*/true, stop_);
  return true;
} catch (const net::StoreRefusalError& error) {
  if (error.is_conflict()) return false;
  throw;
}

void ObjectExportPrefix::delete_replaced_objects(std::uint64_t generation_id,
                                                 const pb::ObjectGeneration& generation) const {
  if (generation.replaced_ids().empty()) return;
  require_no_marker();
  delete_unpublished_objects({generation.replaced_ids().begin(), generation.replaced_ids().end()});
  if (const auto counts = count_objects(); counts.size() > counts.count(generation_id))
    throw RefusedError("{} still has the objects of another export", prefix_.format());
}

bool ObjectExportPrefix::try_publish(const pb::ObjectExportTask& task, pb::ExportMarker marker) const {
  const pb::ObjectGeneration& generation = task.generation();
  const std::string rollback_id = get_unstaged_rollback_id(generation);
  const auto try_finish = [&] {
    if (read_published_id() != task.generation_id()) return false;
    abort_marker_upload(rollback_id);
    return true;
  };
  abort_uploads(task.generation_id());
  if (try_finish()) return true;
  // If the marker's upload is still open after this listing, the listing has no upload of a later job.
  const std::vector<net::MultipartUpload> marker_uploads = client_.list_uploads(get_marker_url(), stop_);
  const std::optional<std::string> part_etag =
      generation.has_staged_object_count()
          ? find_marker_part(generation)
          : upload_marker_part(generation, format_checked_marker(generation, std::move(marker)));
  if (part_etag) {
    // These are rollbacks, superseded uploads, and what tasks have left whose result was lost.
    for (const net::MultipartUpload& other : marker_uploads) {
      if (other.url == get_marker_url() && other.id != generation.marker_upload_id() && other.id != rollback_id)
        abort_marker_upload(other.id);
    }
    delete_replaced_objects(task.generation_id(), generation);
    if (!try_complete_marker(generation.marker_upload_id(), *part_etag)) return false;
  }
  if (try_finish()) return true;
  throw RefusedError("another program has written {}, or aborted its upload", get_marker_url().format());
}

void ObjectExportPrefix::clean_generation(const pb::ExportGeneration& generation) const {
  const pb::ObjectGeneration& objects = generation.objects();
  for (const std::string& upload_id : objects.superseded_upload_ids()) abort_marker_upload(upload_id);
  // A user or a later job may have deleted staged objects.
  if (objects.has_staged_object_count() && count_objects()[generation.id()] == objects.staged_object_count())
    return finish_publication(generation);
  roll_back(generation);
}

void ObjectExportPrefix::finish_publication(const pb::ExportGeneration& generation) const {
  const pb::ObjectGeneration& objects = generation.objects();
  abort_marker_upload(objects.rollback_upload_id());
  abort_uploads(generation.id());
  // The upload has ended before a later job changes the prefix, so a late cleanup deletes nothing.
  const std::optional<std::string> part_etag = find_marker_part(objects);
  if (!part_etag) return;
  try {
    delete_replaced_objects(generation.id(), objects);
    try_complete_marker(objects.marker_upload_id(), *part_etag);
  } catch (const RefusedError& error) {
    // Another worker has finished, or another program writes to the prefix.
    spdlog::debug("export_publication_skipped error={}", quote_log_value(error.what()));
  }
  abort_marker_upload(objects.marker_upload_id());
}

// A missing _SUCCESS proves nothing once a later job may have deleted it. Such a job first completes this cleanup,
// which ends the rollback's upload. So that upload must still be open after _SUCCESS has been read.
bool ObjectExportPrefix::may_delete_objects(const pb::ExportGeneration& generation) const {
  const std::string rollback_id = get_unstaged_rollback_id(generation.objects());
  if (rollback_id.empty()) return true;
  if (read_published_id() == generation.id()) return false;
  return std::ranges::count(client_.list_uploads(get_marker_url(), stop_), rollback_id, &net::MultipartUpload::id) > 0;
}

// It deletes no replaced object, because a late request or a later job may have removed the marker of an export that is
// still complete.
void ObjectExportPrefix::roll_back(const pb::ExportGeneration& generation) const {
  const pb::ObjectGeneration& objects = generation.objects();
  // From here on, no task can publish the generation, or add an object to it.
  abort_marker_upload(objects.marker_upload_id());
  abort_uploads(generation.id());
  if (may_delete_objects(generation)) delete_unpublished_objects({generation.id()});
  if (!objects.rollback_part_etag().empty() && !client_.read_small_object(get_marker_url(), stop_))
    try_complete_marker(objects.rollback_upload_id(), objects.rollback_part_etag());
  abort_marker_upload(objects.rollback_upload_id());
}

void ObjectExportPrefix::abort_marker_upload(const std::string& upload_id) const {
  if (!upload_id.empty()) client_.try_abort_upload({get_marker_url(), upload_id}, stop_);
}

void ObjectExportPrefix::abort_uploads(std::uint64_t generation_id) const {
  const auto list_uploads = [&] {
    std::map<std::string, net::MultipartUpload> uploads;
    for (const net::MultipartUpload& upload : client_.list_uploads(prefix_, stop_)) {
      if (storage::find_object_generation_id(get_name(upload.url)) == generation_id) uploads[upload.id] = upload;
    }
    return uploads;
  };
  remove_in_random_batches<net::MultipartUpload>(list_uploads,
                                                 std::bind_front(&net::S3Client::try_abort_upload, &client_), stop_);
}

void ObjectExportPrefix::delete_unpublished_objects(std::set<std::uint64_t> generation_ids) const {
  generation_ids.erase(read_published_id());
  const auto list_objects = [&] {
    std::map<std::string, net::ObjectUrl> urls;
    const auto add_object = [&](const net::ObjectVersion& object) {
      const std::optional<std::uint64_t> id = storage::find_object_generation_id(get_name(object.url));
      if (id && generation_ids.contains(*id)) urls[object.url.key] = object.url;
    };
    client_.list_objects(prefix_, add_object, stop_);
    return urls;
  };
  remove_in_random_batches<net::ObjectUrl>(
      list_objects,
      [this](const net::ObjectUrl& url, const std::stop_token& stop) { client_.delete_object(url, /*etag=*/"", stop); },
      stop_);
}

}  // namespace pipesort::worker
