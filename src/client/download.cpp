#include "client/download.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "client/api_client.h"
#include "client/dataset_group.h"
#include "client/download_output.h"
#include "client/read_schedule.h"
#include "client/record_merger.h"
#include "client/reorder_buffer.h"
#include "client/transfer.h"
#include "io/file.h"
#include "record/formats/file_sink.h"
#include "record/key_values.h"
#include "record/query/filtered_sink.h"
#include "record/schema/schema.h"
#include "storage/files/manifest_layout.h"
#include "storage/partition/partition_reader.h"
#include "storage/piece_read.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/parallel.h"
#include "util/cpu_count.h"

namespace pipesort::client {
namespace {

// The most files or partitions that are read at once.
constexpr std::size_t kMaxStreamCount = 64;
constexpr std::size_t kSingleDiskReaderBytes = 16 * kMiB;
constexpr std::size_t kReadAheadStripesPerFile = 2;
constexpr std::size_t kMaxFormatThreadCount = 8;
// The rest of the arena absorbs fragmentation.
constexpr std::size_t kTotalReaderMemoryBytes = kTransferMemoryBytes * 3 / 4;

// Returns what a reader of `partition` needs in flight to keep its disks busy.
std::size_t get_read_ahead_bytes(const pb::Partition& partition, std::size_t record_size) {
  const std::uint64_t stripe_bytes = partition.stripe_record_count() * record_size;
  return std::clamp(kReadAheadStripesPerFile * stripe_bytes * partition.files_size(), kSingleDiskReaderBytes,
                    kMaxReaderMemoryBytes);
}

void refuse_imported_output(ApiClient& api, const std::string& path, const std::stop_token& stop) {
  struct stat status {};
  if (path == "-" || io::get_file_system().stat(path, status) != 0 || !S_ISREG(status.st_mode)) return;
  pb::ImportedFile file;
  file.set_inode(status.st_ino);
  file.set_size(status.st_size);
  file.set_mtime_ns(io::convert_status(status).mtime_ns);
  const pb::DatasetList list = api.find_importing_datasets(file, stop);
  if (list.datasets().empty()) return;
  const std::string& name = list.datasets(0).name();
  throw RefusedError("output {} is an imported file of {}", path,
                     name.empty() ? "another client's dataset" : "dataset " + name);
}

bool selects_all_records(const DownloadOptions& options) {
  return !options.partition_index && !options.key_lines && options.query == KeyQuery();
}

std::string describe_record(const pb::DatasetHeader& header, bool has_all_records, std::uint64_t index) {
  return fmt::format("dataset {}: record_index={}{}", header.name(), index,
                     has_all_records ? "" : " of the selected records");
}

// The filter and the format of a download.
class OutputStages {
 public:
  // `header` must outlive the object.
  OutputStages(const pb::DatasetHeader& header, const DownloadOptions& options, record::ByteSink write_bytes)
      : encoding_(options.encoding) {
    const pb::Schema schema = record::get_schema(header);
    if (record::RecordFilter::is_needed(options.filter)) filter_.emplace(options.filter, schema, header.key());
    record::FileSinkOptions sink{encoding_, options.is_for_spreadsheet,
                                 std::min(get_cpu_count(), kMaxFormatThreadCount)};
    if (!options.key_lines)
      sink.sort_fields = record::list_sort_fields(schema, record::convert_key_fields(header.key()));
    format_sink_ =
        record::create_file_sink(sink, filter_ ? filter_->get_output_schema() : schema, std::move(write_bytes));
    if (!filter_) return;
    filtered_sink_.emplace(*filter_, *format_sink_,
                           std::bind_front(describe_record, std::cref(header), selects_all_records(options)));
  }

  bool changes_records() const { return filter_ || !encoding_.is_plain(); }
  record::RecordSink& get_sink() { return filtered_sink_ ? *filtered_sink_ : *format_sink_; }

