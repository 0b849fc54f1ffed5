#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "record/query/record_filter.h"
#include "sort/file/cut_chooser.h"
#include "sort/file/file_input.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Reads the input's raw records in chunks, tags each record with its ordinal, and adds the chunks to a run store. The
// first read withholds the records that memory cannot hold, and a second read adds them while the store merges.
class FileScanner {
 public:
  // For reads. A second read takes one.
  static constexpr std::size_t kBuffersPerThread = 3;

  struct Options {
    std::size_t chunk_record_count = 0;
    // At least chunk_record_count, and equal to it unless sample_bytes is zero.
    std::size_t batch_record_count = 0;
    std::size_t thread_count = 1;
    // As for CutChooser. Zero withholds nothing, and is required if the input has a stream.
    std::size_t sample_bytes = 0;
    // Called with the number of records in each chunk of the first read, from any thread.
    std::function<void(std::uint64_t)> report_chunk;
    // Unless it is null, only what it keeps is added, and `format` is that of its output. It requires sample_bytes=0.
    const record::RecordFilter* filter = nullptr;
    // Only with a filter: called with the number of records of each batch that is added, from any thread.
    std::function<void(std::uint64_t)> report_kept_records;
    // Of each thread, if the filter has sums.
    std::size_t combiner_bytes = 0;
  };

  // `input`, `format`, `disk` and `store` must outlive the scanner. A buffer of `buffers` must hold a tagged chunk, or
  // one input record if that is larger, and 2 * kIoAlignment more bytes. `arena` must have a batch for each thread.
  FileScanner(Options options, FileInput& input, const record::SortKeyFormat& format, io::Disk& disk,
              std::shared_ptr<BufferPool> buffers, const std::shared_ptr<MemoryArena>& arena, RunStore& store)
      : options_(std::move(options)),
        input_(input),
        format_(format),
        disk_(disk),
        buffers_(std::move(buffers)),
        batch_buffers_(std::make_shared<BufferPool>(arena, options_.batch_record_count * format.get_tagged_size(),
                                                    options_.thread_count)),
        store_(store),
        cut_chooser_(format, store, input.get_record_count().value_or(0), options_.sample_bytes,
                     (options_.thread_count - 1) * options_.chunk_record_count) {}

  // Both reads run on options.thread_count threads, for each of which the pool must have kBuffersPerThread buffers.
  // They throw IoError, InvalidRecordError, CancelledError, and the errors of the store.

  // Reads the whole input, raises the store's merge limit to the lowest withheld key, and returns the tallies.
  record::FilterTally scan(const std::stop_token& stop);

  // Adds the withheld records, in the order in which the merge needs them, raises its limit, and finishes the
  // store's input. Returns the bytes read.
  std::uint64_t rescan(const std::stop_token& stop);

 private:
  // A chunk whose records from `lowest_key` on have not been added.
  struct WithheldChunk {
    std::uint64_t first_ordinal = 0;
    std::string lowest_key;
    bool is_added = false;
  };

  void visit_chunks(std::size_t chunk_record_count, const std::function<void(const InputChunk&)>& read_chunk,
                    const std::function<void()>& finish_chunk, const std::stop_token& stop);
  void scan_chunks(const std::stop_token& stop);
  void filter_chunks(const std::stop_token& stop);
  void rescan_chunks(const std::stop_token& stop);
  void finish_second_read(std::size_t withheld_index);
  template <typename VisitTile, typename IsSelected>
  Bytes tag_selected_records(const InputChunk& chunk, std::byte* destination, VisitTile visit_tile,
                             IsSelected is_selected) const;

  const Options options_;
  FileInput& input_;
  const record::SortKeyFormat& format_;
  io::Disk& disk_;
  const std::shared_ptr<BufferPool> buffers_;
  const std::shared_ptr<BufferPool> batch_buffers_;
  RunStore& store_;
  CutChooser cut_chooser_;
  std::atomic<std::size_t> next_withheld_index_ = 0;
  std::atomic<std::uint64_t> reread_bytes_ = 0;

  Mutex mutex_;
  record::FilterTally tally_ GUARDED_BY(mutex_);
  // The first read appends under mutex_, and then orders them by lowest_key. Later only is_added changes, under mutex_.
  std::vector<WithheldChunk> withheld_chunks_;
  // All withheld chunks before this index have been added.
  std::size_t added_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::sort
