#include "coordinator/store/stored_sort_progress.h"

namespace pipesort::coordinator {

std::optional<pb::SortProgress> StoredSortProgress::parse(const catalog::CatalogEntries& entries,
                                                          const std::string& job_key) {
  const auto entry = entries.find(make_catalog_key(kSortPrefix, job_key));
  if (entry == entries.end()) return std::nullopt;
  auto progress = parse_catalog_entry<pb::SortProgress>(*entry);
  // Releases up to 0.5.0 have only the first entry, with the output in it.
  if (const auto output = entries.find(make_catalog_key(kSortOutputPrefix, job_key)); output != entries.end())
    progress.MergeFrom(parse_catalog_entry<pb::SortProgress>(*output));
  return progress;
}

void StoredSortProgress::stage_put(CatalogWriter& catalog, const std::string& job_key, pb::SortProgress progress) {
  pb::SortProgress output;
  output.mutable_finished_ranges()->Swap(progress.mutable_finished_ranges());
  output.mutable_parity_groups()->Swap(progress.mutable_parity_groups());
  catalog.put(make_catalog_key(kSortPrefix, job_key), progress);
  std::string serialized = output.SerializeAsString();
  if (serialized == serialized_output_) return;
  serialized_output_ = std::move(serialized);
  catalog.put(make_catalog_key(kSortOutputPrefix, job_key), output);
}

void StoredSortProgress::stage_erase(CatalogWriter& catalog, const std::string& job_key) {
  catalog.erase(make_catalog_key(kSortPrefix, job_key));
  catalog.erase(make_catalog_key(kSortOutputPrefix, job_key));
  serialized_output_.reset();
}

}  // namespace pipesort::coordinator
