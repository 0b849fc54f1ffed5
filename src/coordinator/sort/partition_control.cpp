#include "coordinator/sort/partition_control.h"

#include <algorithm>
#include <map>

#include "coordinator/sort/finished_output.h"
#include "record/order_checker.h"
#include "sort/partition/key_range.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

// Returns the group fields of the concatenated key fields `key`.
std::string get_group_key(const PartitionControl& control, const std::string& key) {
  std::size_t size = 0;
  for (const record::KeyField& field : control.group_fields) size += field.length;
  return key.substr(0, size);
}

bool is_group_below(const PartitionControl& control, const std::string& left_key, const std::string& right_key) {
  return record::compare_concatenated_keys(control.group_fields, get_group_key(control, left_key),
                                           get_group_key(control, right_key)) < 0;
}

std::vector<std::string> rank_holders(const pb::Partition& partition) {
  if (!partition.assigned_worker().empty()) return {partition.assigned_worker()};
  std::vector<std::string> workers;
  std::map<std::string, std::uint64_t> record_counts;
  for (const pb::DataFile& file : partition.files()) {
    for (const pb::Replica& replica : file.replicas()) {
      if (!record_counts.contains(replica.worker())) workers.push_back(replica.worker());
      record_counts[replica.worker()] += file.record_count();
    }
  }
  std::ranges::stable_sort(workers, std::greater(), [&](const std::string& name) { return record_counts.at(name); });
  const std::string home_worker = storage::find_home_worker(partition);
  std::stable_partition(workers.begin(), workers.end(), [&](const std::string& name) { return name == home_worker; });
  return workers;
}

void validate_reference(const PartitionControl& control, const pb::DatasetHeader& header) {
  for (std::size_t index = 0; index < control.group_fields.size(); ++index) {
    const record::KeyField& field = control.group_fields[index];
    const record::KeyField other = record::convert_key_field(header.key(static_cast<int>(index)));
    if (field.length == other.length && field.type == other.type && field.descending == other.descending &&
        field.blanks_first == other.blanks_first)
      continue;
    throw InvalidInputError("partition_like={} has key field {}, but this sort has {}; only their offsets may differ",
                            header.name(), record::format_key_field(other), record::format_key_field(field));
  }
}

std::vector<PrescribedPartition> list_prescribed_partitions(const PartitionControl& control,
                                                            const record::SortKeyFormat& group_format,
                                                            const pb::Manifest& reference) {
  std::vector<PrescribedPartition> partitions;
  const std::string* previous_key = nullptr;
  for (const pb::Partition& partition : reference.partitions()) {
    PrescribedPartition prescribed{.workers = rank_holders(partition)};
    if (!partitions.empty()) {
      prescribed.lower_key =
          get_group_key(control, partition.lower_key().empty() ? partition.first_key() : partition.lower_key());
      if (previous_key != nullptr && !is_group_below(control, *previous_key, prescribed.lower_key)) {
        throw InvalidInputError(
            "partition_like={0} has records with the same first {1} key fields on both sides of the start of "
            "partition_index={2}; sort it with --group-prefix {1}",
            reference.header().name(), control.group_fields.size(), partitions.size());
      }
      prescribed.range.set_lower(
          group_format.encode_concatenated(prescribed.lower_key, /*ordinal=*/0).substr(0, control.group_key_size));
      partitions.back().range.set_upper(prescribed.range.lower());
    }
    partitions.push_back(std::move(prescribed));
    if (partition.tally().record_count() > 0) previous_key = &partition.last_key();
  }
  return partitions;
}

void align_with_prescribed_partitions(const PartitionControl& control, pb::Manifest& manifest) {
  google::protobuf::RepeatedPtrField<pb::Partition> partitions;
  partitions.Swap(manifest.mutable_partitions());
  auto next = partitions.begin();
  for (std::size_t index = 0; index < control.partitions.size(); ++index) {
    const auto is_below_upper_bound = [&](const std::string& key) {
      return index + 1 == control.partitions.size() ||
             is_group_below(control, key, control.partitions[index + 1].lower_key);
    };
    pb::Partition& partition = *manifest.add_partitions();
    partition.mutable_tally();
    if (next != partitions.end() && is_below_upper_bound(next->first_key())) {
      partition = std::move(*next++);
      if (!is_below_upper_bound(partition.last_key()) ||
          (next != partitions.end() && is_below_upper_bound(next->first_key()))) {
        throw ProofError("proof failed: partition_index={} does not have its prescribed bounds", index);
      }
    }
    const std::vector<std::string>& workers = control.partitions[index].workers;
    if (partition.files().empty() && !workers.empty()) partition.set_assigned_worker(workers.front());
    partition.set_lower_key(control.partitions[index].lower_key);
  }
}

}  // namespace

