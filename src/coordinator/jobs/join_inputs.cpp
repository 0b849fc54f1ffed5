#include "coordinator/jobs/join_inputs.h"

#include <algorithm>

#include "coordinator/jobs/batch_output.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/order_checker.h"

namespace pipesort::coordinator {
namespace {

using record::kJoinSides;

// While one stream starts a batch, the other keeps the disks busy.
constexpr std::uint32_t kMinJoinStreamCount = 2;

// Returns the lowest and the highest key that a batch has read.
std::pair<std::string_view, std::string_view> find_key_bounds(std::span<const record::KeyField> fields,
                                                              const pb::JoinSummary& summary) {
  std::vector<std::string_view> keys;
  for (const pb::JoinSummary::Side& side : summary.sides()) {
    if (side.tally().record_count() > 0) keys.insert(keys.end(), {side.first_key(), side.last_key()});
  }
  if (keys.empty()) throw ProofError("batch_index={} of the join has read no record", summary.index());
  const auto [min_key, max_key] = std::ranges::minmax(keys, [&](std::string_view left, std::string_view right) {
    return record::compare_concatenated_keys(fields, left, right) < 0;
  });
  return {min_key, max_key};
}

}  // namespace

JoinInputs::JoinInputs(std::array<ManifestPointer, 2> manifests, pb::JoinOptions options, pb::RecordFilter filter)
    : manifests_(std::move(manifests)),
      options_(std::move(options)),
      filter_(std::move(filter)),
      definition_(get_header(record::kLeft), get_header(record::kRight), options_, filter_) {
  for (const int side : kJoinSides) {
    std::uint64_t ordinal = 0;
    for (const pb::Partition& partition : manifests_[side]->partitions()) {
      const std::uint64_t begin = std::exchange(ordinal, ordinal + storage::count_records(partition));
      if (ordinal > begin) partitions_[side].push_back({&partition, {begin, ordinal}});
    }
  }
}

OrdinalRange JoinInputs::find_partitions(int side, OrdinalRange ordinals) const {
  if (ordinals.get_count() == 0) return {};
  const std::vector<Partition>& partitions = partitions_[side];
  const auto find_index = [&](std::uint64_t ordinal) -> std::uint64_t {
    return std::ranges::partition_point(partitions,
                                        [&](const Partition& entry) { return entry.ordinals.end <= ordinal; }) -
           partitions.begin();
  };
  return {find_index(ordinals.begin), find_index(ordinals.end - 1) + 1};
}

JoinShape JoinInputs::describe_shape(const WorkerMap& workers) const {
  const ReplicaPlacement placement = make_nonempty_placement(workers);
  std::size_t disk_count = 0;
  for (const PlacementNode& node : placement.get_nodes()) {
    disk_count +=
        std::max<std::size_t>(node.disk_indexes.size(), count_saturating_streams(workers.at(node.name).hardware));
  }
  return {.layout = get_layout(),
          .record_counts = {get_header(record::kLeft).tally().record_count(),
                            get_header(record::kRight).tally().record_count()},
          .output_record_size = definition_.get_schema().record_size(),
          .has_condition = filter_.has_condition(),
          .worker_count = placement.get_nodes().size(),
          .disk_count = disk_count};
}

std::vector<DiskId> JoinInputs::find_holders(const OrdinalRanges& ranges, const WorkerMap& workers) const {
  std::map<std::string, double> bytes_by_worker;
  for (const int side : kJoinSides) {
    const auto [begin, end] = find_partitions(side, ranges[side]);
    for (const auto& [content, ordinals] : std::span(partitions_[side]).subspan(begin, end - begin)) {
      const std::uint64_t count =
          std::min(ordinals.end, ranges[side].end) - std::max(ordinals.begin, ranges[side].begin);
      const double fraction = static_cast<double>(count) / static_cast<double>(ordinals.get_count());
      for (const pb::DataFile& file : content->files()) {
        for (const pb::Replica& replica : list_usable_replicas(workers, file))
          bytes_by_worker[replica.worker()] +=
              fraction * static_cast<double>(storage::get_stored_size(file, get_header(side).record_size()));
      }
    }
  }
  double max_bytes = 0;
  for (const auto& [worker, bytes] : bytes_by_worker) max_bytes = std::max(max_bytes, bytes);
  // Those with a full replica are equally good.
  constexpr double kMinHeldFraction = 0.9;
  std::vector<DiskId> holders;
  for (const auto& [worker, bytes] : bytes_by_worker) {
    if (bytes >= kMinHeldFraction * max_bytes) holders.emplace_back(worker, 0);
  }
  return holders;
}

void JoinInputs::add_partitions(const PartitionsByReader& partitions, const WorkerMap& workers, TaskSpecs& specs,
                                const std::function<InputList&(pb::DatasetTaskSpec&)>& get_inputs) const {
  for (const int side : kJoinSides) {
    std::vector<pb::Section> sections;
    std::vector<const std::string*> readers;
    for (const auto& [reader, indexes] : partitions) {
      *get_inputs(specs[reader]).Add()->mutable_header() = get_header(side);
      for (const std::size_t index : indexes[side]) {
        pb::Section& section = sections.emplace_back();
        section.set_index(readers.size());
        *section.mutable_content() = *partitions_[side][index].content;
        section.set_first_ordinal(partitions_[side][index].ordinals.begin);
        section.set_record_count(partitions_[side][index].ordinals.get_count());
        readers.push_back(&reader);
      }
    }
    const auto get_reader = [&](const pb::Section& section) { return *readers[section.index()]; };
    for (const auto& [reader, assigned] :
         prepare_sections(manifests_[side], std::move(sections), workers, get_reader)) {
      pb::DatasetTaskSpec& spec = specs[reader];
      add_sections(spec, *get_inputs(spec).Mutable(side)->mutable_sections(), assigned, workers);
    }
  }
}

TaskSpecs JoinInputs::plan_join_tasks(std::span<const JoinBatch> batches, std::span<OutputBatch* const> pending,
                                      const pb::JoinTask& options, std::uint64_t output_dataset_id,
                                      const WorkerMap& workers) const {
  TaskSpecs specs;
  PartitionsByReader partitions;
  for (const OutputBatch* entry : pending) {
    const auto& batch = static_cast<const JoinBatch&>(*entry);
    pb::DatasetTaskSpec& spec = specs[batch.reader];
    pb::JoinTask::Batch& message = *spec.mutable_join()->add_batches();
    message.set_index(&batch - batches.data());
    *message.mutable_segments() = describe_segments(batch, workers, spec);
    for (const int side : kJoinSides) {
      pb::JoinTask::Range& range = *message.add_ranges();
      range.set_first_ordinal(batch.ranges[side].begin);
      range.set_record_count(batch.ranges[side].get_count());
      for (auto [index, end] = find_partitions(side, batch.ranges[side]); index < end; ++index)
        partitions[batch.reader][side].insert(index);
    }
  }
  add_partitions(partitions, workers, specs,
                 [](pb::DatasetTaskSpec& spec) -> InputList& { return *spec.mutable_join()->mutable_inputs(); });
  for (auto& [worker, spec] : specs) {
    spec.set_dataset_id(output_dataset_id);
    spec.set_record_size(definition_.get_schema().record_size());
    pb::JoinTask& task = *spec.mutable_join();
    task.MergeFrom(options);
    *task.mutable_options() = options_;
    *task.mutable_filter() = filter_;
    task.set_stream_count(std::max(kMinJoinStreamCount, count_saturating_streams(workers.at(worker).hardware)));
    if (task.has_parity()) assign_parity_layouts(task);
  }
  return specs;
}

std::uint64_t JoinInputs::estimate_processed_bytes(std::span<OutputBatch* const> batches) const {
  std::uint64_t bytes = 0;
  for (const OutputBatch* batch : batches) {
    bytes += batch->record_count;
    for (const int side : kJoinSides)
      bytes += static_cast<const JoinBatch*>(batch)->ranges[side].get_count() * get_header(side).record_size();
  }
  return bytes;
}

void JoinInputs::prove_coverage(std::span<const JoinBatch> batches,
                                const std::map<std::uint32_t, pb::JoinSummary>& summaries) const {
  const std::vector<record::KeyField>& fields = get_layout().get_concatenated_fields();
  std::array<record::Tally, 2> tallies;
  std::string_view previous_key;
  for (std::uint32_t index = 0; index < batches.size(); ++index) {
    const JoinBatch& batch = batches[index];
    const pb::JoinSummary& summary = summaries.at(index);
    for (const int side : kJoinSides) {
      if (!batch.is_repeated[side]) tallies[side] += record::Tally::from_message(summary.sides(side).tally());
    }
    const auto [min_key, max_key] = find_key_bounds(fields, summary);
    const bool continues_key =
        index > 0 && batch.divided_key_index && batch.divided_key_index == batches[index - 1].divided_key_index;
    const int order = index > 0 ? record::compare_concatenated_keys(fields, previous_key, min_key) : -1;
    if ((continues_key ? order != 0 : order >= 0) ||
        (batch.divided_key_index && record::compare_concatenated_keys(fields, min_key, max_key) != 0)) {
      throw ProofError("the keys of batch_index={} of the join do not follow those of the previous batch", index);
    }
    previous_key = max_key;
  }
  for (const int side : kJoinSides) {
    const pb::DatasetHeader& header = get_header(side);
    compare_tallies(fmt::format("what the join has read of dataset {}", header.name()), tallies[side], "its manifest",
                    record::Tally::from_message(header.tally()), header.has_checksum());
  }
}

}  // namespace pipesort::coordinator