  // `downloaded` has the records that have come from the workers.
  DownloadResult get_result(const record::Tally& downloaded) const {
    if (!filter_ || !filtered_sink_) return {downloaded};
    const record::FilterTally& tally = filtered_sink_->get_tally();
    if (tally.input.record_count != downloaded.record_count || tally.input.checksum != downloaded.checksum)
      throw ProofError("the filter has not received the {} downloaded records", downloaded.record_count);
    return {tally.projected, tally.dropped.record_count, filter_->check_omitted_keys()};
  }

 private:
  const record::FileEncoding encoding_;
  std::optional<record::RecordFilter> filter_;
  std::unique_ptr<record::RecordSink> format_sink_;
  std::optional<record::FilteredSink> filtered_sink_;
};

// Copies the selected records of a single dataset, with many streams.
class Downloader {
 public:
  // Records go to `sink` in order, or if that is null, directly to `output`, which must then be seekable.
  Downloader(Transfer& transfer, const DatasetGroup& group, const DownloadOutput& output, record::RecordSink* sink)
      : transfer_(transfer),
        group_(group),
        manifest_(group.get_dataset(0).get_manifest()),
        output_(output),
        sink_(sink) {}

  void download(std::span<FoundRecords> selection, bool is_whole, const std::stop_token& stop) {
    const pb::DatasetHeader& header = manifest_.header();
    for (auto& [range, content] : selection) {
      ranges_.push_back(range);
      range_contents_.push_back(std::move(content));
      output_offsets_.push_back(output_offsets_.back() + range.record_count * header.record_size());
    }
    transfer_.set_total_bytes(output_offsets_.back());
    if (!ranges_.empty()) sink_ == nullptr ? download_to_file(stop) : download_to_stream(stop);
    if (is_whole && header.has_checksum())
      verify_checksum("dataset " + header.name(), transfer_.get_tally(), header.tally());
  }

 private:
  using Sources = PinnedDataset::Sources;
  using WriteFunction =
      std::function<void(std::size_t section_index, std::uint64_t offset, Bytes bytes, const std::stop_token& stop)>;

  // The part of a range that one stream copies.
  struct Section {
    std::size_t range_index = 0;
    // The index among the sections of its range.
    std::size_t rank = 0;
    RecordRange records;
    std::uint64_t output_offset = 0;
    // Set unless the partition is striped. `records` then counts from the start of this file.
    std::optional<int> file_index = std::nullopt;
  };

  void download_to_file(const std::stop_token& stop) {
    std::vector<Section> sections = list_sections();
    // The first section of every range, then the second, and so on, which spreads the streams over workers.
    std::ranges::stable_sort(sections, {}, &Section::rank);
    const std::size_t stream_count = std::min(sections.size(), kMaxStreamCount);
    copy_sections(
        sections, stream_count, std::min(kTotalReaderMemoryBytes / stream_count, kMaxReaderMemoryBytes),
        [&](std::size_t, std::uint64_t offset, Bytes bytes, const std::stop_token&) { output_.write(offset, bytes); },
        stop);
  }

  // Later sections are read into memory while the current one is written, as far ahead as all of the memory allows.
  void download_to_stream(const std::stop_token& stop) {
    const std::vector<Section> sections = list_sections();
    std::vector<std::uint64_t> sizes;
    sizes.reserve(sections.size());
    for (const Section& section : sections) {
      sizes.push_back(section.records.record_count * manifest_.header().record_size());
    }
    const ReadSchedule::Options options = choose_schedule_options(sections.size());
    const ReadSchedule schedule(sizes, options);
    ReorderBuffer reorder_buffer(options.shared_bytes, [this](std::uint64_t, Bytes records) { sink_->write(records); });
    const auto write = [&](std::size_t index, std::uint64_t offset, Bytes bytes, const std::stop_token& stream_stop) {
      const std::uint64_t remaining_bytes = sections[index].output_offset + sizes[index] - offset - bytes.size();
      const Section& required_section = sections[schedule.find_required_section(index, remaining_bytes)];
      reorder_buffer.wait_until_consumed(required_section.output_offset, stream_stop);
      reorder_buffer.write(offset, bytes, stream_stop);
    };
    copy_sections(sections, options.stream_count, options.reader_bytes, write, stop);
  }

