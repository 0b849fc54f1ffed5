#include "record/formats/record_source.h"

#include "record/foreign_formats.h"
#include "record/formats/csv_mapping.h"
#include "record/formats/parquet_mapping.h"
#include "record/formats/utf16_source.h"

namespace pipesort::record {
namespace {

// What find_container_format() needs.
constexpr std::size_t kFormatHeadSize = 16 * kKiB;

MutableBytes view_as_bytes(std::string& text) { return std::as_writable_bytes(std::span(text)); }

// Returns bytes that have been read ahead, and then the rest of the input.
class PrefixedSource final : public ByteSource {
 public:
  PrefixedSource(std::string prefix, ByteSource& input) : prefix_bytes_(std::move(prefix)), input_(input) {}

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    const std::size_t size = prefix_.read(destination, stop);
    return size == destination.size() ? size : size + input_.read(destination.subspan(size), stop);
  }

 private:
  std::string prefix_bytes_;
  MemorySource prefix_{view_as_bytes(prefix_bytes_)};
  ByteSource& input_;
};

// Delays the input by the size of its trailer.
class TrailerRemover final : public ByteSource {
 public:
  TrailerRemover(std::string first_bytes, ByteSource& input) : ring_(std::move(first_bytes)), input_(input) {}

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    const std::size_t size = input_.read(destination, stop);
    const MutableBytes ring = view_as_bytes(ring_);
    MutableBytes bytes = destination.first(size);
    if (size >= ring.size()) {
      // Two moves in bulk, instead of a swap for each few bytes.
      const std::vector<std::byte> last_bytes(bytes.end() - std::ssize(ring), bytes.end());
      std::shift_right(bytes.begin(), bytes.end(), std::ssize(ring));
      std::ranges::rotate_copy(ring, ring.begin() + static_cast<std::ptrdiff_t>(std::exchange(start_, 0)),
                               bytes.begin());
      std::ranges::copy(last_bytes, ring.begin());
      return size;
    }
    for (std::byte& byte : bytes) {
      std::swap(byte, ring[start_]);
      if (++start_ == ring.size()) start_ = 0;
    }
    return size;
  }

 private:
  // The latest bytes, which may turn out to be the trailer. The oldest is at start_.
  std::string ring_;
  std::size_t start_ = 0;
  ByteSource& input_;
};

// Checks that the input consists of records, and adds the terminator that its last line may lack.
class CheckedSource final : public ByteSource {
 public:
  CheckedSource(InputStreamChecker checker, std::size_t record_size, const std::optional<std::string>& file_head,
                ByteSource& input)
      : checker_(std::move(checker)),
        head_size_(file_head ? 0 : InputStreamChecker::get_head_size(record_size)),
        input_(input) {
    if (file_head) checker_.check_bytes(std::as_bytes(std::span(*file_head)));
  }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    if (head_size_ > 0) {
      std::string head(std::exchange(head_size_, 0), '\0');
      head.resize(fetch_bytes(view_as_bytes(head), stop));
      queued_bytes_.insert(0, head);
    }
    std::size_t filled_size = 0;
    while (filled_size < destination.size() && (!queued_bytes_.empty() || !has_ended_)) {
      const MutableBytes rest = destination.subspan(filled_size);
      if (queued_bytes_.empty()) {
        filled_size += fetch_bytes(rest, stop);
      } else {
        const std::size_t size = queued_bytes_.copy(reinterpret_cast<char*>(rest.data()), rest.size());
        queued_bytes_.erase(0, size);
        filled_size += size;
      }
    }
    return filled_size;
  }

 private:
  std::size_t fetch_bytes(MutableBytes destination, const std::stop_token& stop) {
    const MutableBytes bytes = destination.first(input_.read(destination, stop));
    checker_.check_bytes(bytes);
    has_ended_ = bytes.size() < destination.size();
    if (has_ended_) queued_bytes_ = checker_.finish();
    return bytes.size();
  }

  InputStreamChecker checker_;
  // Zero once the head has been read.
  std::size_t head_size_;
  ByteSource& input_;
  // Checked bytes that read() has not returned yet.
  std::string queued_bytes_;
  bool has_ended_ = false;
};

}  // namespace

