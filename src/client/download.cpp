#include "client/download.h"

#include <algorithm>
#include <deque>

#include "client/api_client.h"
#include "client/download_output.h"
#include "client/key_range.h"
#include "client/transfer.h"
#include "storage/manifest_layout.h"
#include "storage/partition_reader.h"
#include "util/logging.h"

namespace pipesort {
namespace {

constexpr double kRenewalsPerTtl = 4;
constexpr std::size_t kMaxReaderMemoryBytes = 64 * kMiB;
// The rest of the arena absorbs fragmentation.
constexpr std::size_t kTotalReaderMemoryBytes = kTransferMemoryBytes * 3 / 4;
constexpr std::size_t kMinSequentialReaderCount = kTotalReaderMemoryBytes / kMaxReaderMemoryBytes;

// Pins one generation of a dataset while it exists.
class Lease {
 public:
  Lease(ApiClient& api, const std::string& name, const std::stop_token& stop)
      : api_(api), lease_(api.acquire_lease(name, stop)) {}
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;

  // A lease that cannot be released ends by its timeout.
  ~Lease() {
    try {
      api_.release_lease(lease_.lease_id());
    } catch (const Error& error) {
      spdlog::warn("lease_not_released error={}", quote_log_value(error.what()));
    }
  }

  // A failed renewal does not end the download: if the files are deleted as a result, the reads fail.
  void renew(const std::stop_token& stop) const {
    try {
      api_.renew_lease(lease_.lease_id(), stop);
    } catch (const Error& error) {
      if (!stop.stop_requested()) spdlog::warn("lease_not_renewed error={}", quote_log_value(error.what()));
    }
  }

  const pb::ReadLease& get_message() const { return lease_; }

 private:
  ApiClient& api_;
  const pb::ReadLease lease_;
};

void verify_checksum(const std::string& subject, const Tally& actual, const pb::Tally& expected_message) {
  const Tally expected = Tally::from_message(expected_message);
  if (actual.record_count == expected.record_count && actual.checksum == expected.checksum) return;
  throw CorruptionError("{} has record_count={} checksum={}, but the manifest has record_count={} checksum={}", subject,
                        actual.record_count, actual.format_checksum(), expected.record_count,
                        expected.format_checksum());
}

class Downloader {
 public:
  Downloader(Transfer& transfer, const pb::ReadLease& lease, const DownloadOutput& output)
      : transfer_(transfer), lease_(lease), manifest_(lease.manifest()), output_(output) {}

  void download(const DownloadOptions& options, const std::stop_token& stop) {
    select_ranges(options, stop);
    transfer_.set_total_bytes(output_offsets_.back());
    output_.is_seekable() ? download_in_parallel(stop) : download_sequentially(stop);
    const pb::DatasetHeader& header = manifest_.header();
    const bool is_whole = !options.partition_index && options.start_key.empty() && options.end_key.empty();
    if (is_whole && header.has_checksum()) {
      verify_checksum("dataset " + header.name(), transfer_.get_tally(), header.tally());
    }
  }

 private:
  void select_ranges(const DownloadOptions& options, const std::stop_token& stop) {
    if (options.partition_index && std::cmp_greater_equal(*options.partition_index, manifest_.partitions_size())) {
      throw InvalidInputError("partition={} does not exist: dataset {} has partition_count={}",
                              *options.partition_index, options.name, manifest_.partitions_size());
    }
    const auto fetch_record = [&](const pb::Partition& partition, std::uint64_t record_index) {
      const Buffer record = create_reader(partition, record_index, 1, /*memory_bytes=*/0, stop)->read_next(stop);
      return std::string(reinterpret_cast<const char*>(record.data()), record.size());
    };
    for (int index = 0; index < manifest_.partitions_size(); ++index) {
      if (options.partition_index && std::cmp_not_equal(index, *options.partition_index)) continue;
      const RecordRange range = find_key_range(manifest_, index, options.start_key, options.end_key, fetch_record);
      if (range.record_count == 0) continue;
      ranges_.push_back(range);
      output_offsets_.push_back(output_offsets_.back() + range.record_count * manifest_.header().record_size());
    }
  }

