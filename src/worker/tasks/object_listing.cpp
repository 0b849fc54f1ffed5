#include "worker/tasks/object_listing.h"

#include <algorithm>
#include <set>

#include "net/rpc/channel.h"
#include "record/formats/file_encoding.h"
#include "record/input_validation.h"
#include "storage/files/export_file_name.h"
#include "storage/input_selection.h"
#include "util/fingerprint.h"
#include "util/natural_order.h"
#include "worker/heap_allowance.h"
#include "worker/tasks/export_marker.h"
#include "worker/tasks/glob_match.h"
#include "worker/tasks/object_export_prefix.h"
#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMaxObjectListingBytes = net::kMaxChannelMessageSize * 3 / 4;
// Of a listed file, beyond its address and its ETag.
constexpr std::size_t kObjectMatchOverheadBytes = 60;
// The match, the result and the report.
constexpr std::size_t kObjectMatchCopyCount = 6;

// By key, in input order.
using ObjectMatches = std::map<std::string, net::ObjectVersion, NaturalLess>;

// The result is empty, or ends with a slash.
std::string get_key_directory(const std::string& key) { return key.substr(0, key.rfind('/') + 1); }

std::vector<std::string> split_object_key(std::string_view key) {
  std::vector<std::string> components;
  for (std::size_t start = 0; start < key.size();) {
    const std::size_t end = std::min(key.find('/', start), key.size());
    components.emplace_back(key.substr(start, end - start));
    start = end + 1;
  }
  return components;
}

// The objects that one pattern selects.
class ObjectGlob {
 public:
  explicit ObjectGlob(const std::string& pattern)
      : pattern_(net::parse_object_url(pattern)), components_(split_object_key(pattern_.key)) {}

  bool has_wildcard() const { return wildcard_index_ != std::string::npos; }

  // Returns the start of all keys that can match.
  net::ObjectUrl get_prefix(const WorkerContext& context) const {
    if (has_wildcard()) return {pattern_.bucket, pattern_.key.substr(0, wildcard_index_)};
    // A root itself is only a directory.
    return may_access_object(context, net::Access::kRead, pattern_) ? pattern_ : pattern_.get_directory_prefix();
  }

  // Returns nothing if `key` does not match. Otherwise returns an empty string, or else the start of `key` up to the
  // end of its first component that is skipped.
  std::optional<std::string> match_key(const std::string& key) const {
    const std::vector<std::string> names = split_object_key(key);
    if (names.size() < components_.size() + (pattern_.key.ends_with('/') ? 1 : 0)) return std::nullopt;
    std::size_t end = 0;
    for (std::size_t index = 0; index < names.size(); ++index) {
      end += names[index].size() + (index > 0 ? 1 : 0);
      const bool has_component = index < components_.size();
      if (has_component && !matches_glob_component(components_[index], names[index])) return std::nullopt;
      if (storage::is_skipped_name(names[index]) && !(has_component && components_[index] == names[index]))
        return key.substr(0, end);
    }
    return "";
  }

 private:
  const net::ObjectUrl pattern_;
  const std::vector<std::string> components_;
  const std::size_t wildcard_index_ = pattern_.key.find_first_of("*?[\\");
};

// The markers of writers that move their objects into a directory one by one.
class DirectoryMarkers {
 public:
  void add_key(const std::string& key) {
    std::string directory;
    for (const std::string& name : split_object_key(key)) {
      if (name == "_temporary" || name == kIncompleteMarkerName) unfinished_markers_[directory] = name;
      if (name == kCompleteMarkerName) finished_directories_.insert(directory);
      directory += name + "/";
    }
  }

  // Throws InvalidInputError if one of `matches` lies in or below an unfinished directory.
  void reject_unfinished(const ObjectMatches& matches) const {
    for (const auto& [key, object] : matches) {
      for (std::string directory = key; !directory.empty() && !unfinished_markers_.empty();) {
        directory = get_key_directory(directory.substr(0, directory.size() - 1));
        const auto marker = unfinished_markers_.find(directory);
        if (marker == unfinished_markers_.end() || finished_directories_.contains(directory)) continue;
        throw InvalidInputError("input object {:?} is unfinished: {:?} has {} but no _SUCCESS; wait for its writer",
                                object.url.format(), directory, marker->second);
      }
    }
  }

 private:
  std::map<std::string, std::string> unfinished_markers_;
  std::set<std::string> finished_directories_;
};

// Returns why `matches` may lack objects of the export in `directory`, or an empty string. `names` are those of its
// matches that an export has written.
std::string find_export_failure(net::S3Client& client, const net::ObjectUrl& directory, std::set<std::string> names,
                                const ObjectGlob& pattern, const ObjectMatches& matches, const std::stop_token& stop) {
  const std::optional<net::SmallObject> object = client.read_small_object(directory.append(kCompleteMarkerName), stop);
  const pb::ExportMarker marker = parse_object_marker(object ? object->contents : "").value_or(pb::ExportMarker());
  for (const pb::ExportMarker::Object& expected : marker.store().objects()) {
    const net::ObjectUrl url = directory.append(expected.name());
    names.erase(expected.name());
    const auto match = matches.find(url.key);
    if (pattern.match_key(url.key) == "" && (match == matches.end() || match->second.size != expected.size()))
      return fmt::format("object {} of an export is missing, or lacks its size={}", url.format(), expected.size());
  }
  if (names.empty()) return "";
  return fmt::format("object {} belongs to an export that no _SUCCESS lists",
                     directory.append(*names.begin()).format());
}

