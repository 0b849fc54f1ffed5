#pragma once

#include <optional>

#include "sort/file/file_conversion.h"
#include "sort/file/output_file.h"
#include "util/file_descriptor.h"

namespace pipesort::sort {

// Passes the stripes through a record::RecordSink, for a format or a compression, to a file or a stream. The merge
// waits for each stripe.
class EncodedOutput final : public OutputSink {
 public:
  // The buffers of a file's bytes, which the object allocates.
  static constexpr std::size_t kBufferBytes = 4 * kMiB;

  // Without a `stream`, it writes a file as OutputFile does. Without `create_sink`, it writes the records as they are.
  EncodedOutput(OutputFile::Options options, const record::SinkFactory& create_sink, FileDescriptor stream,
                io::Disk& disk, std::shared_ptr<BufferPool> stripes);

  std::size_t get_stripe_record_count() const override { return options_.stripe_record_count; }
  Buffer acquire(const std::stop_token& stop) override { return stripes_->acquire(stop); }
  // Throws IoError, and InvalidInputError for a value that the format cannot hold.
  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override;

  // Writes the rest. Throws as submit() and OutputFile::commit() do.
  void commit(bool may_replace, const std::stop_token& stop);

 private:
  void call_sink(const std::function<void()>& call) const;
  void write_bytes(Bytes bytes);

  const OutputFile::Options options_;
  const FileDescriptor stream_;
  const std::shared_ptr<BufferPool> stripes_;
  // Its records are single bytes.
  std::optional<OutputFile> file_;
  Buffer block_;
  std::size_t filled_size_ = 0;
  std::unique_ptr<record::RecordSink> sink_;
  std::uint64_t record_count_ = 0;
};

}  // namespace pipesort::sort