PartitionControl resolve_partition_control(const pb::SortRequest& request, const record::SortKeyFormat& format,
                                           const ManifestLookup& get_manifest) {
  const std::vector<record::KeyField>& fields = format.get_fields();
  if (request.group_prefix() > fields.size()) {
    throw InvalidInputError("group_prefix={} exceeds key_field_count={}", request.group_prefix(), fields.size());
  }
  const ManifestPointer reference = request.partition_like().empty() ? nullptr : get_manifest(request.partition_like());
  if (!reference && request.group_prefix() == 0) return {};
  std::size_t field_count = request.group_prefix() > 0 ? request.group_prefix() : fields.size();
  if (reference) {
    const pb::DatasetHeader& header = reference->header();
    if (header.key().empty() || reference->partitions().empty()) {
      throw InvalidInputError("partition_like={} is unsorted or empty, so it has no key bounds", header.name());
    }
    field_count =
        std::min<std::size_t>(field_count, header.group_prefix() > 0 ? header.group_prefix() : header.key().size());
  }
  PartitionControl control{.group_fields = {fields.begin(), fields.begin() + static_cast<std::ptrdiff_t>(field_count)}};
  const record::SortKeyFormat group_format(format.get_record_size(), control.group_fields);
  control.group_key_size = group_format.get_key_size();
  if (reference) {
    validate_reference(control, reference->header());
    control.partitions = list_prescribed_partitions(control, group_format, *reference);
  }
  return control;
}

PartitionAssignment assign_partitions(const PartitionControl& control, const pb::SortProgress& progress,
                                      const std::vector<const WorkerInfo*>& receivers) {
  std::map<std::string_view, std::uint32_t> receiver_indexes;
  for (const WorkerInfo* worker : receivers) receiver_indexes.emplace(worker->name, receiver_indexes.size());
  const UnfinishedRanges unfinished = find_unfinished_ranges(progress);

  PartitionAssignment assignment;
  std::vector<std::size_t> partition_counts(receivers.size());
  std::vector<std::size_t> indexes_without_holder;
  std::size_t index = 0;
  for (const PrescribedPartition& partition : control.partitions) {
    while (index < unfinished.ranges.size() &&
           !sort::is_below_upper_bound(partition.range.lower(), unfinished.ranges[index]))
      ++index;
    if (index == unfinished.ranges.size()) break;
    const std::string& lower = std::max(partition.range.lower(), unfinished.ranges[index].lower());
    if (!sort::is_below_upper_bound(lower, partition.range)) continue;
    const std::vector<std::string> workers =
        lower == partition.range.lower() ? partition.workers : std::vector{unfinished.continuing_workers.at(index)};
    const auto holder =
        std::ranges::find_if(workers, [&](const std::string& name) { return receiver_indexes.contains(name); });
    if (holder != workers.begin()) ++assignment.moved_count;
    pb::KeyRange& range = assignment.ranges.emplace_back(sort::make_key_range(lower, partition.range.upper()));
    if (holder == workers.end()) {
      indexes_without_holder.push_back(assignment.ranges.size() - 1);
    } else {
      range.set_member_index(receiver_indexes.at(*holder));
      ++partition_counts[range.member_index()];
    }
  }
  for (const std::size_t range_index : indexes_without_holder) {
    const auto count = std::ranges::min_element(partition_counts);
    assignment.ranges[range_index].set_member_index(count - partition_counts.begin());
    ++*count;
  }
  return assignment;
}

std::size_t count_displaced_partitions(const pb::SortProgress& progress, const pb::Manifest& manifest) {
  std::map<std::string_view, std::string_view> workers_by_first_key;
  for (const pb::FinishedRange& finished : progress.finished_ranges())
    workers_by_first_key[finished.partition().first_key()] = finished.worker();
  return std::ranges::count_if(manifest.partitions(), [&](const pb::Partition& partition) {
    return std::ranges::any_of(partition.files(), [&](const pb::DataFile& file) {
      return file.replicas(0).worker() != workers_by_first_key.at(partition.first_key());
    });
  });
}

std::vector<std::uint64_t> list_scattered_files(const pb::Manifest& manifest) {
  std::vector<std::uint64_t> file_ids;
  for (const pb::Partition& partition : manifest.partitions()) {
    const std::string home_worker = storage::find_home_worker(partition);
    for (const pb::DataFile& file : partition.files()) {
      if (std::ranges::count(file.replicas(), home_worker, &pb::Replica::worker) == 0) file_ids.push_back(file.id());
    }
  }
  return file_ids;
}

void prove_partitions(const PartitionControl& control, pb::Manifest& manifest) {
  if (!control.is_active()) return;
  for (int index = 1; index < manifest.partitions_size(); ++index) {
    if (is_group_below(control, manifest.partitions(index - 1).last_key(), manifest.partitions(index).first_key()))
      continue;
    throw ProofError("proof failed: a group of group_prefix={} spans partition_index={} and its predecessor",
                     control.group_fields.size(), index);
  }
  if (!control.partitions.empty()) align_with_prescribed_partitions(control, manifest);
  manifest.mutable_header()->set_group_prefix(control.group_fields.size());
}

}  // namespace pipesort::coordinator
