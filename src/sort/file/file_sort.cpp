#include "sort/file/file_sort.h"

#include <numeric>

#include "io/disk_set.h"
#include "sort/file/file_scanner.h"
#include "sort/file/file_targets.h"
#include "sort/file/output_file.h"
#include "sort/file/output_stream.h"
#include "sort/merge/run_store.h"
#include "sort/runs/block.h"
#include "util/mutex.h"
#include "util/thread_group.h"

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;

// Code, libraries, stacks and small allocations.
constexpr std::size_t kProcessOverheadBytes = 20 * kMiB;
constexpr std::size_t kMaxThreadCount = 1024;
constexpr std::size_t kMinBatchBytes = 64 * kKiB;
constexpr std::size_t kMaxBatchBytes = 16 * kMiB;
// The heap holds about 150 bytes for each page of the run store.
constexpr std::size_t kPageMetadataDivisor = 100;

constexpr std::size_t kSampleDivisor = 200;

// How the memory limit is divided.
struct MemoryPlan {
  std::size_t thread_count = 0;
  std::size_t chunk_record_count = 0;
  // The buffers hold input chunks, and in the second pass also output stripes.
  std::size_t buffer_size = 0;
  std::size_t buffer_count = 0;
  std::size_t sample_bytes = 0;
  RunStoreSettings store;
};

MemoryPlan plan_memory(const FileSortOptions& options, const record::SortKeyFormat& format,
                       std::uint64_t record_count) {
  const std::size_t usable_bytes = options.memory_bytes - std::min(options.memory_bytes, kProcessOverheadBytes);
  const std::size_t target_batch_bytes = std::clamp(usable_bytes / 100, kMinBatchBytes, kMaxBatchBytes);
  MemoryPlan plan{.chunk_record_count = divide_rounding_up(target_batch_bytes, format.get_tagged_size())};
  const std::size_t batch_bytes = plan.chunk_record_count * format.get_tagged_size();
  plan.buffer_size = round_up(batch_bytes, kIoAlignment) + 2 * kIoAlignment;

  const std::size_t heap_bytes = get_sort_heap_bytes(format, batch_bytes);
  const std::size_t thread_bytes = FileScanner::kBuffersPerThread * plan.buffer_size + heap_bytes;
  plan.thread_count = std::clamp<std::size_t>(usable_bytes / 3 / thread_bytes, 1, options.thread_count);
  plan.buffer_count = plan.thread_count * FileScanner::kBuffersPerThread;
  plan.sample_bytes = usable_bytes / kSampleDivisor;
  const std::size_t fixed_bytes = plan.thread_count * thread_bytes +
                                  get_merge_heap_bytes(format, usable_bytes, batch_bytes, plan.thread_count) +
                                  plan.sample_bytes + usable_bytes / kPageMetadataDivisor;
  if (usable_bytes < fixed_bytes + get_min_run_store_bytes(format)) {
    throw RefusedError(
        "memory={} is too small for record_size={}: at least {} bytes are needed", options.memory_bytes,
        options.record_size,
        round_up(kProcessOverheadBytes + 3 * (thread_bytes + get_min_run_store_bytes(format)) / 2, kMiB));
  }
  const std::size_t disk_count = std::max<std::size_t>(options.temp_directories.size(), 1);
  plan.store = {.memory_bytes = usable_bytes - fixed_bytes,
                .batch_bytes = batch_bytes,
                .thread_count = plan.thread_count,
                .merge_thread_count = plan.thread_count,
                .spill_queue_bytes = (disk_count + 3) * RunStoreSettings().spill_request_bytes,
                .expected_bytes = record_count * format.get_tagged_size()};
  return plan;
}

void validate_options(const FileSortOptions& options) {
  if (options.thread_count == 0 || options.thread_count > kMaxThreadCount) {
    throw InvalidInputError("thread_count={} is not in [1, {}]", options.thread_count, kMaxThreadCount);
  }
}

std::vector<io::DiskOptions> list_disks(const std::vector<fs::path>& directories) {
  std::vector<io::DiskOptions> disks;
  disks.reserve(directories.size());
  for (const fs::path& directory : directories) disks.push_back({.directory = directory});
  return disks;
}

// Returns the disk space that the runs need if they do not compress. The store retains at least half of its memory,
// unless the runs are so many that the merge needs all of it.
std::uint64_t estimate_run_bytes(const record::SortKeyFormat& format, const RunStoreSettings& settings) {
  const PageLayout layout = choose_page_layout(format.get_tagged_size(), settings.memory_bytes);
  const std::uint64_t stored_bytes =
      divide_rounding_up(settings.expected_bytes, layout.records_per_page * layout.tagged_size) * layout.page_size;
  const std::uint64_t excess_bytes = stored_bytes - std::min(stored_bytes, settings.memory_bytes / 2);
  // Partial pages, and those that an intermediate merge has not freed yet.
  constexpr std::uint64_t kSlackDivisor = 32;
  return std::min(2 * excess_bytes, stored_bytes + stored_bytes / kSlackDivisor);
}

