#include "worker/tasks/object_export_writer.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "util/concurrency/memory_arena.h"
#include "util/concurrency/parallel.h"
#include "util/concurrency/wait.h"
#include "util/crc32.h"
#include "util/fingerprint.h"
#include "util/logging.h"
#include "worker/tasks/export_piece.h"
#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMaxUploadPartBytes = 16 * kMiB;
// An object has up to this many parts' worth of records. That leaves space for a CSV of 19 times their size.
constexpr std::uint64_t kMaxRecordPartCount = 512;
// The disks are idle while each stream uploads its last part, so that should be a small share.
constexpr std::uint64_t kMinPartsPerStream = 32;
// Smaller objects would keep more requests in flight only for a moment.
constexpr std::uint64_t kMinObjectBytes = 8 * kMiB;

// A stream encodes one object at a time. While it uploads a part, its reader fetches the records of the next.
struct UploadStreams {
  std::size_t count = 0;
  // Of each.
  std::size_t part_bytes = 0;
  std::size_t reader_bytes = 0;
  std::size_t encoder_bytes = 0;
};

std::uint64_t count_section_bytes(const pb::DatasetTaskSpec& spec) {
  std::uint64_t total_bytes = 0;
  for (const pb::Section& section : spec.export_().sections())
    total_bytes += section.record_count() * spec.record_size();
  return total_bytes;
}

// Further streams have to share the memory, which makes the reads smaller, and the disks seek more often.
std::size_t count_useful_streams(const pb::NodeHardware& hardware, std::size_t task_bytes) {
  // What one connection to a store sends at least.
  constexpr double kConnectionBytesPerSecond = 25e6;
  double bytes_per_second = 0;
  for (const pb::DiskRates& disk : hardware.disks()) bytes_per_second += disk.read_bytes_per_second();
  if (bytes_per_second == 0) return kMaxObjectRequestCount;
  const auto saturating_count = static_cast<std::size_t>(std::ceil(bytes_per_second / kConnectionBytesPerSecond));
  return std::clamp<std::size_t>(std::max(saturating_count, task_bytes / kMaxExportReaderBytes), 2,
                                 kMaxObjectRequestCount);
}

UploadStreams plan_upload_streams(const TaskRun& run, std::size_t connection_bytes) {
  const std::size_t task_bytes = run.get_stream_memory_bytes(/*stream_count=*/1, SIZE_MAX);
  const std::size_t heap_bytes = estimate_encoder_memory(run.get_spec().export_()) + connection_bytes;
  UploadStreams streams;
  streams.count = std::clamp<std::size_t>(task_bytes / (2 * net::kMinPartBytes + heap_bytes), 1,
                                          count_useful_streams(run.get_context().hardware, task_bytes));
  const std::size_t stream_bytes = task_bytes / streams.count;
  const std::size_t buffer_bytes = std::max(subtract_saturating(stream_bytes, heap_bytes), net::kMinPartBytes + kMiB);
  const std::size_t share_bytes = count_section_bytes(run.get_spec()) / streams.count / kMinPartsPerStream;
  streams.part_bytes = std::clamp<std::size_t>(round_down(std::min(buffer_bytes / 2, share_bytes), kMiB),
                                               net::kMinPartBytes, kMaxUploadPartBytes);
  streams.reader_bytes = std::min(buffer_bytes - streams.part_bytes, kMaxExportReaderBytes);
  streams.encoder_bytes =
      subtract_saturating(stream_bytes, streams.part_bytes + streams.reader_bytes + connection_bytes);
  return streams;
}

// Returns pieces that keep all streams busy until the end, in an order in which the disks take turns.
std::vector<ExportPiece> cut_objects(const pb::DatasetTaskSpec& spec, const UploadStreams& streams) {
  const std::uint64_t total_bytes = count_section_bytes(spec);
  const std::uint64_t wave_count =
      std::max<std::uint64_t>(divide_rounding_up(total_bytes, streams.count * kMaxRecordPartCount * streams.part_bytes),
                              spec.export_().sections_size() > 1 ? 4 : 1);
  const std::uint64_t object_bytes =
      std::max(divide_rounding_up(total_bytes, wave_count * streams.count), kMinObjectBytes);
  std::map<std::uint32_t, std::uint64_t> offsets_by_disk;
  std::multimap<std::uint64_t, ExportPiece> pieces_by_offset;
  for (const pb::Section& section : spec.export_().sections()) {
    const auto& files = section.content().files();
    const bool has_replica = !files.empty() && !files[0].replicas().empty();
    std::uint64_t& offset = offsets_by_disk[has_replica ? files[0].replicas(0).disk_index() : 0];
    for (const ExportPiece& piece :
         cut_section(section, divide_rounding_up(section.record_count() * spec.record_size(), object_bytes))) {
      pieces_by_offset.emplace(std::exchange(offset, offset + piece.record_count), piece);
    }
  }
  std::vector<ExportPiece> pieces;
  pieces.reserve(pieces_by_offset.size());
  for (const auto& entry : pieces_by_offset) pieces.push_back(entry.second);
  return pieces;
}

