#include "worker/tasks/export_piece.h"

#include <algorithm>

#include "record/key_values.h"
#include "record/tally.h"
#include "storage/files/export_file_name.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::worker {
namespace {

record::FileEncoding get_task_encoding(const pb::ExportTask& task) {
  return task.has_encoding() ? record::FileEncoding::from_message(task.encoding()) : record::FileEncoding();
}

}  // namespace

std::vector<ExportPiece> cut_section(const pb::Section& section, std::uint64_t piece_count) {
  const std::uint64_t record_count = section.record_count();
  if (record_count == 0) return {{&section}};
  const std::uint64_t piece_record_count = divide_rounding_up(record_count, piece_count);
  std::vector<ExportPiece> pieces;
  for (std::uint64_t first_record = 0; first_record < record_count; first_record += piece_record_count)
    pieces.push_back({&section, first_record, std::min(piece_record_count, record_count - first_record)});
  return pieces;
}

std::size_t estimate_encoder_memory(const pb::ExportTask& task) {
  return record::estimate_sink_memory({.encoding = get_task_encoding(task)});
}

PieceEncoder::PieceEncoder(TaskRun& run, const Limits& limits, const std::stop_token& stop)
    : run_(run),
      task_(run.get_spec().export_()),
      options_{.encoding = get_task_encoding(task_),
               .thread_count = std::max<std::size_t>(limits.max_thread_count, 1),
               .sort_fields = record::list_sort_fields(task_.schema(), record::convert_key_fields(task_.key()))} {
  while (options_.thread_count > 1 && record::estimate_sink_memory(options_) > limits.max_heap_bytes)
    --options_.thread_count;
  // The helper program cannot do with less.
  if (options_.encoding.format == pb::parquet && record::estimate_sink_memory(options_) > limits.max_heap_bytes) {
    throw InsufficientMemoryError("memory={} bytes is too small to write Parquet; set it to at least 256MiB",
                                  run.get_context().hardware.memory_bytes());
  }
  const std::size_t heap_bytes = std::min(record::estimate_sink_memory(options_), limits.max_heap_bytes);
  if (heap_bytes > 0) withheld_ = run.get_context().storage.arena->withhold(heap_bytes, stop);
}

std::string PieceEncoder::make_name(const ExportPiece& piece) const {
  return storage::make_export_file_name(
      piece.section->partition_index(), piece.section->first_record() + piece.first_record, options_.encoding,
      task_.has_objects() ? std::optional(task_.objects().generation_id()) : std::nullopt);
}

std::optional<std::uint64_t> PieceEncoder::find_size(const ExportPiece& piece) const {
  if (!options_.encoding.is_plain()) return std::nullopt;
  return piece.record_count * run_.get_spec().record_size();
}

pb::DatasetTaskResult PieceEncoder::encode(const ExportPiece& piece, std::size_t reader_bytes,
                                           const record::ByteSink& write_bytes, const std::stop_token& stop) const {
  const pb::Section& section = *piece.section;
  const storage::StorageContext& storage = run_.get_context().storage;
  storage::PartitionReader::Options options = run_.get_reader_options(/*stream_count=*/1);
  options.memory_bytes = reader_bytes;
  options.parity =
      storage::create_parity_sources(storage, section.parity_sources(), run_.get_spec().worker_addresses());
  options.first_record = section.first_content_record() + piece.first_record;
  options.record_count = piece.record_count;
  storage::PartitionReader reader(storage, options, section.content(), run_.get_spec().worker_addresses(), stop);
  std::uint64_t byte_count = 0;
  const std::unique_ptr<record::RecordSink> sink = record::create_file_sink(options_, task_.schema(), [&](Bytes bytes) {
    write_bytes(bytes);
    byte_count += bytes.size();
  });
  record::Tally tally;
  try {
    while (const Buffer buffer = reader.read_next(stop)) {
      tally.add_without_ordinals(buffer.get_bytes(), options.record_size);
      sink->write(buffer.get_bytes());
      run_.add_processed_bytes(buffer.size());
    }
    sink->finish();
  } catch (const record::InvalidKeyError& error) {
    throw InvalidInputError("record {} of partition {}: {}",
                            section.first_record() + piece.first_record + error.get_ordinal(),
                            section.partition_index(), error.what());
  }
  pb::DatasetTaskResult result;
  pb::SectionResult& entry = *result.add_sections();
  entry.set_index(section.index());
  *entry.mutable_tally() = tally.to_message();
  result.mutable_export_()->add_written_sizes(byte_count);
  return result;
}

}  // namespace pipesort::worker
