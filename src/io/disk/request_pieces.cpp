#include "io/disk/request_pieces.h"

#include <algorithm>

namespace pipesort::io {
namespace {

// Smaller requests say little about a disk's rate.
constexpr std::size_t kMinPieceBytes = 256 * kKiB;

// Collects the results of the pieces of one request.
class PieceResults {
 public:
  PieceResults(std::size_t piece_count, DiskCallback callback)
      : callback_(std::move(callback)), pending_count_(piece_count) {}

  void add_result(const DiskResult& result) {
    MutexLock lock(mutex_);
    total_.transferred_bytes += result.transferred_bytes;
    if (!total_.error) total_.error = result.error;
    if (--pending_count_ > 0) return;
    const DiskResult total = total_;
    lock.unlock();
    std::exchange(callback_, nullptr)(total);
  }

 private:
  DiskCallback callback_;
  Mutex mutex_;
  std::size_t pending_count_ GUARDED_BY(mutex_);
  DiskResult total_ GUARDED_BY(mutex_);
};

}  // namespace

std::vector<DiskOperation> split_operation(DiskOperation operation, double bytes_per_second) {
  const auto nominal_size = std::max(kMinPieceBytes, static_cast<std::size_t>(kPieceSeconds * bytes_per_second));
  const std::size_t piece_count = (operation.size + nominal_size / 2) / nominal_size;
  std::vector<DiskOperation> pieces;
  if (piece_count <= 1) {
    pieces.push_back(std::move(operation));
    return pieces;
  }

  const std::size_t piece_size = round_up(divide_rounding_up(operation.size, piece_count), kIoAlignment);
  const auto results =
      std::make_shared<PieceResults>(divide_rounding_up(operation.size, piece_size), std::move(operation.callback));
  // `operation` becomes the empty piece at the next offset.
  operation.callback = std::bind_front(&PieceResults::add_result, results);
  operation.size = 0;
  operation.piece_count = piece_count;
  for (MutableBytes span : std::exchange(operation.request.spans, {})) {
    while (!span.empty()) {
      if (pieces.empty() || pieces.back().size == piece_size) pieces.emplace_back(operation).has_next_piece = true;
      const std::size_t size = std::min(span.size(), piece_size - pieces.back().size);
      pieces.back().request.spans.push_back(span.first(size));
      pieces.back().size += size;
      operation.request.offset += size;
      operation.has_previous_piece = true;
      span = span.subspan(size);
    }
  }
  pieces.back().has_next_piece = false;
  // The caller may keep the parameter alive until after the pieces have completed.
  operation = {};
  return pieces;
}

}  // namespace pipesort::io
