#include "record/formats/decompressor.h"

// For ZSTD_getFrameHeader().
#define ZSTD_STATIC_LINKING_ONLY

#include <isa-l/igzip_lib.h>
#include <zlib.h>
#include <zstd.h>

#include <cstring>
#include <new>

#include "record/input_validation.h"
#include "util/concurrency/wait.h"

namespace pipesort::record {
namespace {

// What both formats share: the buffered input, and the sequence of members or frames.
class MemberDecompressor : public Decompressor {
 public:
  MemberDecompressor(pb::Compression compression, std::string name, ByteSource& input)
      : compression_(compression), name_(std::move(name)), input_(input) {}

  std::uint64_t get_consumed_bytes() const override { return fetched_bytes_ - unread_.size(); }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    std::size_t filled_size = 0;
    while (filled_size < destination.size()) {
      throw_if_cancelled(stop);
      if (!is_in_member_) {
        fetch_input(kMaxFixedHeaderSize, stop);
        if (fetched_bytes_ == 0) throw_truncated();
        if (unread_.empty() || !try_start_member(stop)) break;
        is_in_member_ = true;
      }
      fetch_input(1, stop);
      const bool had_input = !unread_.empty();
      const std::size_t max_size = std::min(destination.size() - filled_size, kMaxStepSize);
      const std::size_t size = decode_bytes(destination.subspan(filled_size, max_size));
      if (size == 0 && !had_input && is_in_member_) throw_truncated();
      filled_size += size;
    }
    return filled_size;
  }

 protected:
  static constexpr std::size_t kMaxFixedHeaderSize = ZSTD_FRAMEHEADERSIZE_MAX;

  // Returns false if it has consumed the rest of the input, which was only padding.
  virtual bool try_start_member(const std::stop_token& stop) = 0;
  // Consumes from unread_, and returns the number of bytes written. Clears is_in_member_ at the member's end.
  virtual std::size_t decode_bytes(MutableBytes destination) = 0;

  // Makes unread_ hold at least `min_size` bytes, unless the input ends earlier.
  void fetch_input(std::size_t min_size, const std::stop_token& stop) {
    if (unread_.size() >= min_size) return;
    throw_if_cancelled(stop);
    const MutableBytes buffer(buffer_.get(), kInputBufferSize);
    std::copy(unread_.begin(), unread_.end(), buffer.begin());
    const std::size_t size = input_.read(buffer.subspan(unread_.size()), stop);
    fetched_bytes_ += size;
    unread_ = buffer.first(unread_.size() + size);
  }

  [[noreturn]] void throw_truncated() const {
    throw InvalidRecordError("{} is truncated: its {} data ends early, at offset={}", name_,
                             pb::Compression_Name(compression_), fetched_bytes_);
  }

  [[noreturn]] void throw_corrupt(std::string_view cause) const {
    throw InvalidRecordError("{} is corrupt: invalid {} data near offset={}: {}", name_,
                             pb::Compression_Name(compression_), get_consumed_bytes(), cause);
  }

  [[noreturn]] void throw_foreign_data() const {
    if (get_consumed_bytes() > 0) throw_corrupt("other data follows the compressed data");
    throw InvalidRecordError("{} is not in the expected format, {}", name_, pb::Compression_Name(compression_));
  }

  MutableBytes unread_;
  bool is_in_member_ = false;

 private:
  static constexpr std::size_t kInputBufferSize = 256 * kKiB;
  static constexpr std::size_t kMaxStepSize = 4 * kMiB;

  const pb::Compression compression_;
  const std::string name_;
  ByteSource& input_;
  const std::unique_ptr<std::byte[]> buffer_ = std::make_unique_for_overwrite<std::byte[]>(kInputBufferSize);
  std::uint64_t fetched_bytes_ = 0;
};

class GzipDecompressor final : public MemberDecompressor {
 public:
  GzipDecompressor(std::string name, ByteSource& input) : MemberDecompressor(pb::gzip, std::move(name), input) {
    constexpr int kGzipWrapper = 16;
    if (inflateInit2(&header_stream_, MAX_WBITS + kGzipWrapper) != Z_OK) throw std::bad_alloc();
  }
  GzipDecompressor(const GzipDecompressor&) = delete;
  GzipDecompressor& operator=(const GzipDecompressor&) = delete;
  ~GzipDecompressor() override { inflateEnd(&header_stream_); }

 private:
  bool try_start_member(const std::stop_token& stop) override {
    if (get_consumed_bytes() > 0 && unread_.front() == std::byte{0}) return skip_padding(stop);
    if (unread_[0] != std::byte{0x1F} || (unread_.size() > 1 && unread_[1] != std::byte{0x8B})) throw_foreign_data();
    read_header(stop);
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
    return true;
  }

