#pragma once

#include "client/pinned_dataset.h"
#include "client/record_selection.h"
#include "storage/partition/frame_index_cache.h"

namespace pipesort::client {

// The dataset that a download names, or all that its pattern matches, pinned as they were at one moment. Thread-safe.
class DatasetGroup {
 public:
  using Sources = PinnedDataset::Sources;

  // The referents of `api` and `context` must outlive the object. Throws NotFoundError, InvalidInputError if the
  // datasets differ in record size, key or schema, and like ApiClient.
  DatasetGroup(ApiClient& api, const storage::StorageContext& context, const DownloadOptions& options,
               const std::stop_token& stop);

  // The datasets are in the natural order of their names.
  std::size_t get_size() const { return datasets_.size(); }
  const PinnedDataset& get_dataset(std::size_t index) const { return *datasets_[index]; }
  // That of the first dataset, with the name and the schema that the options select.
  const pb::DatasetHeader& get_header() const { return header_; }

  // Calls `read`, and after each failure again with the current sources: a connection may have broken, a worker may
  // have returned, or a repair may have moved a file. `read` advances `position`. The second failure at one position is
  // final.
  void read_with_retries(std::size_t index, const std::function<void(const Sources&)>& read,
                         const std::uint64_t& position, const std::stop_token& stop) const;

  std::unique_ptr<storage::PartitionReader> create_reader(const Sources& sources, const pb::Partition& partition,
                                                          std::uint64_t first_record, std::uint64_t record_count,
                                                          std::size_t memory_bytes, const std::stop_token& stop) const;

  // Returns the bytes of `range` of a dataset, with retries.
  std::string fetch_records(std::size_t index, const RecordRange& range, const std::stop_token& stop) const;

  // As select_records(). No other read may run meanwhile.
  std::vector<std::vector<FoundRecords>> select_records(const DownloadOptions& options, const std::stop_token& stop);

  void renew_leases(const std::stop_token& stop) const;
  // Throws RefusedError if the client's token has been refused since the start.
  void release_leases() const;

 private:
  using Datasets = std::vector<std::unique_ptr<PinnedDataset>>;

  static void run_with_retries(std::span<const std::unique_ptr<PinnedDataset>> datasets,
                               const std::function<void()>& read, const std::uint64_t& position,
                               const std::stop_token& stop);
  Datasets pin_matches(ApiClient& api, const std::string& pattern, const std::stop_token& stop) const;
  void visit_leases(const std::function<void(const Lease&)>& visit) const;
  void combine_headers(const DownloadOptions& options);
  std::string read_range(const Sources& sources, const pb::Partition& partition, std::uint64_t first_record,
                         std::uint64_t record_count, const std::stop_token& stop) const;

  const storage::StorageContext& context_;
  Datasets datasets_;
  pb::DatasetHeader header_;
  mutable storage::FrameIndexCache frame_indexes_;
};

}  // namespace pipesort::client
