#include "worker/tasks/batch_reader.h"

#include <algorithm>

#include "record/formats/parquet_schema.h"
#include "worker/tasks/piece_file.h"

namespace pipesort::worker {
namespace {

// A part of a CSV file begins and ends after the first LF at or after its offsets. That LF, and the end of the header,
// must lie within so many bytes. If the LF is inside a quoted value, the part before it ends without the closing quote.
// So if all parts are valid, they have the rows of the file.
constexpr std::uint64_t kCutWindowBytes = 64 * kKiB;

const pb::ImportedFile& get_piece_file(const pb::ConvertTask::Piece& piece) { return piece.holders(0).imported(); }
bool has_cut_start(const pb::ConvertTask::Piece& piece) { return piece.begin() > 0; }
bool has_cut_end(const pb::ConvertTask::Piece& piece) { return piece.end() < get_piece_file(piece).size(); }
bool is_csv_piece(const pb::ConvertTask::Piece& piece) { return piece.encoding().format() == pb::csv; }

bool is_parquet_piece(const pb::ConvertTask::Piece& piece) { return piece.encoding().format() == pb::parquet; }
std::string get_piece_name(const pb::ConvertTask::Piece& piece) { return "input file " + get_piece_file(piece).path(); }

bool needs_random_access(const pb::ConvertTask::Piece& piece) {
  return is_parquet_piece(piece) && get_piece_file(piece).size() > kMaxBufferedParquetBytes;
}

// The start of the file determines how a later part is decoded and checked. The range is empty for the first part.
SourceByteRange get_head_range(const pb::ConvertTask::Piece& piece, const pb::DatasetTaskSpec& spec) {
  const std::uint64_t begin = std::min(piece.begin(), spec.convert().header_bytes());
  const std::uint64_t size =
      is_csv_piece(piece) ? kCutWindowBytes : record::InputStreamChecker::get_head_size(spec.record_size());
  return {&piece.holders(), begin, std::min(piece.begin(), begin + size)};
}

std::uint64_t get_overlap_size(const pb::ConvertTask::Piece& piece) {
  return is_csv_piece(piece) ? std::min(get_piece_file(piece).size() - piece.end(), kCutWindowBytes) : 0;
}

std::vector<SourceByteRange> list_byte_ranges(const pb::ConvertTask::Batch& batch, const pb::DatasetTaskSpec& spec) {
  std::vector<SourceByteRange> ranges;
  for (const pb::ConvertTask::Piece& piece : batch.pieces()) {
    if (is_parquet_piece(piece)) {
      if (const std::uint64_t size = get_piece_file(piece).size(); size > 0 && !needs_random_access(piece))
        ranges.push_back({&piece.holders(), 0, size});
      continue;
    }
    if (has_cut_start(piece)) ranges.push_back(get_head_range(piece, spec));
    if (piece.end() > piece.begin())
      ranges.push_back({&piece.holders(), piece.begin(), piece.end() + get_overlap_size(piece)});
  }
  return ranges;
}

}  // namespace

// Takes the bytes of one piece from those of the batch.
class BatchReader::PieceBytes final : public record::ByteSource {
 public:
  PieceBytes(const pb::ConvertTask::Piece& piece, const pb::DatasetTaskSpec& spec, record::ByteSource& files,
             const std::stop_token& stop)
      : piece_(piece),
        files_(files),
        remaining_size_(piece.end() - piece.begin()),
        overlap_size_(get_overlap_size(piece)) {
    if (!has_cut_start(piece)) return;
    const SourceByteRange head = get_head_range(piece, spec);
    file_head_ = read_window(head.end - head.begin, stop);
    if (!is_csv_piece(piece)) return;
    window_ = read_window(std::min(remaining_size_, kCutWindowBytes), stop);
    remaining_size_ -= window_.size();
    unread_window_ = record::MemorySource(std::as_bytes(std::span(window_).subspan(find_cut())));
  }

  const std::optional<std::string>& get_file_head() const { return file_head_; }
  std::uint64_t get_consumed_bytes() const { return piece_.end() - piece_.begin() - remaining_size_; }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    std::size_t size = unread_window_.read(destination, stop);
    const MutableBytes body = destination.subspan(size, std::min(destination.size() - size, remaining_size_));
    read_exactly(body, stop);
    remaining_size_ -= body.size();
    size += body.size();
    if (size == destination.size() || overlap_size_ == 0) return size;
    window_ = read_window(std::exchange(overlap_size_, 0), stop);
    unread_window_ = record::MemorySource(std::as_bytes(std::span(window_).first(find_cut())));
    return size + unread_window_.read(destination.subspan(size), stop);
  }

 private:
  void read_exactly(MutableBytes destination, const std::stop_token& stop) {
    read_listed_bytes(files_, destination, get_piece_file(piece_), stop);
  }

