#include <limits>
#include <optional>

#include "record/content_hash.h"
#include "record/key_values.h"
#include "record/order_checker.h"
#include "record/tally.h"
#include "util/fingerprint.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Striped and rebuilt sections read many disks at once, so they share one queue.
constexpr std::uint32_t kStripedQueueIndex = std::numeric_limits<std::uint32_t>::max();

using SectionList = std::vector<const pb::Section*>;

pb::SectionResult scan_section(TaskRun& run, storage::PartitionReader::Options options, const pb::Section& section,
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
  std::uint64_t multiset_hash = 0;
  options.first_record = section.first_content_record();
  options.record_count = section.record_count();
  storage::PartitionReader reader(run.get_context().storage, options, section.content(),
                                  run.get_spec().worker_addresses(), stop);
  while (const Buffer buffer = reader.read_next(stop)) {
    try {
      record::validate_keys(fields, buffer.get_bytes(), options.record_size,
                            section.first_record() + tally.record_count);
      if (checker) checker->check_without_ordinals(buffer.get_bytes());
    } catch (const record::InvalidKeyError& error) {
      throw ProofError("partition_index={}: record_index={} {}", section.partition_index(), error.get_ordinal(),
                       error.what());
    } catch (const ProofError& error) {
      throw ProofError("partition_index={} is out of order, counting records from record_index={}: {}",
                       section.partition_index(), section.first_record(), error.what());
    }
    if (run.get_spec().scan().hashes_order()) {
      tally.ordinal_hash += record::compute_content_hash(buffer.get_bytes(), options.record_size, tally.record_count);
    }
    if (run.get_spec().scan().hashes_multiset()) {
      multiset_hash += record::compute_multiset_hash(buffer.get_bytes(), options.record_size);
    }
    if (section.has_first_ordinal()) {
      tally.add_consecutive(buffer.get_bytes(), options.record_size, section.first_ordinal() + tally.record_count);
    } else {
      tally.add_without_ordinals(buffer.get_bytes(), options.record_size);
    }
    run.add_processed_bytes(buffer.size());
  }
  pb::SectionResult result;
  result.set_index(section.index());
  *result.mutable_tally() = tally.to_message();
  result.set_multiset_hash(multiset_hash);
  if (checker) {
    result.set_first_key(checker->get_first_key());
    result.set_last_key(checker->get_last_key());
  }
  return result;
}

}  // namespace

void run_scan_task(TaskRun& run, const std::stop_token& stop) {
  DiskQueues<const pb::Section*> queues;
  for (const pb::Section& section : run.get_spec().scan().sections()) {
    const pb::Partition& content = section.content();
    queues[content.files_size() > 1 || section.has_parity_sources() ? kStripedQueueIndex
                                                                    : content.files(0).replicas(0).disk_index()]
        .push_back(&section);
  }
  process_disk_queues(queues, stop, [&](const SectionList& sections, const std::stop_token& queue_stop) {
    for (const pb::Section* section : sections) {
      pb::DatasetTaskResult result;
      pb::SectionResult& scanned = *result.add_sections();
      // A scrub skips only a whole partition that it has found to have this tally.
      const pb::Tally& expected = section->content().tally();
      *scanned.mutable_tally() = expected;
      scanned.set_index(section->index());
      run.run_scrub_check(storage::ScrubLog::Check::kRecords, compute_fingerprint(section->SerializeAsString()), [&] {
        scanned =
            scan_section(run, run.get_reader_options(queues.size(), section->parity_sources()), *section, queue_stop);
        const record::Tally tally = record::Tally::from_message(scanned.tally());
        return tally.record_count == expected.record_count() &&
               tally.checksum == record::Tally::from_message(expected).checksum;
      });
      run.add_result(result);
    }
  });
}

}  // namespace pipesort::worker
