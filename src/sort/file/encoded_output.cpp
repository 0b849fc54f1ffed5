#include "sort/file/encoded_output.h"

#include "io/small_file.h"
#include "record/key_values.h"

namespace pipesort::sort {

EncodedOutput::EncodedOutput(OutputFile::Options options, const record::SinkFactory& create_sink, FileDescriptor stream,
                             io::Disk& disk, std::shared_ptr<BufferPool> stripes)
    : options_(std::move(options)), stream_(std::move(stream)), stripes_(std::move(stripes)) {
  if (create_sink) sink_ = create_sink(std::bind_front(&EncodedOutput::write_bytes, this));
  if (stream_) return;
  constexpr std::size_t kBlockCount = kBufferBytes / kMiB;
  file_.emplace(OutputFile::Options{options_.path, /*record_size=*/1, 0, kMiB - 2 * kIoAlignment, [](std::uint64_t) {}},
                disk, std::make_shared<BufferPool>(std::make_shared<MemoryArena>(kBufferBytes), kMiB, kBlockCount));
}

void EncodedOutput::submit(Buffer stripe, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) {
  call_sink([&] { sink_ ? sink_->write(stripe.get_bytes()) : write_bytes(stripe.get_bytes()); });
  record_count_ += stripe.size() / options_.record_size;
  options_.report_progress(record_count_);
}

void EncodedOutput::commit(bool may_replace, const std::stop_token& stop) {
  if (sink_) call_sink([this] { sink_->finish(); });
  if (!file_) return;
  if (block_) {
    block_.resize(filled_size_);
    file_->submit(std::move(block_), {}, stop);
  }
  file_->commit(may_replace, stop);
}

void EncodedOutput::call_sink(const std::function<void()>& call) const try {
  call();
} catch (const record::InvalidKeyError& error) {
  throw InvalidInputError("output {}: record_index={} {}", options_.path.string(), error.get_ordinal(), error.what());
}

// A sink cannot be cancelled, but each wait for the disk has a deadline.
void EncodedOutput::write_bytes(Bytes bytes) {
  if (!file_)
    return io::write_fully(stream_, options_.path, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  while (!bytes.empty()) {
    if (!block_) block_ = file_->acquire({});
    const Bytes part = bytes.first(std::min(bytes.size(), block_.size() - filled_size_));
    std::ranges::copy(part, block_.data() + filled_size_);
    bytes = bytes.subspan(part.size());
    if ((filled_size_ += part.size()) < block_.size()) return;
    filled_size_ = 0;
    file_->submit(std::exchange(block_, {}), {}, {});
  }
}

}  // namespace pipesort::sort
