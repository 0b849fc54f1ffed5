#include "coordinator/jobs/conversion_tasks.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "coordinator/jobs/batch_output.h"
#include "coordinator/jobs/ingest_layout.h"
#include "coordinator/tasks/file_replicas.h"

namespace pipesort::coordinator {
namespace {

// The latency of a network file system or an object store needs so many.
constexpr std::uint32_t kExternalStreamCount = 16;
constexpr std::size_t kSampleRecordBytes = 2 * kMiB;
constexpr std::size_t kSmallSampleCount = 16;

using EncodingKey = std::pair<pb::FileFormat, pb::Compression>;

EncodingKey get_encoding_key(const ImportSource& source) {
  const record::FileEncoding encoding = source.encoding.value_or(record::FileEncoding());
  return {encoding.format, encoding.compression};
}

bool needs_estimate(const ImportSource& source) { return source.encoding && !source.encoding->is_plain(); }

// Each stream has several requests to an object store in flight, so only tiny objects need all of those streams.
std::uint32_t count_external_streams(const pb::ConvertTask& task, const pb::NodeHardware& hardware) {
  // With less of the worker's memory for each stream, its stripes are so small that the disks mostly seek.
  constexpr std::uint64_t kMemoryBytesPerStream = 64 * kMiB;
  constexpr std::uint64_t kMaxTinyObjectBytes = 128 * kKiB;
  std::uint64_t piece_count = 0;
  std::uint64_t byte_count = 0;
  for (const pb::ConvertTask::Batch& batch : task.batches()) {
    piece_count += batch.pieces_size();
    for (const pb::ConvertTask::Piece& piece : batch.pieces()) byte_count += piece.holders(0).imported().size();
  }
  const bool is_object = task.batches(0).pieces(0).holders(0).imported().has_etag();
  if (!is_object || task.is_sample() || byte_count <= piece_count * kMaxTinyObjectBytes) return kExternalStreamCount;
  return std::clamp<std::uint64_t>(hardware.memory_bytes() / kMemoryBytesPerStream, 2, kExternalStreamCount);
}

// One stream for each disk reads it without seeks. Fast disks need more, for their processors.
std::uint32_t choose_stream_count(const pb::ConvertTask& task, const pb::NodeHardware& hardware) {
  const bool is_external = task.batches(0).pieces(0).holders(0).imported().is_external();
  return std::max<std::uint32_t>({count_saturating_streams(hardware), static_cast<std::uint32_t>(hardware.disks_size()),
                                  is_external ? count_external_streams(task, hardware) : 2});
}

}  // namespace

pb::ConvertTask::Batch& ConversionTasks::add_batch(const std::string& reader, std::size_t index,
                                                   std::span<const ConversionPiece> pieces) {
  pb::DatasetTaskSpec& spec = get_or_add_spec(specs_, reader, header_);
  pb::ConvertTask::Batch& batch = *spec.mutable_convert()->add_batches();
  batch.set_index(index);
  for (const auto& [source_index, begin, end, record_count] : pieces) {
    const ImportSource& source = sources_[source_index];
    pb::DataFile file = describe_source_range({&source, 0, 0, index % source.holders.size()}, reader, 1, workers_);
    add_holder_addresses(spec, workers_, file);
    pb::ConvertTask::Piece& piece = *batch.add_pieces();
    piece.mutable_holders()->Swap(file.mutable_replicas());
    for (pb::Replica& holder : *piece.mutable_holders()) {
      holder.mutable_imported()->clear_offset();
      holder.mutable_imported()->clear_lines();
    }
    *piece.mutable_encoding() = source.encoding.value_or(record::FileEncoding()).to_message();
    piece.set_begin(begin);
    piece.set_end(end);
  }
  return batch;
}

void ConversionTasks::add_batch(std::size_t index, const ConversionBatch& batch) {
  pb::ConvertTask::Batch& entry = add_batch(batch.reader, index, batch.pieces);
  *entry.mutable_segments() = describe_segments(batch, workers_, specs_.at(batch.reader));
}

TaskSpecs ConversionTasks::take_specs(const pb::ConvertTask& options) {
  for (auto& [worker, spec] : specs_) {
    pb::ConvertTask& task = *spec.mutable_convert();
    task.MergeFrom(options);
    task.set_stream_count(choose_stream_count(task, workers_.at(worker).hardware));
    task.set_header_bytes(request_.header_bytes());
    task.set_trailer_bytes(request_.trailer_bytes());
    task.set_record_format(request_.record_format());
    if (request_.has_schema()) *task.mutable_schema() = request_.schema();
    if (task.has_parity()) assign_parity_layouts(task);
  }
  return std::move(specs_);
}

TaskSpecs plan_conversion_samples(ConversionTasks tasks, const std::vector<ImportSource>& sources,
                                  std::size_t record_size, std::size_t disk_count) {
  std::uint64_t total_bytes = 0;
  std::map<EncodingKey, std::size_t> counts;
  for (const ImportSource& source : sources) {
    total_bytes += source.get_file_size();
    ++counts[get_encoding_key(source)];
  }
  std::map<EncodingKey, std::size_t> ranks;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const ImportSource& source = sources[index];
    const EncodingKey key = get_encoding_key(source);
    const bool is_chosen = ranks[key]++ % divide_rounding_up(counts[key], kSmallSampleCount) == 0;
    // Only a sample lets a Parquet file be divided, and it reads only the footer.
    const std::uint64_t large_bytes = total_bytes / ((source.is_parquet() ? 8 : 2) * disk_count);
    if (!needs_estimate(source) || !(is_chosen || source.get_file_size() > large_bytes)) continue;
    const ConversionPiece piece{index, 0, source.get_file_size()};
    tasks.add_batch(source.holders[index % source.holders.size()].worker(), index, {&piece, 1});
  }
  pb::ConvertTask options;
  options.set_is_sample(true);
  options.set_max_record_count(std::max<std::size_t>(kSampleRecordBytes / record_size, 4));
  return tasks.take_specs(options);
}

