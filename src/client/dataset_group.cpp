#include "client/dataset_group.h"

#include <deque>
#include <utility>

#include "client/api_client.h"
#include "record/schema/schema.h"
#include "util/concurrency/parallel.h"
#include "util/name_pattern.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kLookupReaderBytes = 32 * kMaxFetchBytes;
constexpr std::size_t kFrameIndexReaderBytes = kMiB;
constexpr std::size_t kLeaseThreadCount = 16;
constexpr int kMaxListingCount = 5;

}  // namespace

DatasetGroup::DatasetGroup(ApiClient& api, const storage::StorageContext& context, const DownloadOptions& options,
                           const std::stop_token& stop)
    : context_(context) {
  if (!is_name_pattern(options.name)) {
    datasets_.push_back(std::make_unique<PinnedDataset>(api, context, options.name, /*dataset_id=*/std::nullopt, stop));
  } else if (options.partition_index) {
    throw InvalidInputError("--partition needs the name of one dataset, and not a pattern");
  }
  for (int listing_count = 1; datasets_.empty(); ++listing_count) {
    try {
      datasets_ = pin_matches(api, options.name, stop);
    } catch (const StaleDatasetError& error) {
      if (listing_count == kMaxListingCount)
        throw RefusedError("the datasets that match {} keep changing: {}", options.name, error.what());
    }
  }
  combine_headers(options);
}

// The generations of one listing are consistent, so each lease must be for the listed one.
DatasetGroup::Datasets DatasetGroup::pin_matches(ApiClient& api, const std::string& pattern,
                                                 const std::stop_token& stop) const {
  const pb::DatasetList list = api.list_datasets(stop);
  std::vector<std::string> names;
  std::map<std::string, std::uint64_t> ids_by_name;
  for (const pb::DatasetStatus& status : list.datasets())
    ids_by_name[names.emplace_back(status.name())] = status.dataset_id();
  names = expand_name_pattern(pattern, names);
  Datasets datasets(names.size());
  for (std::size_t first = 0; first < names.size(); first += kLeaseThreadCount) {
    for (const std::unique_ptr<PinnedDataset>& dataset : std::span(datasets).first(first)) dataset->renew_if_due(stop);
    // A lease keeps the token with which it was acquired, so it must not be that of a thread.
    const auto pin = [&](std::size_t offset, const std::stop_token& /*thread_stop*/) {
      const std::string& name = names[first + offset];
      datasets[first + offset] = std::make_unique<PinnedDataset>(api, context_, name, ids_by_name.at(name), stop);
    };
    run_in_parallel(std::min(kLeaseThreadCount, names.size() - first), kLeaseThreadCount, pin, stop);
  }
  return datasets;
}

void DatasetGroup::combine_headers(const DownloadOptions& options) {
  const pb::DatasetHeader& first = datasets_.front()->get_manifest().header();
  header_ = first;
  header_.set_name(options.name);
  const std::optional<pb::Schema> own_schema =
      options.load_schema ? options.load_schema(first.record_size()) : std::nullopt;
  record::SchemaChoice choice;
  for (const std::unique_ptr<PinnedDataset>& dataset : datasets_) {
    const pb::DatasetHeader& header = dataset->get_manifest().header();
    if (header.record_size() != first.record_size()) {
      throw InvalidInputError("dataset {} has record_size={}, but dataset {} has record_size={}", header.name(),
                              header.record_size(), first.name(), first.record_size());
    }
    if (record::convert_key_fields(header.key()) != record::convert_key_fields(first.key()))
      throw InvalidInputError("datasets {} and {} are not sorted by the same key", first.name(), header.name());
    // Older datasets may have been sorted by the same fields before these had names.
    for (int index = 0; index < header.key_size(); ++index) {
      if (header.key(index).has_name()) header_.mutable_key(index)->set_name(header.key(index).name());
    }
    if (!own_schema) choice.add_input(header);
  }
  if (const std::optional<pb::Schema>& schema = own_schema ? own_schema : choice.get_schema())
    *header_.mutable_schema() = *schema;
}

