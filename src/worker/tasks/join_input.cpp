#include "worker/tasks/join_input.h"

#include <algorithm>

#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::worker {

// Reads one partition after the other.
class JoinInput::RangeReader {
 public:
  RangeReader(const JoinInput& input, std::uint64_t first_ordinal, std::uint64_t record_count, std::size_t memory_bytes,
              const std::stop_token& stop)
      : input_(input),
        next_ordinal_(first_ordinal),
        end_ordinal_(first_ordinal + record_count),
        memory_bytes_(memory_bytes),
        stop_(stop) {
    open_next_partition();
  }

  Bytes read_next() {
    buffer_ = {};
    while (reader_ && !(buffer_ = reader_->read_next(stop_))) open_next_partition();
    return buffer_ ? buffer_.get_bytes() : Bytes();
  }

 private:
  void open_next_partition() {
    reader_.reset();
    if (next_ordinal_ == end_ordinal_) return;
    const int index = input_.find_section(next_ordinal_);
    const pb::Section& section = input_.get_section(index);
    storage::PartitionReader::Options options = input_.get_reader_options(index, memory_bytes_);
    options.first_record = next_ordinal_ - section.first_ordinal();
    options.record_count = std::min(end_ordinal_ - next_ordinal_, section.record_count() - options.first_record);
    next_ordinal_ += options.record_count;
    const TaskRun& run = input_.run_;
    reader_.emplace(run.get_context().storage, options, section.content(), run.get_spec().worker_addresses(), stop_);
  }

  const JoinInput& input_;
  // Of the first record after those of `reader_`.
  std::uint64_t next_ordinal_;
  const std::uint64_t end_ordinal_;
  const std::size_t memory_bytes_;
  const std::stop_token stop_;
  std::optional<storage::PartitionReader> reader_;
  Buffer buffer_;
};

JoinInput::JoinInput(const TaskRun& run, const pb::JoinInput& message) : run_(run), message_(message) {
  for (const pb::Section& section : message.sections()) {
    auto& options = reader_options_.emplace_back(run.get_reader_options(/*stream_count=*/1, section.parity_sources()));
    options.dataset_id = message.header().dataset_id();
    options.record_size = message.header().record_size();
  }
}

int JoinInput::find_section(std::uint64_t ordinal) const {
  const auto& sections = message_.sections();
  const auto section = std::ranges::partition_point(
      sections, [&](const pb::Section& entry) { return entry.first_ordinal() + entry.record_count() <= ordinal; });
  if (section == sections.end() || section->first_ordinal() > ordinal)
    throw ProofError("the task has no partition with ordinal={} of dataset {}", ordinal, get_header().name());
  return static_cast<int>(section - sections.begin());
}

storage::PartitionReader::Options JoinInput::get_reader_options(int section_index, std::size_t memory_bytes) const {
  storage::PartitionReader::Options options = reader_options_[section_index];
  options.memory_bytes = memory_bytes;
  return options;
}

void JoinInput::declare_reads(std::uint64_t first_ordinal, std::uint64_t record_count,
                              std::vector<io::DeclaredBytes>& declarations) const {
  const storage::StorageContext& storage = run_.get_context().storage;
  io::DiskSet& disks = storage.store->get_disks();
  for (const pb::Section& section : message_.sections()) {
    const std::uint64_t count =
        subtract_saturating(std::min(first_ordinal + record_count, section.first_ordinal() + section.record_count()),
                            std::max(first_ordinal, section.first_ordinal()));
    if (count == 0) continue;
    for (const pb::DataFile& file : section.content().files()) {
      const Uint128 file_bytes = storage::get_stored_size(file, get_header().record_size());
      for (const pb::Replica& replica : file.replicas()) {
        if (!storage.is_local(replica.worker()) || replica.disk_index() >= disks.get_disk_count()) continue;
        declarations.push_back(
            disks.get_disk(replica.disk_index()).declare_reads(file_bytes * count / section.record_count()));
      }
    }
  }
}

record::RecordStream JoinInput::open_stream(std::uint64_t first_ordinal, std::uint64_t record_count,
                                            std::size_t memory_bytes, const std::stop_token& stop) const {
  return std::bind_front(&RangeReader::read_next,
                         std::make_shared<RangeReader>(*this, first_ordinal, record_count, memory_bytes, stop));
}

}  // namespace pipesort::worker
