#include "sort/file/file_sort.h"

#include <numeric>

#include "io/disk/disk_set.h"
#include "sort/file/encoded_output.h"
#include "sort/file/file_scanner.h"
#include "sort/file/file_targets.h"
#include "sort/file/memory_plan.h"
#include "sort/file/output_file.h"
#include "sort/merge/run_store.h"
#include "sort/runs/block.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxThreadCount = 1024;

void validate_options(const FileSortOptions& options) {
  if (options.thread_count == 0 || options.thread_count > kMaxThreadCount) {
    throw InvalidInputError("thread_count={} is not in [1, {}]", options.thread_count, kMaxThreadCount);
  }
}

std::vector<io::DiskOptions> list_disks(const std::vector<fs::path>& directories, bool uses_huge_pages = false) {
  std::vector<io::DiskOptions> disks;
  disks.reserve(directories.size());
  for (const fs::path& directory : directories)
    disks.push_back({.directory = directory, .uses_huge_pages = uses_huge_pages});
  return disks;
}

bool is_on_tmpfs(const io::Disk& disk) {
  return disk.is_usable() && io::File::open_directory(disk.get_directory())->is_on_tmpfs();
}

// The disks are not calibrated. With the initial estimate of their rate, runs for tmpfs would be compressed.
void set_tmpfs_rates(const io::DiskSet& disks) {
  constexpr double kTmpfsBytesPerSecond = 2e9;
  pb::DiskRates rates;
  rates.set_read_bytes_per_second(kTmpfsBytesPerSecond);
  rates.set_write_bytes_per_second(kTmpfsBytesPerSecond);
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    if (is_on_tmpfs(disks.get_disk(index))) disks.get_disk(index).set_rates(rates);
  }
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

  void set_output_size(std::uint64_t record_count) {
    const MutexLock lock(mutex_);
    progress_.total_record_count = record_count;
  }

  void set_written_records(std::uint64_t record_count) {
    const MutexLock lock(mutex_);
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

record::SortKeyFormat make_output_format(const FileSortOptions& options) {
  if (options.filter == nullptr) return {options.record_size, options.key};
  return {options.filter->get_output_schema().record_size(), options.filter->project_key()};
}

FileScanner::Options make_scan_options(const MemoryPlan& plan, bool may_reread, const record::RecordFilter* filter,
                                       ProgressReporter& progress) {
  return {.chunk_record_count = plan.chunk_record_count,
          .batch_record_count = plan.batch_record_count,
          .thread_count = plan.thread_count,
          .sample_bytes = may_reread && plan.chunk_record_count == plan.batch_record_count ? plan.sample_bytes : 0,
          .report_chunk = std::bind_front(&ProgressReporter::add_read_records, &progress),
          .filter = filter,
          .combiner_bytes = plan.combiner_bytes};
}

// Runs the first pass, and then closes `kept_counts`. On tmpfs, preallocating the output takes a third of the whole
// sort's time, so `preallocate` runs beside it.
record::FilterTally scan_input(FileScanner& scanner, BlockingQueue<std::uint64_t>& kept_counts,
                               const std::function<void(const std::stop_token&)>& preallocate,
                               const std::stop_token& stop) {
  record::FilterTally tally;
  ThreadGroup threads(stop);
  threads.spawn("preallocate", preallocate);
  threads.spawn("scan", [&](const std::stop_token& thread_stop) {
    tally = scanner.scan(thread_stop);
    kept_counts.close();
  });
  threads.join();
  tally.prove_conservation();
  return tally;
}

// Runs the second pass, and proves its output against the `tally` of the first.
FileSortResult merge_output(RunStore& store, FileScanner& scanner, OutputSink& output, const FileSortOptions& options,
                            const record::FilterTally& tally, const std::stop_token& stop) {
  const record::Aggregation* const aggregation =
      options.filter != nullptr ? options.filter->get_aggregation() : nullptr;
  const MergeOptions merge_options{.unique = aggregation != nullptr ? pb::first : options.unique,
                                   .aggregation = aggregation};
  MergeResult result;
  std::uint64_t reread_bytes = 0;
  ThreadGroup threads(stop);
  threads.spawn("merge", [&](const std::stop_token& thread_stop) {
    result = store.merge(output, /*extra_memory_bytes=*/0, thread_stop, merge_options);
  });
  threads.spawn("reread", [&](const std::stop_token& thread_stop) { reread_bytes = scanner.rescan(thread_stop); });
  threads.join();
  const OutputSummary& summary = result.outputs.front();
  if (aggregation != nullptr) {
    record::prove_totals(tally.projected.checksum, record::Tally::from_message(summary.dropped.totals()).checksum);
  } else {
    validate_tallies(tally.projected, summary);
  }
  return {.tally = summary.tally,
          .run_count = result.run_count,
          .spilled_bytes = result.spilled_bytes,
          .reread_bytes = reread_bytes,
          .dropped_record_count =
              tally.dropped.record_count + (aggregation != nullptr ? 0 : summary.dropped.tally().record_count()),
          .input_record_count = tally.input.record_count};
}

}  // namespace