class ObjectListing {
 public:
  ObjectListing(TaskRun& run, std::stop_token stop) : run_(run), task_(run.get_spec().list()), stop_(std::move(stop)) {}

  void add_matches(int glob_index) {
    const ObjectGlob pattern(task_.globs(glob_index));
    const net::ObjectUrl prefix = pattern.get_prefix(run_.get_context());
    const std::unique_ptr<net::S3Client> client =
        create_s3_client(run_.get_context(), net::Access::kRead, prefix, RetryLimit::kShort);
    const ObjectMatches matches = list_matches(*client, prefix, pattern);
    std::map<std::string, std::set<std::string>> exported_names;
    for (const auto& [key, object] : matches) {
      storage::reject_unfinished_file(object.url.format(), task_.globs(glob_index));
      append_match(glob_index, object);
      const std::string directory = get_key_directory(key);
      if (storage::find_object_generation_id(key.substr(directory.size())))
        exported_names[directory].insert(key.substr(directory.size()));
    }
    for (auto& [directory, names] : exported_names) {
      const std::string failure =
          find_export_failure(*client, {prefix.bucket, directory}, std::move(names), pattern, matches, stop_);
      if (!failure.empty()) result_.add_import_root_failures(failure);
    }
  }

  const pb::DatasetTaskResult& get_result() const { return result_; }

 private:
  ObjectMatches list_matches(net::S3Client& client, const net::ObjectUrl& prefix, const ObjectGlob& pattern) {
    DirectoryMarkers markers;
    if (const std::string directory = get_key_directory(prefix.key);
        pattern.has_wildcard() && directory != prefix.key) {
      client.list_objects(
          {prefix.bucket, directory + "_"}, [&](const net::ObjectVersion& object) { markers.add_key(object.url.key); },
          stop_);
    }
    ObjectMatches matches;
    std::string skipped_key;
    const auto add_object = [&](net::ObjectVersion object) {
      const std::string key = object.url.key;
      run_.add_processed_bytes(key.size());
      // A console shows such an object as a directory.
      if (object.size == 0 && key.ends_with('/')) return;
      markers.add_key(key);
      const std::optional<std::string> skipped = pattern.match_key(key);
      if (!skipped) return;
      if (skipped->empty()) {
        count_match(object);
        matches[key] = std::move(object);
      } else if (std::exchange(skipped_key, *skipped) != *skipped) {
        storage::add_skipped_path(*result_.mutable_skipped(), net::ObjectUrl{prefix.bucket, *skipped}.format());
      }
    };
    client.list_objects(prefix, add_object, stop_);
    markers.reject_unfinished(matches);
    return matches;
  }

  // Throws InvalidInputError for an address that cannot be read, and beyond the limits of a listing.
  void count_match(const net::ObjectVersion& object) {
    const std::string address = object.url.format();
    net::parse_object_url(address);
    const std::size_t size = address.size() + object.etag.size() + kObjectMatchOverheadBytes;
    listing_size_ += size;
    if (++match_count_ > kMaxMatchCount || listing_size_ > kMaxObjectListingBytes) {
      throw InvalidInputError("the patterns match more than max_file_count={} objects, or max_listing_bytes={} of keys",
                              kMaxMatchCount, kMaxObjectListingBytes);
    }
    run_.get_context().heap->add_bytes(kObjectMatchCopyCount * size, stop_);
  }

  void append_match(int glob_index, const net::ObjectVersion& object) {
    pb::DatasetTaskResult entry;
    pb::ListedFile& listed = *entry.add_listed_files();
    pb::ImportedFile& file = *listed.mutable_file();
    file.set_path(object.url.format());
    file.set_size(object.size);
    file.set_etag(object.etag);
    file.set_content_fingerprint(compute_fingerprint(object.etag));
    file.set_is_external(true);
    listed.set_glob_index(glob_index);
    const record::FileEncoding encoding =
        record::choose_input_encoding(file.path(), task_.format(), task_.has_schema());
    record::validate_input_encoding(
        file.path(), encoding,
        {run_.get_spec().record_size(), task_.header_bytes(), task_.trailer_bytes(), task_.record_format()});
    *listed.mutable_encoding() = encoding.to_message();
    *result_.mutable_serialized_listing() += entry.SerializeAsString();
  }

  TaskRun& run_;
  const pb::ListTask& task_;
  const std::stop_token stop_;
  std::size_t match_count_ = 0;
  std::size_t listing_size_ = 0;
  pb::DatasetTaskResult result_;
};

}  // namespace

void run_object_list_task(TaskRun& run, const std::stop_token& stop) {
  ObjectListing listing(run, stop);
  for (int index = 0; index < run.get_spec().list().globs_size(); ++index) listing.add_matches(index);
  run.add_result(listing.get_result());
}

}  // namespace pipesort::worker
