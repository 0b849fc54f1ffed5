#include <limits>
#include <optional>

#include "record/content_hash.h"
#include "record/key_values.h"
#include "record/order_checker.h"
#include "record/query/record_filter.h"
#include "record/query/reference_filter.h"
#include "record/tally.h"
#include "util/fingerprint.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Striped and rebuilt sections read many disks at once, so they share one queue.
constexpr std::uint32_t kStripedQueueIndex = std::numeric_limits<std::uint32_t>::max();

// Bytes per second that one thread checks, with slack for slow processors.
constexpr double kScanThreadRate = 2e9;
// Stored bytes per second, if it also decodes them.
constexpr double kDecodingScanThreadRate = 300e6;
constexpr std::uint64_t kMinScanPartBytes = 32 * kMiB;

using SectionList = std::vector<const pb::Section*>;

// Consecutive records of a section, and what their scan has found.
struct ScanPart {
  // Counted from the start of the section.
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
  std::optional<record::OrderChecker> checker;
  record::Tally tally;
  record::Tally content_tally;
  // Null unless the task has one.
  const record::ReferenceFilter* filter = nullptr;
  record::Tally reference_tally;
  // A ProofError. It does not stop the earlier parts, so that the first violation is the one reported.
  std::exception_ptr violation;
};

// Returns the threads that each of `queue_count` queues needs to keep up with the disks. Hard disks get one stream,
// because further ones would cost seeks.
std::size_t choose_scan_thread_count(const pb::NodeHardware& hardware, const pb::Partition& content,
                                     std::size_t queue_count) {
  const double thread_rate =
      std::ranges::any_of(content.files(), &pb::DataFile::has_frames) ? kDecodingScanThreadRate : kScanThreadRate;
  double disk_rate = 0;
  for (const pb::DiskRates& disk : hardware.disks())
    disk_rate += disk.is_hard_disk() ? 0 : disk.read_bytes_per_second();
  const auto count = std::min<std::size_t>(static_cast<std::size_t>(disk_rate / thread_rate), hardware.thread_count());
  return std::max<std::size_t>(count / std::max<std::size_t>(queue_count, 1), 1);
}

std::vector<ScanPart> divide_section(const TaskRun& run, const pb::Section& section, std::size_t thread_count) {
  const std::size_t record_size = run.get_spec().record_size();
  const auto& scan = run.get_spec().scan();
  const std::uint64_t record_count = section.record_count();
  const std::size_t max_count = section.has_parity_sources() ? 1 : thread_count;
  std::vector<ScanPart> parts(std::clamp<std::uint64_t>(record_count * record_size / kMinScanPartBytes, 1, max_count));
  for (std::size_t index = 0; index < parts.size(); ++index) {
    ScanPart& part = parts[index];
    part.first_record = record_count * index / parts.size();
    part.record_count = record_count * (index + 1) / parts.size() - part.first_record;
    if (scan.key().empty()) continue;
    part.checker.emplace(record_size, record::SortKeyFormat(record_size, scan.key()).get_fields(), part.first_record,
                         scan.requires_distinct_keys() ? record::EqualKeys::kForbidden : record::EqualKeys::kAllowed);
  }
  return parts;
}

// Runs `check`, and adds the position of `section` to the message of a violation, which it throws as ProofError.
void locate_violation(const pb::Section& section, const std::function<void()>& check) {
  try {
    check();
  } catch (const record::InvalidKeyError& error) {
    throw ProofError("partition_index={}: record_index={} {}", section.partition_index(), error.get_ordinal(),
                     error.what());
  } catch (const ProofError& error) {
    throw ProofError("partition_index={} is out of order, counting records from record_index={}: {}",
                     section.partition_index(), section.first_record(), error.what());
  }
}

void add_reference_tally(const pb::ScanTask& scan, const pb::Section& section, Bytes records,
                         std::uint64_t record_index, ScanPart& part) try {
  const std::uint64_t ordinal = section.first_ordinal() + record_index;
  record::Tally* const content_tally = scan.tallies_contents() ? &part.content_tally : nullptr;
  part.reference_tally += scan.has_applied_filter() ? part.filter->tally_input(records, ordinal, content_tally)
                                                    : part.filter->tally_totals(records, ordinal);
} catch (const record::InvalidKeyError& error) {
  throw record::InvalidKeyError(error.get_ordinal() - section.first_ordinal() + section.first_record(), error.what());
}

