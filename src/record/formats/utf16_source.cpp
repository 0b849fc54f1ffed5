#include "record/formats/utf16_source.h"

#include <iconv.h>

#include <array>

#include "record/input_validation.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

class Utf16Source final : public ByteSource {
 public:
  Utf16Source(std::string name, ByteSource& input) : name_(std::move(name)), input_(input) {
    iconv_t converter = iconv_open("UTF-8", "UTF-16");
    if (reinterpret_cast<std::intptr_t>(converter) == -1)
      throw InvalidRecordError("{} is UTF-16, for which iconv has no converter: {}", name_, describe_errno());
    converter_.reset(converter);
  }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    std::size_t filled_size = text_.read(destination, stop);
    while (filled_size < destination.size() && !has_ended_) {
      convert_block(stop);
      filled_size += text_.read(destination.subspan(filled_size), stop);
    }
    return filled_size;
  }

 private:
  static constexpr std::size_t kBlockSize = 32 * kKiB;

  void convert_block(const std::stop_token& stop) {
    const MutableBytes rest = std::as_writable_bytes(std::span(units_)).subspan(pending_size_);
    const std::size_t read_size = input_.read(rest, stop);
    has_ended_ = read_size < rest.size();
    pending_size_ += read_size;
    char* input = units_.data();
    char* output = text_bytes_.data();
    std::size_t free_size = text_bytes_.size();
    const std::size_t status = iconv(converter_.get(), &input, &pending_size_, &output, &free_size);
    offset_ += input - units_.data();
    // EINVAL means that the block ends inside a character.
    if (status == SIZE_MAX && (errno != EINVAL || has_ended_))
      throw InvalidRecordError("{} begins as UTF-16, but is invalid at offset={}", name_, offset_);
    std::copy(input, input + pending_size_, units_.data());
    text_ = MemorySource(std::as_bytes(std::span(text_bytes_.data(), output)));
  }

  const std::string name_;
  ByteSource& input_;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, iconv_close};
  std::array<char, kBlockSize> units_{};
  // The bytes at the start of units_ that have not been converted, and their offset in the input.
  std::size_t pending_size_ = 0;
  std::uint64_t offset_ = 0;
  bool has_ended_ = false;
  std::array<char, 2 * kBlockSize> text_bytes_{};
  MemorySource text_{{}};
};

}  // namespace

std::unique_ptr<ByteSource> create_utf16_source(std::string name, ByteSource& input) {
  return std::make_unique<Utf16Source>(std::move(name), input);
}

}  // namespace pipesort::record