// Serializes the calls of the progress callback.
class ProgressReporter {
 public:
  ProgressReporter(const FileSortOptions& options, std::uint64_t record_count)
      : report_(options.report_progress), progress_{.total_record_count = record_count} {}

  void add_read_records(std::uint64_t record_count) {
    const MutexLock lock(mutex_);
    progress_.read_record_count += record_count;
    if (report_) report_(progress_);
  }

  void set_written_records(std::uint64_t record_count) {
    const MutexLock lock(mutex_);
    progress_.total_record_count = progress_.read_record_count;
    progress_.written_record_count = record_count;
    if (report_) report_(progress_);
  }

 private:
  const std::function<void(const FileSortProgress&)> report_;
  Mutex mutex_;
  FileSortProgress progress_ GUARDED_BY(mutex_);
};

// Runs on disks of their own cost less time than second reads from the input's disk.
bool has_dedicated_run_disks(const io::DiskSet& run_disks, const FileInput& input, const io::Disk* output_disk) {
  for (std::size_t index = 0; index < run_disks.get_disk_count(); ++index) {
    const std::uint64_t id = run_disks.get_disk(index).get_status().file_system_id();
    if (input.uses_file_system(id) || (output_disk != nullptr && id == output_disk->get_status().file_system_id()))
      return false;
  }
  return true;
}

void validate_tallies(const record::Tally& input, const OutputSummary& summary) {
  record::Tally output = record::Tally::from_message(summary.dropped.tally());
  output += summary.tally;
  if (input == output) return;
  throw ProofError("output with record_count={} and checksum={} is not a permutation of the input with {} and {}",
                   output.record_count, output.format_checksum(), input.record_count, input.format_checksum());
}

}  // namespace

FileSortResult sort_file(const FileSortOptions& options, const std::stop_token& stop) {
  const Stopwatch stopwatch;
  const record::SortKeyFormat format(options.record_size, options.key);
  validate_options(options);
  FileTargets targets = resolve_file_targets(options.input_paths, options.output_path, options.temp_directories);
  FileInput input(options.input_paths,
                  {options.record_size, options.header_bytes, options.trailer_bytes, options.record_format});
  const std::uint64_t record_count = input.get_record_count().value_or(0);
  const MemoryPlan plan = plan_memory(options, format, record_count);

  // Input and output have a request queue of their own, which the runs do not share.
  const bool is_stream = static_cast<bool>(targets.output_stream);
  const io::DiskSet file_disks(
      list_disks({is_stream ? targets.temp_directories.front() : targets.output_path.parent_path()}));
  io::Disk& file_disk = file_disks.get_disk(0);
  io::DiskSet run_disks(list_disks(targets.temp_directories));
  validate_free_space(file_disk, is_stream ? 0 : record_count * options.record_size, run_disks,
                      estimate_run_bytes(format, plan.store));

  const auto arena = std::make_shared<MemoryArena>(plan.store.memory_bytes + plan.buffer_count * plan.buffer_size);
  const auto buffers = std::make_shared<BufferPool>(arena, plan.buffer_size, plan.buffer_count);
  RunStore store(format, arena, run_disks, plan.store, stop);
  ProgressReporter progress(options, record_count);
  std::optional<OutputFile> output_file;
  std::optional<OutputStream> output_stream;
  const auto create_output = [&](std::uint64_t count) -> OutputSink* {
    OutputFile::Options output_options{targets.output_path, options.record_size, count, plan.chunk_record_count,
                                       std::bind_front(&ProgressReporter::set_written_records, &progress)};
    if (is_stream) return &output_stream.emplace(std::move(output_options), std::move(targets.output_stream), buffers);
    return &output_file.emplace(std::move(output_options), file_disk, buffers);
  };
  OutputSink* output = input.get_record_count() ? create_output(record_count) : nullptr;
  const bool may_reread =
      input.get_record_count() && !has_dedicated_run_disks(run_disks, input, is_stream ? nullptr : &file_disk);
  FileScanner scanner({plan.chunk_record_count, plan.thread_count, may_reread ? plan.sample_bytes : 0,
                       std::bind_front(&ProgressReporter::add_read_records, &progress)},
                      input, format, file_disk, buffers, store);

  const record::Tally input_tally = scanner.scan(stop);
  if (output == nullptr) {
    validate_free_space(file_disk, is_stream ? 0 : input_tally.record_count * options.record_size, run_disks, 0);
    output = create_output(input_tally.record_count);
  }
  MergeResult result;
  std::uint64_t reread_bytes = 0;
  ThreadGroup threads(stop);
  threads.spawn("merge", [&](const std::stop_token& thread_stop) {
    result = store.merge(*output, /*extra_memory_bytes=*/0, thread_stop, {options.unique});
  });
  threads.spawn("reread", [&](const std::stop_token& thread_stop) { reread_bytes = scanner.rescan(thread_stop); });
  threads.join();
  validate_tallies(input_tally, result.output);
  if (output_file) output_file->commit(stop);
  return {result.output.tally, result.run_count,        result.spilled_bytes,
          reread_bytes,        stopwatch.get_seconds(), result.output.dropped.tally().record_count()};
}

}  // namespace pipesort::sort