void scan_part(TaskRun& run, storage::PartitionReader::Options options, const pb::Section& section, ScanPart& part,
               const std::stop_token& stop) {
  const auto& scan = run.get_spec().scan();
  const std::vector<record::KeyField> fields = record::convert_key_fields(scan.key());
  const std::size_t record_size = options.record_size;
  options.first_record = section.first_content_record() + part.first_record;
  options.record_count = part.record_count;
  storage::PartitionReader reader(run.get_context().storage, options, section.content(),
                                  run.get_spec().worker_addresses(), stop);
  while (const Buffer buffer = reader.read_next(stop)) {
    const Bytes records = buffer.get_bytes();
    const std::uint64_t record_index = part.first_record + part.tally.record_count;
    try {
      locate_violation(section, [&] {
        record::validate_keys(fields, records, record_size, section.first_record() + record_index);
        if (part.checker) part.checker->check_without_ordinals(records);
        if (part.filter != nullptr) add_reference_tally(scan, section, records, record_index, part);
      });
    } catch (const ProofError&) {
      if (part.first_record == 0) throw;
      part.violation = std::current_exception();
      return;
    }
    if (scan.hashes_order())
      part.tally.ordinal_hash += record::compute_content_hash(records, record_size, record_index);
    if (scan.tallies_contents() && part.filter == nullptr)
      part.content_tally += record::tally_contents(records, record_size, section.first_ordinal() + record_index);
    if (section.has_first_ordinal()) {
      part.tally.add_consecutive(records, record_size, section.first_ordinal() + record_index);
    } else {
      part.tally.add_without_ordinals(records, record_size);
    }
    run.add_processed_bytes(records.size());
  }
}

pb::SectionResult scan_section(TaskRun& run, const pb::Section& section, const record::ReferenceFilter* filter,
                               std::size_t queue_count, const std::stop_token& stop) {
  std::vector<ScanPart> parts = divide_section(
      run, section, choose_scan_thread_count(run.get_context().hardware, section.content(), queue_count));
  for (ScanPart& part : parts) part.filter = filter;
  const auto options = run.get_reader_options(queue_count * parts.size(), section.parity_sources());
  ThreadGroup threads(stop);
  for (ScanPart& part : std::span(parts).subspan(1)) {
    threads.spawn("scan", std::bind_front(scan_part, std::ref(run), options, std::cref(section), std::ref(part)));
  }
  try {
    scan_part(run, options, section, parts.front(), threads.get_stop_token());
  } catch (const CancelledError&) {
    // The error of another part has the cause.
    threads.join();
    throw;
  }
  threads.join();
  ScanPart& total = parts.front();
  for (const ScanPart& part : std::span(parts).subspan(1)) {
    if (part.violation) std::rethrow_exception(part.violation);
    if (total.checker) locate_violation(section, [&] { total.checker->append(part.checker.value()); });
    total.tally += part.tally;
    total.reference_tally += part.reference_tally;
    total.content_tally += part.content_tally;
  }
  pb::SectionResult result;
  result.set_index(section.index());
  *result.mutable_tally() = total.tally.to_message();
  if (total.content_tally.record_count > 0) *result.mutable_content_tally() = total.content_tally.to_message();
  if (filter != nullptr) *result.mutable_reference_tally() = total.reference_tally.to_message();
  if (total.checker) {
    result.set_first_key(total.checker->get_first_key());
    result.set_last_key(total.checker->get_last_key());
  }
  return result;
}

}  // namespace

void run_scan_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ScanTask& scan = run.get_spec().scan();
  const pb::SortFilter& definition = scan.has_applied_filter() ? scan.applied_filter() : scan.producing_filter();
  // At most half of what the readers leave.
  const std::size_t heap_bytes = run.get_stream_memory_bytes(2, record::estimate_omitted_key_bytes(definition));
  const Buffer heap_allowance = heap_bytes > 0 ? run.get_context().storage.arena->withhold(heap_bytes, stop) : Buffer();
  std::optional<record::ReferenceFilter> filter;
  if (definition.has_options()) filter.emplace(definition);
  DiskQueues<const pb::Section*> queues;
  for (const pb::Section& section : scan.sections()) {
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
        scanned = scan_section(run, *section, filter ? &*filter : nullptr, queues.size(), queue_stop);
        const record::Tally tally = record::Tally::from_message(scanned.tally());
        return tally.record_count == expected.record_count() &&
               tally.checksum == record::Tally::from_message(expected).checksum;
      });
      run.add_result(result);
    }
  });
}

}  // namespace pipesort::worker