void DatasetGroup::run_with_retries(std::span<const std::unique_ptr<PinnedDataset>> datasets,
                                    const std::function<void()>& read, const std::uint64_t& position,
                                    const std::stop_token& stop) {
  for (std::optional<std::uint64_t> failed_position;;) {
    for (const std::unique_ptr<PinnedDataset>& dataset : datasets) dataset->get_sources()->lease->throw_if_refused();
    try {
      return read();
    } catch (const UnavailableError&) {
      if (std::exchange(failed_position, position) == position) throw;
    }
    for (const std::unique_ptr<PinnedDataset>& dataset : datasets) dataset->refresh(stop);
  }
}

void DatasetGroup::read_with_retries(std::size_t index, const std::function<void(const Sources&)>& read,
                                     const std::uint64_t& position, const std::stop_token& stop) const {
  run_with_retries(
      {&datasets_[index], 1}, [&] { read(*datasets_[index]->get_sources()); }, position, stop);
}

std::unique_ptr<storage::PartitionReader> DatasetGroup::create_reader(
    const Sources& sources, const pb::Partition& partition, std::uint64_t first_record, std::uint64_t record_count,
    std::size_t memory_bytes, const std::stop_token& stop) const {
  const storage::PartitionReader::Options options{.dataset_id = sources.manifest->header().dataset_id(),
                                                  .record_size = header_.record_size(),
                                                  .first_record = first_record,
                                                  .record_count = record_count,
                                                  .memory_bytes = memory_bytes,
                                                  .parity = sources.parity,
                                                  .frame_indexes = &frame_indexes_,
                                                  .decoding_threads = &get_decoding_threads()};
  return std::make_unique<storage::PartitionReader>(context_, options, partition, sources.addresses, stop);
}

std::string DatasetGroup::read_range(const Sources& sources, const pb::Partition& partition, std::uint64_t first_record,
                                     std::uint64_t record_count, const std::stop_token& stop) const {
  const auto reader = create_reader(sources, partition, first_record, record_count, kLookupReaderBytes, stop);
  std::string records;
  while (const Buffer buffer = reader->read_next(stop))
    records.append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
  return records;
}

std::string DatasetGroup::fetch_records(std::size_t index, const RecordRange& range,
                                        const std::stop_token& stop) const {
  std::string records;
  const auto fetch = [&](const Sources& sources) {
    records = read_range(sources, sources.manifest->partitions(range.partition_index), range.first_record,
                         range.record_count, stop);
  };
  read_with_retries(index, fetch, /*position=*/0, stop);
  return records;
}

std::vector<std::vector<FoundRecords>> DatasetGroup::select_records(const DownloadOptions& options,
                                                                    const std::stop_token& stop) {
  const auto run_search = [&](const std::function<void(KeySearches&)>& search, const std::uint64_t& position) {
    const auto search_current_sources = [&] {
      KeySearches searches;
      for (const std::unique_ptr<PinnedDataset>& dataset : datasets_) {
        const std::shared_ptr<const Sources> sources = dataset->get_sources();
        searches.emplace_back(
            *sources->manifest, [this, sources](auto&&... arguments) { return read_range(*sources, arguments...); },
            [this, sources](const pb::Partition& partition, std::uint64_t first_record, std::uint64_t record_count,
                            const std::stop_token& read_stop) {
              create_reader(*sources, partition, first_record, record_count, kFrameIndexReaderBytes, read_stop)
                  ->load_frame_indexes(read_stop);
            });
      }
      search(searches);
    };
    run_with_retries(datasets_, search_current_sources, position, stop);
  };
  std::vector<int> partition_counts;
  for (const std::unique_ptr<PinnedDataset>& dataset : datasets_)
    partition_counts.push_back(dataset->get_manifest().partitions_size());
  return client::select_records(header_, partition_counts, options, run_search, stop);
}

void DatasetGroup::visit_leases(const std::function<void(const Lease&)>& visit) const {
  const auto visit_index = [&](std::size_t index, const std::stop_token& /*thread_stop*/) {
    visit(*datasets_[index]->get_sources()->lease);
  };
  datasets_.size() == 1 ? visit_index(0, {}) : run_in_parallel(datasets_.size(), kLeaseThreadCount, visit_index);
}

void DatasetGroup::renew_leases(const std::stop_token& stop) const {
  visit_leases([&](const Lease& lease) { lease.renew(stop); });
}

void DatasetGroup::release_leases() const {
  visit_leases([](const Lease& lease) {
    lease.release();
    lease.throw_if_refused();
  });
}

}  // namespace pipesort::client