// Divides the bytes of one object into parts.
class PartUploader {
 public:
  PartUploader(net::S3Client& client, net::MultipartUpload upload, MutableBytes buffer, std::stop_token stop)
      : client_(client), upload_(std::move(upload)), buffer_(buffer), stop_(std::move(stop)) {}

  void append(Bytes bytes) {
    crc32_ = compute_crc32(bytes, crc32_);
    size_ += bytes.size();
    while (!bytes.empty()) {
      const std::size_t size = std::min(bytes.size(), buffer_.size() - buffered_size_);
      std::memcpy(buffer_.data() + buffered_size_, bytes.data(), size);
      buffered_size_ += size;
      bytes = bytes.subspan(size);
      if (buffered_size_ == buffer_.size()) upload_buffer();
    }
  }

  pb::ObjectUpload finish(const std::string& name) {
    if (buffered_size_ > 0) upload_buffer();
    pb::ObjectUpload result;
    result.mutable_object()->set_name(name);
    result.mutable_object()->set_size(size_);
    result.mutable_object()->set_crc32(crc32_);
    result.set_upload_id(upload_.id);
    result.set_part_fingerprint(compute_part_fingerprint(etags_));
    return result;
  }

 private:
  void upload_buffer() {
    etags_.push_back(
        client_.upload_part(upload_, etags_.size(), buffer_.first(std::exchange(buffered_size_, 0)), stop_));
  }

  net::S3Client& client_;
  const net::MultipartUpload upload_;
  const MutableBytes buffer_;
  const std::stop_token stop_;
  std::size_t buffered_size_ = 0;
  std::uint64_t size_ = 0;
  std::uint32_t crc32_ = 0;
  std::vector<std::string> etags_;
};

// The garbage collector may already have run on this worker, so it would miss the latest uploads.
void abort_own_uploads(net::S3Client& client, const std::vector<net::MultipartUpload>& uploads, Seconds timeout) {
  std::stop_source deadline;
  const std::jthread timer([&](const std::stop_token& stop) {
    if (sleep_unless_stopped(timeout, stop)) deadline.request_stop();
  });
  try {
    for (auto upload = uploads.rbegin(); upload != uploads.rend(); ++upload) {
      if (!upload->id.empty()) client.try_abort_upload(*upload, deadline.get_token());
    }
  } catch (const Error& error) {
    spdlog::warn("export_abort_failed error={}", quote_log_value(error.what()));
  }
}

}  // namespace

std::uint64_t compute_part_fingerprint(const std::vector<std::string>& part_etags) {
  return compute_fingerprint(fmt::to_string(fmt::join(part_etags, " ")));
}

void upload_export_objects(TaskRun& run, net::S3Client& client, const net::ObjectUrl& prefix,
                           const std::stop_token& stop) {
  const storage::StorageContext& storage = run.get_context().storage;
  const std::size_t connection_bytes = net::get_connection_heap_bytes(*run.get_context().s3);
  const UploadStreams streams = plan_upload_streams(run, connection_bytes);
  const std::vector<ExportPiece> pieces = cut_objects(run.get_spec(), streams);
  const std::size_t stream_count = std::min(streams.count, pieces.size());
  std::vector<net::MultipartUpload> uploads(pieces.size());
  std::atomic<std::size_t> next_index = 0;
  const auto run_stream = [&](std::size_t /*stream_index*/, const std::stop_token& stream_stop) {
    const Buffer connection_memory = storage.arena->withhold(connection_bytes, stream_stop);
    const Buffer buffer = storage.arena->allocate(streams.part_bytes, stream_stop);
    const PieceEncoder encoder(run, {streams.encoder_bytes, run.get_context().hardware.thread_count() / stream_count},
                               stream_stop);
    for (std::size_t index = next_index++; index < pieces.size(); index = next_index++) {
      const std::string name = encoder.make_name(pieces[index]);
      uploads[index] = client.create_upload(prefix.append(name), stream_stop);
      PartUploader uploader(client, uploads[index], {buffer.data(), buffer.size()}, stream_stop);
      pb::DatasetTaskResult result = encoder.encode(pieces[index], streams.reader_bytes,
                                                    std::bind_front(&PartUploader::append, &uploader), stream_stop);
      *result.mutable_export_()->mutable_objects()->add_uploads() = uploader.finish(name);
      run.add_result(result);
    }
  };
  try {
    run_in_parallel(stream_count, stream_count, run_stream, stop);
  } catch (const Error&) {
    abort_own_uploads(client, uploads, storage.failure_timeout);
    throw;
  }
}

}  // namespace pipesort::worker