void estimate_record_counts(const TaskOutcomes& samples, const pb::ImportRequest& request,
                            std::vector<ImportSource>& sources) {
  struct Ratio {
    double record_count = 0;
    double byte_count = 0;
  };
  std::map<std::size_t, Ratio> ratios_by_source;
  std::map<EncodingKey, Ratio> ratios_by_encoding;
  for (const auto& [worker, outcome] : samples) {
    for (const pb::BatchResult& sample : outcome.report.dataset_result().batch_results()) {
      ImportSource& source = sources.at(sample.index());
      const auto& row_counts = sample.row_group_row_counts();
      source.row_group_row_counts.assign(row_counts.begin(), row_counts.end());
      const std::uint64_t byte_count = row_counts.empty() ? sample.consumed_bytes() : source.get_file_size();
      if (!sample.failure().empty() || byte_count == 0) continue;
      source.record_count = std::reduce(row_counts.begin(), row_counts.end(), sample.record_count());
      for (Ratio* ratio : {&ratios_by_source[sample.index()], &ratios_by_encoding[get_encoding_key(source)]}) {
        ratio->record_count += static_cast<double>(source.record_count);
        ratio->byte_count += static_cast<double>(byte_count);
      }
    }
  }
  for (std::size_t index = 0; index < sources.size(); ++index) {
    ImportSource& source = sources[index];
    if (!source.encoding || !source.row_group_row_counts.empty()) continue;
    const std::uint64_t data_bytes =
        subtract_saturating(source.get_file_size(), request.header_bytes() + request.trailer_bytes());
    source.record_count = divide_rounding_up(data_bytes, request.record_size());
    const Ratio ratio =
        ratios_by_source.contains(index) ? ratios_by_source[index] : ratios_by_encoding[get_encoding_key(source)];
    if (ratio.record_count == 0) continue;
    // Sums of the estimates must not overflow.
    constexpr double kMaxEstimateBytes = 1e15;
    source.record_count = static_cast<std::uint64_t>(
        std::ceil(std::min(static_cast<double>(source.get_file_size()) * ratio.record_count / ratio.byte_count,
                           kMaxEstimateBytes / request.record_size())));
  }
}

TaskSpecs plan_parquet_summaries(ConversionTasks tasks, const std::vector<ImportSource>& sources,
                                 const std::vector<std::string>& readers) {
  // A summary has an entry for each column, so there should not be one for each small file.
  const std::size_t max_piece_count = divide_rounding_up(sources.size(), kExternalStreamCount * readers.size());
  std::map<std::string, std::vector<ConversionPiece>> pieces_by_reader;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const ImportSource& source = sources[index];
    const std::string& holder = source.holders[index % source.holders.size()].worker();
    pieces_by_reader[std::ranges::count(readers, holder) > 0 ? holder : readers[index % readers.size()]].push_back(
        {index, 0, source.get_file_size()});
  }
  for (const auto& [reader, pieces] : pieces_by_reader) {
    for (std::size_t rank = 0; rank < pieces.size(); rank += max_piece_count) {
      tasks.add_batch(reader, pieces[rank].source_index,
                      std::span(pieces).subspan(rank, std::min(max_piece_count, pieces.size() - rank)));
    }
  }
  pb::ConvertTask options;
  options.set_summarizes_parquet(true);
  return tasks.take_specs(options);
}

TaskSpecs plan_converted_mirror_scans(ConversionTasks tasks, const std::vector<ImportSource>& sources) {
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const ImportSource& source = sources[index];
    if (!source.encoding || source.holders.size() < 2) continue;
    const ConversionPiece piece{index, 0, source.get_file_size()};
    for (const pb::Replica& holder : source.holders) {
      pb::ConvertTask::Batch& batch = tasks.add_batch(holder.worker(), index, {&piece, 1});
      // The reader's own copy is the first, and no other may replace it.
      auto& holders = *batch.mutable_pieces(0)->mutable_holders();
      holders.DeleteSubrange(1, holders.size() - 1);
      batch.add_segments()->set_max_record_count(UINT64_MAX);
    }
  }
  pb::ConvertTask options;
  options.set_max_record_count(UINT64_MAX);
  return tasks.take_specs(options);
}

}  // namespace pipesort::coordinator