FileSortResult sort_file(const FileSortOptions& options, const std::stop_token& stop) try {
  const Stopwatch stopwatch;
  const record::RecordFilter* const filter = options.filter;
  const record::SortKeyFormat format = make_output_format(options);
  const std::size_t record_size = format.get_record_size();
  validate_options(options);
  FileTargets targets = resolve_file_targets(options.input_paths, options.output_path, options.temp_directories);
  FileInput input(options.input_paths,
                  {options.record_size, options.header_bytes, options.trailer_bytes, options.record_format},
                  options.conversion.decoding);
  // As with a stream, the size of a filtered input is known only after the scan.
  const bool has_record_count = input.get_record_count() && filter == nullptr;
  const std::uint64_t record_count = has_record_count ? input.get_record_count().value_or(0) : 0;

  // Input and output have a request queue of their own, which the runs do not share.
  const bool is_stream = static_cast<bool>(targets.output_stream);
  const io::DiskSet file_disks(
      list_disks({is_stream ? targets.temp_directories.front() : targets.output_path.parent_path()}));
  io::Disk& file_disk = file_disks.get_disk(0);
  const bool is_encoded = is_stream || options.conversion.create_sink;
  const MemoryPlan plan =
      plan_memory(options, format, input.get_record_count().value_or(0), !is_encoded && is_on_tmpfs(file_disk));
  io::DiskSet run_disks(list_disks(targets.temp_directories, plan.has_huge_run_pages));
  set_tmpfs_rates(run_disks);
  const std::uint64_t run_bytes = has_record_count ? estimate_run_bytes(format, plan.store) : 0;
  validate_free_space(file_disk, is_encoded ? 0 : record_count * record_size, run_disks, run_bytes);

  const auto arena = std::make_shared<MemoryArena>(plan.get_arena_bytes());
  const auto buffers = std::make_shared<BufferPool>(arena, plan.buffer_size, plan.buffer_count);
  RunStore store(format, arena, run_disks, plan.store, stop);
  ProgressReporter progress(options, input.get_record_count().value_or(0));
  std::optional<OutputFile> output_file;
  std::optional<EncodedOutput> encoded_output;
  const auto create_output = [&](std::uint64_t count) -> OutputSink* {
    OutputFile::Options output_options{targets.output_path,
                                       record_size,
                                       count,
                                       plan.chunk_record_count,
                                       std::bind_front(&ProgressReporter::set_written_records, &progress),
                                       plan.huge_page_thread_count};
    if (!is_encoded) return &output_file.emplace(std::move(output_options), file_disk, buffers);
    return &encoded_output.emplace(std::move(output_options), options.conversion.create_sink,
                                   std::move(targets.output_stream), file_disk, buffers);
  };
  const bool may_reread = run_bytes > 0 && !has_dedicated_run_disks(run_disks, input, is_stream ? nullptr : &file_disk);
  BlockingQueue<std::uint64_t> kept_counts;
  FileScanner::Options scan_options = make_scan_options(plan, may_reread, filter, progress);
  scan_options.report_kept_records = [&](std::uint64_t count) { kept_counts.push(count); };
  FileScanner scanner(std::move(scan_options), input, format, file_disk, buffers, arena, store);

  OutputSink* output = nullptr;
  const auto preallocate = [&](const std::stop_token& thread_stop) {
    if (has_record_count || filter != nullptr) output = create_output(record_count);
    while (const std::optional<std::uint64_t> count = kept_counts.pop(thread_stop)) {
      if (output_file) output_file->reserve_records(*count);
    }
  };
  const record::FilterTally tally = scan_input(scanner, kept_counts, preallocate, stop);
  const record::UnmatchedKeys unmatched_keys =
      filter != nullptr ? filter->check_omitted_keys() : record::UnmatchedKeys();
  if (output == nullptr) {
    validate_free_space(file_disk, is_encoded ? 0 : tally.projected.record_count * record_size, run_disks, 0);
    output = create_output(tally.projected.record_count);
  }
  progress.set_output_size(tally.projected.record_count);
  FileSortResult result = merge_output(store, scanner, *output, options, tally, stop);
  if (output_file) output_file->commit(options.may_replace_output, stop);
  if (encoded_output) encoded_output->commit(options.may_replace_output, stop);
  result.elapsed_seconds = stopwatch.get_seconds();
  result.unmatched_omitted_keys = unmatched_keys;
  return result;
} catch (const io::NoSpaceError& error) {
  // The size of a stream is not known in advance.
  throw RefusedError("the output and the temporary files do not fit: {}; free space, or add a --temp-directory",
                     error.what());
}

}  // namespace pipesort::sort
