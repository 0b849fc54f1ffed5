#include "worker/tasks/source_bytes.h"

#include "util/random_id.h"
#include "worker/tasks/object_source.h"

namespace pipesort::worker {
namespace {

// Reads files on the workers, as imported files whose records are single bytes.
class ImportedByteSource final : public record::ByteSource {
 public:
  ImportedByteSource(TaskRun& run, const pb::Partition& files, std::size_t memory_bytes, const std::stop_token& stop)
      : reader_(run.get_context().storage,
                {.dataset_id = run.get_spec().dataset_id(), .record_size = 1, .memory_bytes = memory_bytes}, files,
                run.get_spec().worker_addresses(), stop) {}

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    std::size_t filled_size = unread_.read(destination, stop);
    while (filled_size < destination.size()) {
      buffer_ = {};
      buffer_ = reader_.read_next(stop);
      if (!buffer_) break;
      unread_ = record::MemorySource(buffer_.get_bytes());
      filled_size += unread_.read(destination.subspan(filled_size), stop);
    }
    return filled_size;
  }

 private:
  storage::PartitionReader reader_;
  Buffer buffer_;
  record::MemorySource unread_{{}};
};

}  // namespace

std::unique_ptr<record::ByteSource> open_source_bytes(TaskRun& run, const std::vector<SourceByteRange>& ranges,
                                                      std::size_t memory_bytes, const std::stop_token& stop) {
  if (!ranges.empty() && ranges.front().holders->Get(0).imported().has_etag()) {
    std::vector<net::ObjectRange> objects;
    objects.reserve(ranges.size());
    for (const SourceByteRange& range : ranges)
      objects.push_back(make_object_range(range.holders->Get(0).imported(), range.begin, range.end));
    return open_object_source(run.get_context(), std::move(objects), memory_bytes, stop);
  }
  pb::Partition files;
  for (const SourceByteRange& range : ranges) {
    pb::DataFile& file = *files.add_files();
    file.set_id(generate_random_id());
    file.set_record_count(range.end - range.begin);
    *file.mutable_replicas() = *range.holders;
    for (pb::Replica& holder : *file.mutable_replicas()) holder.mutable_imported()->set_offset(range.begin);
  }
  return std::make_unique<ImportedByteSource>(run, files, memory_bytes, stop);
}

void read_listed_bytes(record::ByteSource& source, MutableBytes destination, const pb::ImportedFile& file,
                       const std::stop_token& stop) {
  if (source.read(destination, stop) < destination.size())
    throw IoError("input file {} has fewer bytes than were listed", file.path());
}

}  // namespace pipesort::worker
