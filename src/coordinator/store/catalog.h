#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog_store.h"
#include "proto/catalog.pb.h"
#include "util/error.h"

namespace pipesort::coordinator {

// Keys and key prefixes. proto/catalog.proto and stored_sort_progress.h describe the values.
inline constexpr const char* kCatalogHeaderKey = "header";
inline constexpr const char* kExportJobsKey = "exports";
inline constexpr std::string_view kExportPrefix = "export/";
inline constexpr std::string_view kWorkerPrefix = "worker/";
inline constexpr std::string_view kJobPrefix = "job/";
inline constexpr std::string_view kJobDetailPrefix = "job_detail/";
inline constexpr std::string_view kSortPrefix = "sort/";
inline constexpr std::string_view kSortOutputPrefix = "sort_output/";
inline constexpr std::string_view kDatasetPrefix = "dataset/";
inline constexpr std::string_view kRetiredPrefix = "retired/";
inline constexpr std::string_view kRemovalPrefix = "removal/";
inline constexpr std::string_view kTombstonePrefix = "tombstone/";
inline constexpr std::string_view kTombstoneBatchPrefix = "tombstone_batch/";
inline constexpr std::string_view kLeasePrefix = "lease/";
inline constexpr std::string_view kClientPrefix = "client/";

std::string make_catalog_key(std::string_view prefix, std::string_view name);
std::string make_catalog_key(std::string_view prefix, std::uint64_t id);

// Accepts every message that CatalogWriter can store: invalid UTF-8 in a string field, which Protocol Buffers
// serializes but does not parse, becomes U+FFFD. Throws CorruptionError.
void parse_catalog_entry(const catalog::CatalogEntries::value_type& entry, google::protobuf::Message& message);

template <typename Message>
Message parse_catalog_entry(const catalog::CatalogEntries::value_type& entry) {
  Message message;
  parse_catalog_entry(entry, message);
  return message;
}

// Removes the entries whose key starts with `prefix` from `entries`, and returns them. Throws CorruptionError.
template <typename Message>
std::vector<Message> take_catalog_entries(catalog::CatalogEntries& entries, std::string_view prefix) {
  std::vector<Message> messages;
  auto entry = entries.lower_bound(std::string(prefix));
  for (; entry != entries.end() && entry->first.starts_with(prefix); entry = entries.erase(entry)) {
    messages.push_back(parse_catalog_entry<Message>(*entry));
  }
  return messages;
}

// Collects changes, and commits them in one transaction. The state in memory may run ahead of the catalog, because a
// failed commit discards it; whatever others can observe must wait for the commit.
class CatalogWriter {
 public:
  explicit CatalogWriter(catalog::CatalogStore& store) : store_(store) {}

  void put(const std::string& key, const google::protobuf::MessageLite& value);
  void erase(const std::string& key);
  void run_after_commit(std::function<void()> effect);

  // Does not reach the store if there are no changes. Throws LeadershipLost.
  void commit();
  // For changes that are valid only together. If `stage_changes` throws, this throws LeadershipLost, so that no later
  // commit stores a part of them.
  void stage_and_commit(const std::function<void()>& stage_changes);

 private:
  catalog::CatalogStore& store_;
  catalog::CatalogEntries puts_;
  std::vector<std::string> deletes_;
  std::vector<std::function<void()>> effects_;
};

pb::CatalogHeader make_catalog_header(std::uint64_t catalog_id, std::uint64_t version = 0);

// Throws CorruptionError if the header of `entries` is missing or has another format version.
pb::CatalogHeader read_catalog_header(const catalog::CatalogEntries& entries);

}  // namespace pipesort::coordinator
