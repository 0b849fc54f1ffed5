#pragma once

#include "sort/file/output_file.h"
#include "util/file_descriptor.h"

namespace pipesort::sort {

// Writes stripes in order to a pipe, a device or standard output. The merge waits for each write.
class OutputStream final : public OutputSink {
 public:
  // options.path appears in error messages.
  OutputStream(OutputFile::Options options, FileDescriptor descriptor, std::shared_ptr<BufferPool> stripes)
      : options_(std::move(options)), descriptor_(std::move(descriptor)), stripes_(std::move(stripes)) {}

  std::size_t get_stripe_record_count() const override { return options_.stripe_record_count; }
  Buffer acquire(const std::stop_token& stop) override { return stripes_->acquire(stop); }
  // Throws IoError.
  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override;

 private:
  const OutputFile::Options options_;
  const FileDescriptor descriptor_;
  const std::shared_ptr<BufferPool> stripes_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace pipesort::sort
