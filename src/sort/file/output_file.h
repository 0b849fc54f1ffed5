#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <functional>

#include "io/disk/disk.h"
#include "sort/merge/output_sink.h"
#include "util/concurrency/buffer_pool.h"
#include "util/numeric.h"

namespace pipesort::sort {

// Writes stripes into an anonymous file, which commit() gives its name.
class OutputFile final : public OutputSink {
 public:
  struct Options {
    std::filesystem::path path;
    std::size_t record_size = 0;
    // At most so many are submitted, and those of reserve_records().
    std::uint64_t record_count = 0;
    std::size_t stripe_record_count = 0;
    // Called with the number of records submitted so far.
    std::function<void(std::uint64_t)> report_progress;
    // Unless it is zero, the file lies on tmpfs, and so many threads allocate huge pages for it.
    std::size_t huge_page_thread_count = 0;
  };

  // `disk` must outlive the object, and its directory must be the one that holds options.path. A buffer of `stripes`
  // must hold a stripe and 2 * kIoAlignment more bytes. Throws IoError.
  OutputFile(Options options, io::Disk& disk, std::shared_ptr<BufferPool> stripes);

  // Allocates space for so many more records than options.record_count. Throws IoError.
  void reserve_records(std::uint64_t record_count);

  std::size_t get_stripe_record_count() const override { return options_.stripe_record_count; }
  Buffer acquire(const std::stop_token& stop) override;
  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override;

  // Syncs the file and atomically gives it the name options.path. Throws IoError, CancelledError, and RefusedError if
  // that name exists and `may_replace` is false.
  void commit(bool may_replace, const std::stop_token& stop);

 private:
  void write(std::uint64_t offset, MutableBytes bytes, Buffer owner);

  const Options options_;
  io::Disk& disk_;
  const std::shared_ptr<io::File> file_;
  const std::shared_ptr<BufferPool> stripes_;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t acquired_bytes_ = 0;
  std::uint64_t submitted_bytes_ = 0;
  // The submitted bytes after the last aligned offset. The next write starts with them.
  std::array<std::byte, kIoAlignment> unaligned_tail_{};
  std::deque<io::DiskFuture> writes_;
};

}  // namespace pipesort::sort
