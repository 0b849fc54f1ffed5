#include "record/formats/compressor.h"

#include <endian.h>
#include <isa-l/igzip_lib.h>
#include <zlib.h>
#include <zstd.h>

#include <array>
#include <deque>
#include <future>
#include <new>

#include "util/crc32.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kCompressionBatchBytes = kMiB;

// Compresses batches independently and in parallel. Each but the last ends with an empty block at a byte boundary, so
// together they are one deflate stream.
class GzipCompressor final : public RecordSink {
 public:
  GzipCompressor(std::size_t thread_count, ByteSink write_bytes)
      : thread_count_(thread_count), write_bytes_(std::move(write_bytes)) {}

  void write(Bytes bytes) override {
    while (!bytes.empty()) {
      const Bytes part = bytes.first(std::min(bytes.size(), kCompressionBatchBytes - batch_.input.size()));
      batch_.input.insert(batch_.input.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (batch_.input.size() < kCompressionBatchBytes) return;
      start_batch(/*is_last=*/false);
      if (batches_.size() >= thread_count_) write_first_batch();
    }
  }

  void finish() override {
    start_batch(/*is_last=*/true);
    while (!batches_.empty()) write_first_batch();
    const std::array trailer{htole32(crc_), htole32(static_cast<std::uint32_t>(input_size_))};
    write_bytes_(std::as_bytes(std::span(trailer)));
  }

 private:
  struct Batch {
    std::vector<std::byte> input;
    std::vector<std::uint8_t> output;
    std::size_t output_size = 0;
    std::uint32_t crc = 0;
    std::vector<std::uint8_t> level_buffer;
  };

  static Batch deflate_batch(Batch batch, bool is_last) {
    // Stored blocks add 5 bytes to each 64 KiB.
    batch.output.resize(batch.input.size() + kKiB);
    batch.level_buffer.resize(ISAL_DEF_LVL1_DEFAULT);
    const auto stream = std::make_unique<isal_zstream>();
    isal_deflate_stateless_init(stream.get());
    stream->level = 1;
    stream->level_buf = batch.level_buffer.data();
    stream->level_buf_size = batch.level_buffer.size();
    stream->flush = FULL_FLUSH;
    stream->end_of_stream = is_last ? 1 : 0;
    stream->next_in = reinterpret_cast<std::uint8_t*>(batch.input.data());
    stream->avail_in = batch.input.size();
    stream->next_out = batch.output.data();
    stream->avail_out = batch.output.size();
    batch.crc = compute_crc32(batch.input);
    if (const int status = isal_deflate_stateless(stream.get()); status != COMP_OK)
      throw Error(ErrorCode::kFailed, "gzip compression has failed with status={}", status);
    batch.output_size = stream->total_out;
    return batch;
  }

  void start_batch(bool is_last) {
    batches_.push_back(std::async(thread_count_ > 1 && !is_last ? std::launch::async : std::launch::deferred,
                                  deflate_batch, std::exchange(batch_, {}), is_last));
  }

  void write_first_batch() {
    // Deflate, without a name or a time, from Unix.
    static constexpr std::array<std::uint8_t, 10> kHeader{0x1F, 0x8B, 8, 0, 0, 0, 0, 0, 0, 3};
    Batch batch = batches_.front().get();
    batches_.pop_front();
    if (input_size_ == 0) write_bytes_(std::as_bytes(std::span(kHeader)));
    write_bytes_(std::as_bytes(std::span(batch.output).first(batch.output_size)));
    crc_ = crc32_combine(crc_, batch.crc, std::ssize(batch.input));
    input_size_ += batch.input.size();
    // The next batch takes over the buffers.
    batch_ = std::move(batch);
    batch_.input.clear();
  }

  const std::size_t thread_count_;
  const ByteSink write_bytes_;
  Batch batch_;
  std::deque<std::future<Batch>> batches_;
  // Of the batches that have been written.
  std::uint32_t crc_ = 0;
  std::uint64_t input_size_ = 0;
};

class ZstdCompressor final : public RecordSink {
 public:
  ZstdCompressor(std::size_t thread_count, ByteSink write_bytes) : write_bytes_(std::move(write_bytes)) {
    if (!context_) throw std::bad_alloc();
    set_parameter(ZSTD_c_compressionLevel, 1);
    set_parameter(ZSTD_c_checksumFlag, 1);
    set_parameter(ZSTD_c_nbWorkers, thread_count);
    set_parameter(ZSTD_c_jobSize, kCompressionBatchBytes);
  }

  void write(Bytes bytes) override {
    ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
    while (input.pos < input.size) compress_step(input, ZSTD_e_continue);
  }

  void finish() override {
    ZSTD_inBuffer input{};
    while (compress_step(input, ZSTD_e_end) > 0) {
    }
  }

 private:
  static std::size_t check_status(std::size_t status) {
    if (ZSTD_isError(status) == 0) return status;
    throw Error(ErrorCode::kFailed, "zstd compression has failed: {}", ZSTD_getErrorName(status));
  }

  void set_parameter(ZSTD_cParameter parameter, std::size_t value) {
    check_status(ZSTD_CCtx_setParameter(context_.get(), parameter, static_cast<int>(value)));
  }

  // Returns zero once the frame is complete.
  std::size_t compress_step(ZSTD_inBuffer& input, ZSTD_EndDirective directive) {
    ZSTD_outBuffer output{output_.data(), output_.size(), 0};
    const std::size_t status = check_status(ZSTD_compressStream2(context_.get(), &output, &input, directive));
    if (output.pos > 0) write_bytes_(Bytes(output_).first(output.pos));
    return status;
  }

  const ByteSink write_bytes_;
  const std::unique_ptr<ZSTD_CCtx, std::size_t (*)(ZSTD_CCtx*)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::vector<std::byte> output_ = std::vector<std::byte>(kCompressionBatchBytes / 2);
};

}  // namespace

std::unique_ptr<RecordSink> create_compressor(pb::Compression compression, std::size_t thread_count,
                                              ByteSink write_bytes) {
  if (compression == pb::gzip) return std::make_unique<GzipCompressor>(thread_count, std::move(write_bytes));
  return std::make_unique<ZstdCompressor>(thread_count, std::move(write_bytes));
}

}  // namespace pipesort::record