  ReadSchedule::Options choose_schedule_options(std::size_t section_count) const {
    std::set<std::pair<std::string, std::uint32_t>> disks;
    std::size_t reader_bytes = 0;
    std::set<int> partition_indexes;
    for (const RecordRange& range : ranges_) {
      if (!partition_indexes.insert(range.partition_index).second) continue;
      const pb::Partition& partition = manifest_.partitions(range.partition_index);
      reader_bytes = std::max(reader_bytes, get_read_ahead_bytes(partition, manifest_.header().record_size()));
      for (const pb::DataFile& file : partition.files()) {
        if (!file.replicas().empty()) disks.emplace(file.replicas(0).worker(), file.replicas(0).disk_index());
      }
    }
    // Staggered sections are half read on average, so the memory holds twice as many. Only idle disks gain by that.
    const std::size_t whole_count = kTransferMemoryBytes / (output_offsets_.back() / section_count);
    const std::size_t stream_count =
        std::min({std::clamp(disks.size(), whole_count + 2, 2 * whole_count + 2), section_count, kMaxStreamCount});
    reader_bytes = std::min(reader_bytes, kTransferMemoryBytes / 2 / stream_count);
    return {stream_count, reader_bytes, kTransferMemoryBytes - stream_count * reader_bytes};
  }

  void copy_sections(const std::vector<Section>& sections, std::size_t stream_count, std::size_t reader_bytes,
                     const WriteFunction& write, const std::stop_token& stop) {
    std::vector<record::Tally> range_tallies(ranges_.size());
    Mutex tally_mutex;
    const auto copy_section = [&](std::size_t index, const std::stop_token& stream_stop) {
      const Section& section = sections[index];
      const RecordRange& range = section.records;
      std::uint64_t offset = section.output_offset;
      const auto copy_records = [&](Bytes records) {
        const record::Tally tally = transfer_.add_records(records);
        group_.get_dataset(0).record_read(/*local_user=*/"", records.size());
        write(index, std::exchange(offset, offset + records.size()), records, stream_stop);
        const MutexLock lock(tally_mutex);
        range_tallies[section.range_index] += tally;
      };
      const std::string& content = range_contents_[section.range_index];
      if (!content.empty()) return copy_records(std::as_bytes(std::span(content)));
      std::uint64_t copied_count = 0;
      const auto copy_rest = [&](const Sources& sources) {
        const auto open_reader = [&](const pb::Partition& content) {
          return group_.create_reader(sources, content, range.first_record + copied_count,
                                      range.record_count - copied_count, reader_bytes, stream_stop);
        };
        const pb::Partition& partition = sources.manifest->partitions(range.partition_index);
        // A reader copies the replicas of all files of its partition, which for each file would take quadratic time.
        const auto reader = section.file_index
                                ? open_reader(storage::make_single_file_partition(partition.files(*section.file_index)))
                                : open_reader(partition);
        while (const Buffer records = reader->read_next(stream_stop)) {
          copy_records(records.get_bytes());
          copied_count += records.size() / manifest_.header().record_size();
        }
      };
      group_.read_with_retries(0, copy_rest, copied_count, stream_stop);
    };
    const bool needs_reads = std::ranges::any_of(range_contents_, &std::string::empty);
    run_in_parallel(sections.size(), needs_reads ? stream_count : 1, copy_section, stop);
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      const RecordRange& range = ranges_[index];
      if (range.record_count < storage::count_records(manifest_.partitions(range.partition_index))) continue;
      verify_partition_checksum(manifest_, range.partition_index, range_tallies[index]);
    }
  }

