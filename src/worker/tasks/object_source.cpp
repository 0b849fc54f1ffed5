#include "worker/tasks/object_source.h"

#include <algorithm>

#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMaxObjectRequestBytes = 8 * kMiB;
// Below this size, a request mostly waits for its first byte, so more of them gain nothing.
constexpr std::size_t kMinObjectRequestBytes = kMiB;

class ObjectSource final : public record::ByteSource {
 public:
  ObjectSource(const WorkerContext& context, std::vector<net::ObjectRange> ranges, std::size_t memory_bytes,
               const std::stop_token& stop)
      : client_(create_s3_client(context, net::Access::kRead, ranges.front().object.url)) {
    std::uint64_t byte_count = 0;
    std::uint64_t max_range_bytes = 1;
    for (const net::ObjectRange& range : ranges) {
      byte_count += range.end - range.begin;
      max_range_bytes = std::max(max_range_bytes, range.end - range.begin);
    }
    const std::size_t connection_bytes = net::get_connection_heap_bytes(*context.s3);
    const std::size_t share_bytes = subtract_saturating(memory_bytes / kMaxObjectRequestCount, connection_bytes);
    const std::size_t request_bytes = std::min(
        {std::clamp(share_bytes, kMinObjectRequestBytes, kMaxObjectRequestBytes), max_range_bytes, memory_bytes});
    const std::size_t request_count =
        std::clamp<std::size_t>((memory_bytes + connection_bytes) / (request_bytes + connection_bytes), 1,
                                std::min(kMaxObjectRequestCount, ranges.size() + byte_count / request_bytes));
    if (request_count > 1)
      connection_memory_ = context.storage.arena->withhold((request_count - 1) * connection_bytes, stop);
    reader_.emplace(*client_, std::move(ranges),
                    std::make_shared<BufferPool>(context.storage.arena, request_bytes, request_count, stop));
  }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    try {
      return reader_->read(destination, stop);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kFailed) throw;
      // The store has refused the request, or the object has changed.
      throw TaskError(pb::TaskFailure::permanent, error.what());
    }
  }

 private:
  Buffer connection_memory_;
  const std::unique_ptr<net::S3Client> client_;
  std::optional<net::ObjectReader> reader_;
};

}  // namespace

net::ObjectRange make_object_range(const pb::ImportedFile& file, std::uint64_t begin, std::uint64_t end) {
  return {{net::parse_object_url(file.path()), file.size(), file.etag()}, begin, end};
}

std::unique_ptr<record::ByteSource> open_object_source(const WorkerContext& context,
                                                       std::vector<net::ObjectRange> ranges, std::size_t memory_bytes,
                                                       const std::stop_token& stop) {
  return std::make_unique<ObjectSource>(context, std::move(ranges), memory_bytes, stop);
}

}  // namespace pipesort::worker