  // Tapes and tar pad a file with zeros, which gzip ignores too.
  bool skip_padding(const std::stop_token& stop) {
    for (; !unread_.empty(); fetch_input(1, stop)) {
      if (std::ranges::any_of(unread_, [](std::byte byte) { return byte != std::byte{0}; })) throw_foreign_data();
      unread_ = {};
    }
    return false;
  }

  // zlib parses the header, because it checks all of its fields, also if they span buffers.
  void read_header(const std::stop_token& stop) {
    constexpr int kAtBlockBoundary = 128;
    inflateReset(&header_stream_);
    Bytef unused_output = 0;
    do {
      fetch_input(1, stop);
      if (unread_.empty()) throw_truncated();
      header_stream_.next_in = reinterpret_cast<Bytef*>(unread_.data());
      header_stream_.avail_in = unread_.size();
      header_stream_.next_out = &unused_output;
      header_stream_.avail_out = 1;
      if (inflate(&header_stream_, Z_BLOCK) != Z_OK) throw_corrupt("invalid header");
      header_stream_.next_out = nullptr;
      unread_ = unread_.last(header_stream_.avail_in);
    } while ((header_stream_.data_type & kAtBlockBoundary) == 0);
  }

  std::size_t decode_bytes(MutableBytes destination) override {
    state_.next_in = reinterpret_cast<std::uint8_t*>(unread_.data());
    state_.avail_in = unread_.size();
    state_.next_out = reinterpret_cast<std::uint8_t*>(destination.data());
    state_.avail_out = destination.size();
    const int status = isal_inflate(&state_);
    if (status != ISAL_DECOMP_OK) throw_corrupt(status == ISAL_INCORRECT_CHECKSUM ? "wrong checksum" : "invalid block");
    unread_ = unread_.last(state_.avail_in);
    is_in_member_ = state_.block_state != ISAL_BLOCK_FINISH;
    return destination.size() - state_.avail_out;
  }

  z_stream header_stream_{};
  inflate_state state_;
};

// The decoder needs no more than the content.
std::uint64_t get_window_size(const ZSTD_frameHeader& header) {
  return std::min(header.windowSize, header.frameContentSize);
}

class ZstdDecompressor final : public MemberDecompressor {
 public:
  ZstdDecompressor(std::string name, ByteSource& input, WindowReserver reserve_window)
      : MemberDecompressor(pb::zstd, std::move(name), input), reserve_window_(std::move(reserve_window)) {}

 private:
  bool try_start_member(const std::stop_token& stop) override {
    ZSTD_frameHeader header{};
    const std::size_t status = ZSTD_getFrameHeader(&header, unread_.data(), unread_.size());
    if (ZSTD_isError(status) != 0) throw_foreign_data();
    if (status > 0) throw_truncated();
    const std::uint64_t window_bytes = get_window_size(header);
    if (header.windowSize > std::uint64_t{1} << ZSTD_WINDOWLOG_MAX) throw_corrupt("the window exceeds 2 GiB");
    if (context_ && window_bytes <= window_bytes_) return true;
    context_.reset();
    window_reservation_.reset();
    if (reserve_window_) window_reservation_ = reserve_window_(window_bytes, stop);
    window_bytes_ = window_bytes;
    context_.reset(ZSTD_createDCtx());
    if (!context_) throw std::bad_alloc();
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, ZSTD_WINDOWLOG_MAX);
    return true;
  }

  std::size_t decode_bytes(MutableBytes destination) override {
    ZSTD_inBuffer input{unread_.data(), unread_.size(), 0};
    ZSTD_outBuffer output{destination.data(), destination.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context_.get(), &output, &input);
    if (ZSTD_isError(status) != 0) throw_corrupt(ZSTD_getErrorName(status));
    unread_ = unread_.subspan(input.pos);
    is_in_member_ = status != 0;
    return output.pos;
  }

  const WindowReserver reserve_window_;
  std::uint64_t window_bytes_ = 0;
  std::shared_ptr<void> window_reservation_;
  std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context_{nullptr, ZSTD_freeDCtx};
};

}  // namespace

std::size_t find_first_window_size(std::string_view head) {
  ZSTD_frameHeader header{};
  return ZSTD_getFrameHeader(&header, head.data(), head.size()) == 0 ? get_window_size(header) : 0;
}

std::unique_ptr<Decompressor> create_decompressor(pb::Compression compression, std::string name, ByteSource& input,
                                                  WindowReserver reserve_window) {
  if (compression == pb::gzip) return std::make_unique<GzipDecompressor>(std::move(name), input);
  return std::make_unique<ZstdDecompressor>(std::move(name), input, std::move(reserve_window));
}

}  // namespace pipesort::record
