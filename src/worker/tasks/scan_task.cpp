#include <limits>
#include <optional>

#include "record/key_values.h"
#include "record/order_checker.h"
#include "record/tally.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Striped and rebuilt segments read many disks at once, so they share one queue.
constexpr std::uint32_t kStripedQueueIndex = std::numeric_limits<std::uint32_t>::max();

using SegmentList = std::vector<const pb::Segment*>;

pb::SegmentResult scan_segment(TaskRun& run, storage::PartitionReader::Options options, const pb::Segment& segment,
                               const std::stop_token& stop) {
  const record::KeyFieldMessages& key = run.get_spec().scan().key();
  std::optional<record::OrderChecker> checker;
  if (!key.empty()) {
    checker.emplace(
        options.record_size, record::SortKeyFormat(options.record_size, key).get_fields(), /*first_index=*/0,
        run.get_spec().scan().requires_distinct_keys() ? record::EqualKeys::kForbidden : record::EqualKeys::kAllowed);
  }
  const std::vector<record::KeyField> fields = record::convert_key_fields(key);
  record::Tally tally;
  options.first_record = segment.first_content_record();
  options.record_count = segment.record_count();
  storage::PartitionReader reader(run.get_context().storage, options, segment.content(),
                                  run.get_spec().worker_addresses(), stop);
  while (const Buffer buffer = reader.read_next(stop)) {
    try {
      record::validate_keys(fields, buffer.get_bytes(), options.record_size,
                            segment.first_record() + tally.record_count);
      if (checker) checker->check_without_ordinals(buffer.get_bytes());
    } catch (const record::InvalidKeyError& error) {
      throw ProofError("partition_index={}: record_index={} {}", segment.partition_index(), error.get_ordinal(),
                       error.what());
    } catch (const ProofError& error) {
      throw ProofError("partition_index={} is out of order, counting records from record_index={}: {}",
                       segment.partition_index(), segment.first_record(), error.what());
    }
    if (run.get_spec().scan().hashes_order()) {
      tally.add_consecutive(buffer.get_bytes(), options.record_size, tally.record_count);
    } else {
      tally.add_without_ordinals(buffer.get_bytes(), options.record_size);
    }
    run.add_processed_bytes(buffer.size());
  }
  pb::SegmentResult result;
  result.set_index(segment.index());
  *result.mutable_tally() = tally.to_message();
  if (checker) {
    result.set_first_key(checker->get_first_key());
    result.set_last_key(checker->get_last_key());
  }
  return result;
}

}  // namespace

void run_scan_task(TaskRun& run, const std::stop_token& stop) {
  DiskQueues<const pb::Segment*> queues;
  for (const pb::Segment& segment : run.get_spec().scan().segments()) {
    const pb::Partition& content = segment.content();
    queues[content.files_size() > 1 || segment.has_parity_sources() ? kStripedQueueIndex
                                                                    : content.files(0).replicas(0).disk_index()]
        .push_back(&segment);
  }
  process_disk_queues(queues, stop, [&](const SegmentList& segments, const std::stop_token& queue_stop) {
    for (const pb::Segment* segment : segments) {
      pb::DatasetTaskResult result;
      *result.add_segments() =
          scan_segment(run, run.get_reader_options(queues.size(), segment->parity_sources()), *segment, queue_stop);
      run.add_result(result);
    }
  });
}

}  // namespace pipesort::worker