  void download_in_parallel(const std::stop_token& stop) {
    const auto download_range = [&](std::size_t index, const std::stop_token& stream_stop) {
      copy_range(index, *create_range_reader(index, kMaxStreamCount, stream_stop), stream_stop);
    };
    run_streams(ranges_.size(), download_range, stop);
  }

  // The readers of the following ranges fill their buffers while the current range is written. There are as many as
  // can each hold a range of the mean size, since a reader whose buffers are full leaves its disks idle.
  void download_sequentially(const std::stop_token& stop) {
    if (ranges_.empty()) return;
    const std::size_t reader_count = std::clamp(kTotalReaderMemoryBytes * ranges_.size() / output_offsets_.back(),
                                                kMinSequentialReaderCount, kMaxStreamCount);
    std::deque<std::unique_ptr<PartitionReader>> readers;
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      while (readers.size() < std::min(reader_count, ranges_.size() - index)) {
        readers.push_back(create_range_reader(index + readers.size(), reader_count, stop));
      }
      copy_range(index, *readers.front(), stop);
      readers.pop_front();
    }
  }

  void copy_range(std::size_t index, PartitionReader& reader, const std::stop_token& stop) {
    std::uint64_t offset = output_offsets_[index];
    Tally tally;
    while (const Buffer records = reader.read_next(stop)) {
      tally += transfer_.add_records(records.get_bytes());
      output_.write(offset, records.get_bytes());
      offset += records.size();
    }
    const pb::Partition& partition = manifest_.partitions(ranges_[index].partition_index);
    // Only some jobs record a checksum for each partition.
    const bool has_checksum = Tally::from_message(partition.tally()).checksum != 0;
    if (has_checksum && ranges_[index].record_count == count_records(partition)) {
      verify_checksum(
          fmt::format("partition {} of dataset {}", ranges_[index].partition_index, manifest_.header().name()), tally,
          partition.tally());
    }
  }

  std::unique_ptr<PartitionReader> create_range_reader(std::size_t index, std::size_t max_reader_count,
                                                       const std::stop_token& stop) const {
    const RecordRange& range = ranges_[index];
    const std::size_t memory_bytes =
        std::min(kTotalReaderMemoryBytes / std::min(ranges_.size(), max_reader_count), kMaxReaderMemoryBytes);
    return create_reader(manifest_.partitions(range.partition_index), range.first_record, range.record_count,
                         memory_bytes, stop);
  }

  std::unique_ptr<PartitionReader> create_reader(const pb::Partition& partition, std::uint64_t first_record,
                                                 std::uint64_t record_count, std::size_t memory_bytes,
                                                 const std::stop_token& stop) const {
    const PartitionReader::Options options{manifest_.header().dataset_id(), manifest_.header().record_size(),
                                           first_record, record_count, memory_bytes};
    return std::make_unique<PartitionReader>(transfer_.get_context(), options, partition, lease_.worker_addresses(),
                                             stop);
  }

  Transfer& transfer_;
  const pb::ReadLease& lease_;
  const pb::Manifest& manifest_;
  const DownloadOutput& output_;
  std::vector<RecordRange> ranges_;
  // Where each range starts in the output, and then the output's size.
  std::vector<std::uint64_t> output_offsets_{0};
};

}  // namespace

Tally download_dataset(ApiClient& api, Transport& transport, const DownloadOptions& options,
                       const std::stop_token& stop) {
  const Lease lease(api, options.name, stop);
  const pb::ReadLease& message = lease.get_message();
  DownloadOutput output(options.output_path);
  Transfer transfer(transport, message.manifest().header().record_size(), options.on_progress);
  run_with_keep_alive(
      [&](const std::stop_token& work_stop) { Downloader(transfer, message, output).download(options, work_stop); },
      Seconds(message.ttl_seconds() / kRenewalsPerTtl),
      [&](const std::stop_token& call_stop) { lease.renew(call_stop); }, stop);
  output.commit();
  return transfer.get_tally();
}

}  // namespace pipesort