  std::string read_window(std::size_t size, const std::stop_token& stop) {
    std::string window(size, '\0');
    read_exactly(std::as_writable_bytes(std::span(window)), stop);
    return window;
  }

  std::size_t find_cut() const {
    const std::size_t offset = window_.find('\n');
    if (offset != std::string::npos) return offset + 1;
    throw record::InvalidRecordError("input file {} has no LF near a bound of its part", get_piece_file(piece_).path());
  }

  const pb::ConvertTask::Piece& piece_;
  record::ByteSource& files_;
  std::uint64_t remaining_size_;
  std::uint64_t overlap_size_;
  std::optional<std::string> file_head_;
  std::string window_;
  record::MemorySource unread_window_{{}};
};

BatchReader::BatchReader(TaskRun& run, const pb::ConvertTask::Batch& batch, record::DecodeOptions decoding,
                         record::ParquetReader& parquet_reader, std::size_t memory_bytes, const std::stop_token& stop)
    : run_(run),
      spec_(run.get_spec()),
      batch_(batch),
      decoding_(std::move(decoding)),
      parquet_reader_(parquet_reader),
      memory_bytes_(memory_bytes) {
  if (std::ranges::all_of(batch.pieces(), needs_random_access)) return;
  if (std::ranges::any_of(batch.pieces(), needs_random_access)) memory_bytes_ /= 2;
  files_ = open_source_bytes(run, list_byte_ranges(batch, spec_), memory_bytes_, stop);
}

BatchReader::~BatchReader() { parquet_reader_.close(); }

std::size_t BatchReader::read(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size() && std::ssize(record_counts_) < batch_.pieces_size()) {
    if (!records_) open_piece(stop);
    const std::size_t size = records_->read(destination.subspan(filled_size), stop);
    record_bytes_ += size;
    filled_size += size;
    if (filled_size == destination.size()) break;
    finished_piece_bytes_ += get_piece().end() - get_piece().begin();
    record_counts_.push_back(std::exchange(record_bytes_, 0) / spec_.record_size());
    records_.reset();
    piece_bytes_.reset();
  }
  return filled_size;
}

std::vector<std::uint64_t> BatchReader::read_row_group_counts(const std::stop_token& stop) {
  return parquet_reader_.open(get_piece_name(get_piece()), *open_parquet_file(get_piece(), stop), stop)
      .row_group_row_counts;
}

pb::ParquetSummary BatchReader::summarize_files(const std::stop_token& stop) {
  pb::ParquetSummary total;
  for (const pb::ConvertTask::Piece& piece : batch_.pieces()) {
    record::merge_parquet_summary(
        record::summarize_parquet_file(get_piece_name(piece), *open_parquet_file(piece, stop), parquet_reader_, stop),
        total);
  }
  return total;
}

std::uint64_t BatchReader::get_consumed_bytes() const {
  const auto* records = dynamic_cast<const record::RecordSource*>(records_.get());
  if (records == nullptr) return finished_piece_bytes_;
  return finished_piece_bytes_ + records->get_decompressed_input_bytes().value_or(piece_bytes_->get_consumed_bytes());
}

bool BatchReader::is_in_partial_file() const {
  return !is_parquet_piece(get_piece()) && (has_cut_start(get_piece()) || has_cut_end(get_piece()));
}

std::unique_ptr<record::RandomAccessFile> BatchReader::open_parquet_file(const pb::ConvertTask::Piece& piece,
                                                                         const std::stop_token& stop) {
  if (needs_random_access(piece)) return open_piece_file(run_, piece, memory_bytes_);
  const auto contents = std::make_shared<std::vector<std::byte>>(get_piece_file(piece).size());
  read_listed_bytes(*files_, *contents, get_piece_file(piece), stop);
  return std::make_unique<record::MemoryFile>(*contents, contents);
}

void BatchReader::open_piece(const std::stop_token& stop) {
  const pb::ConvertTask::Piece& piece = get_piece();
  const pb::ConvertTask& task = spec_.convert();
  if (is_parquet_piece(piece)) {
    records_ = record::create_parquet_source(
        {get_piece_name(piece), decoding_.parquet_mapping, decoding_.thread_count, {piece.begin(), piece.end()}},
        open_parquet_file(piece, stop), parquet_reader_);
    return;
  }
  piece_bytes_ = std::make_unique<PieceBytes>(piece, spec_, *files_, stop);
  const record::InputLayout layout{spec_.record_size(), has_cut_start(piece) ? 0 : task.header_bytes(),
                                   has_cut_end(piece) ? 0 : task.trailer_bytes(), task.record_format()};
  records_ = std::make_unique<record::RecordSource>(
      record::RecordSourceOptions{get_piece_name(piece), layout, record::FileEncoding::from_message(piece.encoding()),
                                  decoding_, piece_bytes_->get_file_head()},
      *piece_bytes_);
}

}  // namespace pipesort::worker
