#include "coordinator/jobs/sections.h"

#include <algorithm>

#include "coordinator/health/protection.h"
#include "coordinator/protection/parity_tasks.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/partition/partition_reader.h"

namespace pipesort::coordinator {
namespace {

// Returns the IDs of the files that have no usable replica. Throws Error unless parity can rebuild them.
std::set<std::uint64_t> list_files_to_rebuild(const storage::ParityIndex& index,
                                              const std::vector<pb::Section>& sections, const WorkerMap& workers) {
  const Protection protection(index, workers);
  std::set<std::uint64_t> file_ids;
  std::vector<const pb::DataFile*> unavailable_files;
  for (const pb::Section& section : sections) {
    for (const pb::DataFile& file : section.content().files()) {
      if (!list_usable_replicas(workers, file).empty()) continue;
      // Damaged replicas may complete each other.
      if (!protection.can_rebuild(file.id()) && protection.get_file_tolerance(file) >= 0) continue;
      file_ids.insert(file.id());
      if (!protection.can_rebuild(file.id())) unavailable_files.push_back(&file);
    }
  }
  if (unavailable_files.empty()) return file_ids;
  const pb::DatasetHeader& header = index.get_manifest().header();
  throw Error(ErrorCode::kFailed,
              "dataset {} has file_count={} files whose replicas are all corrupt, missing, changed or on workers that "
              "are down{}, "
              "among them {}{}",
              header.name(), unavailable_files.size(),
              header.parity_count() > 0 ? ", and that parity cannot rebuild" : "",
              describe_file(*unavailable_files.front()), describe_import_failure(workers, *unavailable_files.front()));
}

// Returns the reader that holds most of the records of `section`. Ties go to the first replica. If none holds any, it
// is the one that has the fewest records to fetch or rebuild so far.
std::string choose_reader(const pb::Section& section, const std::set<std::string>& readers,
                          std::map<std::string, std::uint64_t>& remote_counts) {
  std::string reader;
  std::map<std::string, std::uint64_t> record_counts;
  for (const pb::DataFile& file : section.content().files()) {
    for (const pb::Replica& replica : file.replicas()) {
      if (!readers.contains(replica.worker())) continue;
      record_counts[replica.worker()] += file.record_count();
      if (reader.empty()) reader = replica.worker();
    }
  }
  for (const auto& [worker, record_count] : record_counts) {
    if (record_count > record_counts.at(reader)) reader = worker;
  }
  if (!reader.empty()) return reader;
  reader = std::ranges::min(readers, {}, [&](const std::string& name) { return remote_counts[name]; });
  remote_counts[reader] += section.record_count();
  return reader;
}

// Returns the size of the sections that `content` is divided into.
std::uint64_t choose_share_record_count(const pb::DatasetHeader& header, const pb::Partition& content,
                                        const WorkerMap& workers) {
  const std::uint64_t record_count = storage::count_records(content);
  const auto is_lost = [&](const pb::DataFile& file) { return list_usable_replicas(workers, file).empty(); };
  if (header.parity_unit_record_count() == 0 || !std::ranges::all_of(content.files(), is_lost)) return record_count;
  const std::uint64_t share_count = std::min<std::uint64_t>(list_live_workers(workers).size(), kMaxRebuildShareCount);
  return round_up(divide_rounding_up(record_count, share_count), header.parity_unit_record_count());
}

}  // namespace

std::vector<pb::Section> list_sections(const pb::Manifest& manifest, const WorkerMap& workers) {
  std::vector<pb::Section> sections;
  const auto add_sections = [&](int partition_index, std::uint64_t first_record, const pb::Partition& content) {
    const std::uint64_t record_count = storage::count_records(content);
    const std::uint64_t share_size = choose_share_record_count(manifest.header(), content, workers);
    for (std::uint64_t start = 0; start < record_count; start += share_size) {
      pb::Section& section = sections.emplace_back();
      section.set_index(sections.size() - 1);
      section.set_partition_index(partition_index);
      section.set_first_record(first_record + start);
      *section.mutable_content() = content;
      section.set_first_content_record(start);
      section.set_record_count(std::min(share_size, record_count - start));
    }
  };
  for (int partition_index = 0; partition_index < manifest.partitions_size(); ++partition_index) {
    const pb::Partition& partition = manifest.partitions(partition_index);
    if (!partition.stripe_file_indexes().empty()) {
      add_sections(partition_index, 0, partition);
      continue;
    }
    std::uint64_t first_record = 0;
    for (const pb::DataFile& file : partition.files()) {
      add_sections(partition_index, first_record, storage::make_single_file_partition(file));
      first_record += file.record_count();
    }
  }
  return sections;
}

std::map<std::string, std::vector<pb::Section>> assign_sections(const ManifestPointer& manifest,
                                                                std::vector<pb::Section> sections,
                                                                const WorkerMap& workers,
                                                                const std::set<std::string>& readers) {
  std::map<std::string, std::uint64_t> remote_counts;
  return prepare_sections(manifest, std::move(sections), workers,
                          [&](const pb::Section& section) { return choose_reader(section, readers, remote_counts); });
}

std::map<std::string, std::vector<pb::Section>> prepare_sections(
    const ManifestPointer& manifest, std::vector<pb::Section> sections, const WorkerMap& workers,
    const std::function<std::string(const pb::Section&)>& choose_reader) {
  const storage::ParityIndex index(manifest);
  const std::set<std::uint64_t> lost_file_ids = list_files_to_rebuild(index, sections, workers);
  std::vector<const pb::DataFile*> files;
  for (const pb::Section& section : sections) {
    for (const pb::DataFile& file : section.content().files()) {
      if (!lost_file_ids.contains(file.id())) files.push_back(&file);
    }
  }
  const std::vector<std::vector<pb::Replica>> replica_lists = order_read_replicas(workers, files);

  std::map<std::string, std::vector<pb::Section>> assignment;
  auto replicas = replica_lists.begin();
  for (pb::Section& section : sections) {
    std::vector<std::uint64_t> rebuilt_file_ids;
    for (pb::DataFile& file : *section.mutable_content()->mutable_files()) {
      if (lost_file_ids.contains(file.id())) {
        file.clear_replicas();
        rebuilt_file_ids.push_back(file.id());
      } else {
        file.mutable_replicas()->Assign(replicas->begin(), replicas->end());
        ++replicas;
      }
    }
    const std::string reader = choose_reader(section);
    const auto is_remote = [&](const pb::Replica& replica) { return replica.worker() != reader; };
    for (pb::DataFile& file : *section.mutable_content()->mutable_files()) {
      if (!std::ranges::all_of(file.replicas(), is_remote)) {
        if (!list_usable_replicas(workers, file).empty()) remove_replicas(file, is_remote);
      } else if (!file.replicas().empty() && !index.get_group_indexes(file.id()).empty()) {
        // Only the holder reports a bad replica, so another reader must be able to rebuild the file.
        rebuilt_file_ids.push_back(file.id());
      }
    }
    if (!rebuilt_file_ids.empty()) *section.mutable_parity_sources() = index.extract_sources(rebuilt_file_ids);
    assignment[reader].push_back(std::move(section));
  }
  return assignment;
}

void add_sections(pb::DatasetTaskSpec& spec, google::protobuf::RepeatedPtrField<pb::Section>& destination,
                  const std::vector<pb::Section>& sections, const WorkerMap& workers) {
  for (const pb::Section& section : sections) {
    *destination.Add() = section;
    for (const pb::DataFile& file : section.content().files()) add_holder_addresses(spec, workers, file);
    add_source_addresses(*spec.mutable_worker_addresses(), workers, section.parity_sources());
  }
}

bool record_read_failures(JobContext& context, RetryBudget& retries, const TaskOutcomes& outcomes) {
  bool has_bad_replica = false;
  for (const auto& [worker, outcome] : outcomes) {
    if (outcome.has_succeeded() || outcome.report.failure().cause() != pb::TaskFailure::bad_replica) continue;
    has_bad_replica = true;
    context.add_event("read_failed_over", attribute_error(worker, outcome.report.failure().error().message()));
  }
  const std::string failure = describe_first_failure(outcomes);
  if (!failure.empty() && !has_bad_replica) retries.record_failure(failure);
  return !failure.empty();
}

void compare_tallies(const std::string& subject, const record::Tally& actual, const std::string& reference,
                     const record::Tally& expected, bool has_checksum) {
  if (actual.record_count != expected.record_count) {
    throw ProofError("{} has record_count={}, but {} has record_count={}", subject, actual.record_count, reference,
                     expected.record_count);
  }
  if (has_checksum && actual.checksum != expected.checksum) {
    throw ProofError("{} has checksum={}, but {} has checksum={}", subject, actual.format_checksum(), reference,
                     expected.format_checksum());
  }
}

}  // namespace pipesort::coordinator