  // Cuts the ranges of concatenated partitions at file boundaries, because one reader would use one disk at a time.
  // The result is in output order.
  std::vector<Section> list_sections() const {
    std::vector<Section> sections;
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      const RecordRange& range = ranges_[index];
      const pb::Partition& partition = manifest_.partitions(range.partition_index);
      if (!partition.stripe_file_indexes().empty() || !range_contents_[index].empty()) {
        sections.push_back({index, 0, range, output_offsets_[index]});
        continue;
      }
      std::size_t rank = 0;
      std::uint64_t file_end = 0;
      for (int file_index = 0; file_index < partition.files_size(); ++file_index) {
        const std::uint64_t file_start = file_end;
        const std::uint64_t begin = std::max(file_start, range.first_record);
        file_end += partition.files(file_index).record_count();
        const std::uint64_t end = std::min(file_end, range.first_record + range.record_count);
        if (begin >= end) continue;
        const std::uint64_t skipped_bytes = (begin - range.first_record) * manifest_.header().record_size();
        sections.push_back({index,
                            rank++,
                            {range.partition_index, begin - file_start, end - begin},
                            output_offsets_[index] + skipped_bytes,
                            file_index});
      }
    }
    return sections;
  }

  Transfer& transfer_;
  const DatasetGroup& group_;
  // Its placement may be outdated.
  const pb::Manifest& manifest_;
  const DownloadOutput& output_;
  record::RecordSink* const sink_;
  std::vector<RecordRange> ranges_;
  // For each range: its records if the search has read them, and otherwise nothing.
  std::vector<std::string> range_contents_;
  // Where each range starts in the output, and then the output's size.
  std::vector<std::uint64_t> output_offsets_{0};
};

}  // namespace

DownloadResult download_dataset(ApiClient& api, net::Transport& transport, const DownloadOptions& options,
                                const std::stop_token& stop) {
  refuse_imported_output(api, options.output_path, stop);
  Transfer transfer(transport);
  DatasetGroup group(api, transfer.get_context(), options, stop);
  const pb::DatasetHeader& header = group.get_header();
  transfer.start(header.record_size(), options.on_progress);
  std::unique_ptr<DownloadOutput> output;
  OutputStages stages(header, options, [&output, offset = std::uint64_t{0}](Bytes bytes) mutable {
    output->write(std::exchange(offset, offset + bytes.size()), bytes);
  });
  const auto download = [&](const std::stop_token& work_stop) {
    // Opening a FIFO waits for its reader, so the lease must be renewed meanwhile.
    output = std::make_unique<DownloadOutput>(options.output_path);
    // A lookup that finds nothing is reported too.
    for (std::size_t index = 0; index < group.get_size(); ++index)
      group.get_dataset(index).record_read(/*local_user=*/"", /*byte_count=*/0);
    std::vector<std::vector<FoundRecords>> selections = group.select_records(options, work_stop);
    if (group.get_size() > 1) {
      merge_selections(group, std::move(selections), transfer, stages.get_sink(), work_stop);
    } else {
      const bool needs_sink = !output->is_seekable() || stages.changes_records();
      Downloader(transfer, group, *output, needs_sink ? &stages.get_sink() : nullptr)
          .download(selections.front(), selects_all_records(options), work_stop);
    }
    stages.get_sink().finish();
  };
  try {
    run_with_keep_alive(download, group.get_dataset(0).get_sources()->lease->get_renewal_interval(),
                        std::bind_front(&DatasetGroup::renew_leases, &group), stop);
  } catch (const storage::RemoteReplicaError& error) {
    throw Error(ErrorCode::kFailed, "{}", error.what());
  } catch (const record::InvalidKeyError& error) {
    const bool has_all_records = selects_all_records(options) && !record::RecordFilter::is_needed(options.filter);
    throw InvalidInputError("{} {}", describe_record(header, has_all_records, error.get_ordinal()), error.what());
  }
  const DownloadResult result = stages.get_result(transfer.get_tally());
  // The records may have left the workers before these learned of a revocation.
  group.release_leases();
  // The file may have been imported during the download.
  refuse_imported_output(api, options.output_path, stop);
  output->commit();
  return result;
}

}  // namespace pipesort::client
