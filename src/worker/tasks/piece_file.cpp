#include "worker/tasks/piece_file.h"

#include <deque>

namespace pipesort::worker {
namespace {

class PieceFile final : public record::RandomAccessFile {
 public:
  PieceFile(TaskRun& run, const pb::ConvertTask::Piece& piece, std::size_t memory_bytes)
      : run_(run), piece_(piece), memory_bytes_(memory_bytes) {}

  std::uint64_t get_size() const override { return piece_.holders(0).imported().size(); }

  void read_at(std::uint64_t offset, MutableBytes destination, const std::stop_token& stop) override {
    if (destination.empty()) return;
    const std::uint64_t end = offset + destination.size();
    if (ranges_.empty() || offset < ranges_.front().begin || end > ranges_.front().end) prefetch({{offset, end}}, stop);
    while (ranges_.front().begin < offset)
      read_next(destination.first(std::min(destination.size(), offset - ranges_.front().begin)), stop);
    read_next(destination, stop);
    if (ranges_.front().begin == ranges_.front().end) ranges_.pop_front();
  }

  void prefetch(const std::vector<record::ByteRange>& ranges, const std::stop_token& stop) override {
    std::vector<SourceByteRange> source_ranges;
    source_ranges.reserve(ranges.size());
    for (const record::ByteRange& range : ranges) source_ranges.push_back({&piece_.holders(), range.begin, range.end});
    bytes_.reset();
    bytes_ = open_source_bytes(run_, source_ranges, memory_bytes_, stop);
    ranges_.assign(ranges.begin(), ranges.end());
  }

 private:
  void read_next(MutableBytes destination, const std::stop_token& stop) {
    read_listed_bytes(*bytes_, destination, piece_.holders(0).imported(), stop);
    ranges_.front().begin += destination.size();
  }

  TaskRun& run_;
  const pb::ConvertTask::Piece& piece_;
  const std::size_t memory_bytes_;
  // What bytes_ has not returned yet.
  std::deque<record::ByteRange> ranges_;
  std::unique_ptr<record::ByteSource> bytes_;
};

}  // namespace

std::unique_ptr<record::RandomAccessFile> open_piece_file(TaskRun& run, const pb::ConvertTask::Piece& piece,
                                                          std::size_t memory_bytes) {
  return std::make_unique<PieceFile>(run, piece, memory_bytes);
}

}  // namespace pipesort::worker