void DecodeOptions::set_schema(const pb::Schema& schema) {
  csv_mapping = create_csv_mapping(schema);
  parquet_mapping = create_parquet_mapping(schema);
}

RecordSource::~RecordSource() {
  while (!stages_.empty()) stages_.pop_back();
}

std::size_t RecordSource::read(MutableBytes destination, const std::stop_token& stop) {
  if (stages_.empty()) create_stages(stop);
  return stages_.back()->read(destination, stop);
}

std::optional<std::uint64_t> RecordSource::get_decompressed_input_bytes() const {
  return decompressor_ == nullptr ? std::nullopt : std::optional(decompressor_->get_consumed_bytes());
}

void RecordSource::create_stages(const std::stop_token& stop) {
  const auto& [name, layout, encoding, decoding, file_head] = options_;
  if (encoding.compression != pb::uncompressed) {
    std::unique_ptr<Decompressor> stage =
        create_decompressor(encoding.compression, name, input_, decoding.reserve_window);
    decompressor_ = stage.get();
    stages_.push_back(std::move(stage));
  }
  const std::string header = remove_header_and_trailer(stop);
  if (encoding.format == pb::records) {
    stages_.push_back(std::make_unique<CheckedSource>(InputStreamChecker(name, layout, header), layout.record_size,
                                                      file_head, get_last_stage()));
    return;
  }
  const std::string head = file_head ? "" : peek_bytes(kFormatHeadSize, stop);
  if (const std::optional<std::string> format = find_container_format(head))
    throw InvalidRecordError("{} cannot be read as CSV: it holds {}", name, *format);
  if (head.starts_with("\xFF\xFE") || head.starts_with("\xFE\xFF"))
    stages_.push_back(create_utf16_source(name, get_last_stage()));
  stages_.push_back(
      create_csv_source({name, decoding.csv_mapping, decoding.thread_count, file_head}, get_last_stage()));
}

std::string RecordSource::peek_bytes(std::size_t size, const std::stop_token& stop) {
  std::string bytes(size, '\0');
  bytes.resize(get_last_stage().read(view_as_bytes(bytes), stop));
  stages_.push_back(std::make_unique<PrefixedSource>(bytes, get_last_stage()));
  return bytes;
}

std::string RecordSource::remove_header_and_trailer(const std::stop_token& stop) {
  const InputLayout& layout = options_.layout;
  std::string header(layout.header_bytes, '\0');
  std::string first_bytes(layout.trailer_bytes, '\0');
  for (std::string* bytes : {&header, &first_bytes}) {
    if (get_last_stage().read(view_as_bytes(*bytes), stop) == bytes->size()) continue;
    throw InvalidRecordError("{} is shorter than header_bytes={} plus trailer_bytes={}", options_.name,
                             layout.header_bytes, layout.trailer_bytes);
  }
  if (!first_bytes.empty())
    stages_.push_back(std::make_unique<TrailerRemover>(std::move(first_bytes), get_last_stage()));
  return header;
}

void validate_stream_layout(std::string_view name, const InputLayout& layout) {
  if (std::max(layout.header_bytes, layout.trailer_bytes) <= kMaxStreamSkipBytes) return;
  throw InvalidInputError("input {}: header_bytes={} or trailer_bytes={} exceeds the limit of {} for a stream", name,
                          layout.header_bytes, layout.trailer_bytes, kMaxStreamSkipBytes);
}

std::size_t get_record_source_memory(const InputLayout& layout, const FileEncoding& encoding,
                                     std::size_t thread_count) {
  if (encoding.format == pb::parquet) return get_parquet_source_memory(layout.record_size, thread_count);
  const std::size_t format_bytes = encoding.format == pb::csv
                                       ? get_csv_source_memory(layout.record_size, thread_count)
                                       : 3 * InputStreamChecker::get_head_size(layout.record_size);
  return layout.header_bytes + 2 * layout.trailer_bytes + format_bytes +
         (encoding.compression == pb::uncompressed ? 0 : kDecompressorBytes);
}

}  // namespace pipesort::record
