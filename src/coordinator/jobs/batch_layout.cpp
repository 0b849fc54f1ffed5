#include "coordinator/jobs/batch_layout.h"

#include <algorithm>
#include <functional>
#include <set>

#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// A worker reads so much more than its share before a batch goes to another one.
constexpr double kMaxReaderLoadFactor = 1.02;
// It writes so much more before segments go to the disks of others.
constexpr double kMaxWriterLoadFactor = 1.25;

std::uint64_t get_batch_load(const OutputBatch& batch) {
  std::uint64_t count = batch.segments.empty() ? batch.record_count : 0;
  for (const OutputSegment& segment : batch.segments) count += segment.written ? 0 : segment.expected_record_count;
  return std::max(count, batch.min_load);
}

// The first batch of each source disk, then the second, and so on, so that all of them are read at once.
void interleave_source_disks(std::span<OutputBatch*> batches) {
  std::map<DiskId, std::size_t> counts;
  std::map<const OutputBatch*, std::size_t> ranks;
  for (const OutputBatch* batch : batches)
    ranks[batch] = counts[batch->holders.empty() ? DiskId() : batch->holders.front()]++;
  std::ranges::stable_sort(batches, {}, [&](const OutputBatch* batch) { return ranks.at(batch); });
}

// Loads are records for each disk.
class BatchPlacer {
 public:
  BatchPlacer(const ReplicaPlacement& placement, double record_count, std::uint32_t replica_count)
      : placement_(placement),
        nodes_(placement.get_nodes()),
        replica_count_(replica_count),
        read_loads_(nodes_.size()),
        write_loads_(nodes_.size()) {
    std::size_t disk_count = 0;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      indexes_by_name_[nodes_[index].name] = index;
      disk_count += nodes_[index].disk_indexes.size();
    }
    mean_load_ = record_count / static_cast<double>(disk_count);
  }

  // Returns false if no holder has space.
  bool try_assign_holder(OutputBatch& batch) {
    std::optional<std::uint32_t> best_index;
    for (const DiskId& holder : batch.holders) {
      const auto entry = indexes_by_name_.find(holder.first);
      if (entry == indexes_by_name_.end()) continue;
      if (!best_index || read_loads_[entry->second] < read_loads_[*best_index]) best_index = entry->second;
    }
    if (!best_index) return false;
    const double load = read_loads_[*best_index];
    if (load > 0 && load + get_load(*best_index, get_batch_load(batch)) / 2 > kMaxReaderLoadFactor * mean_load_)
      return false;
    assign_reader(batch, *best_index);
    return true;
  }

  void assign_idle_reader(OutputBatch& batch) {
    assign_reader(batch, std::ranges::min_element(read_loads_) - read_loads_.begin());
  }

  // Returns false if the segment belongs on the disks of other workers.
  bool try_place_locally(OutputSegment& segment, const std::string& reader) {
    const std::uint32_t index = indexes_by_name_.at(reader);
    const double load = get_load(index, segment.expected_record_count);
    // A stream that is the bottleneck needs more disks at once than its worker has.
    if (read_loads_[index] > 2 * mean_load_ && segment_counts_by_reader_[reader] > 1) return false;
    if (read_loads_[index] > kMaxWriterLoadFactor * mean_load_ && write_loads_[index] > 0 &&
        write_loads_[index] + load / 2 > mean_load_) {
      return false;
    }
    write_loads_[index] += load;
    // Few stripes reach only the first files.
    std::vector<std::uint32_t> disk_indexes = nodes_[index].disk_indexes;
    std::rotate(disk_indexes.begin(),
                disk_indexes.begin() + static_cast<std::ptrdiff_t>(rotations_[index]++ % disk_indexes.size()),
                disk_indexes.end());
    for (const std::uint32_t disk_index : disk_indexes) add_file(segment, {index, disk_index});
    return true;
  }

  void count_segment(const std::string& reader) { ++segment_counts_by_reader_[reader]; }

  // Gives each segment the least loaded disks.
  void spread_segments(const std::vector<OutputSegment*>& segments) {
    // With the position among its node's disks, so that equally loaded disks alternate between nodes.
    std::set<std::tuple<double, std::size_t, DiskLocation>> disks;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      for (std::size_t rank = 0; rank < nodes_[index].disk_indexes.size(); ++rank)
        disks.emplace(write_loads_[index], rank, DiskLocation{index, nodes_[index].disk_indexes[rank]});
    }
    for (OutputSegment* segment : segments) {
      // Disks that have their share take part only in spare segments.
      const bool is_spare = segment->expected_record_count == 0;
      std::size_t count = 1;
      for (auto disk = std::next(disks.begin()); disk != disks.end() && count < kSpreadFileCount; ++disk, ++count) {
        if (!is_spare && std::get<0>(*disk) > mean_load_) break;
      }
      const std::uint64_t record_count = is_spare ? segment->max_record_count : segment->expected_record_count;
      std::vector<std::tuple<double, std::size_t, DiskLocation>> chosen_disks;
      while (chosen_disks.size() < count) chosen_disks.push_back(disks.extract(disks.begin()).value());
      for (auto [load, rank, disk] : chosen_disks) {
        add_file(*segment, disk);
        disks.emplace(load + static_cast<double>(record_count) / static_cast<double>(count), rank, disk);
      }
    }
  }

 private:
  double get_load(std::uint32_t node_index, std::uint64_t record_count) const {
    return static_cast<double>(record_count) / static_cast<double>(nodes_[node_index].disk_indexes.size());
  }

  void assign_reader(OutputBatch& batch, std::uint32_t node_index) {
    batch.reader = nodes_[node_index].name;
    read_loads_[node_index] += get_load(node_index, get_batch_load(batch));
  }

  void add_file(OutputSegment& segment, DiskLocation disk) {
    std::vector<DiskLocation> disks =
        placement_.place_file(disk.node_index, file_counts_[disk.node_index]++, replica_count_);
    disks.front() = disk;
    const std::vector<pb::Replica> replicas = make_replicas(placement_, disks);
    segment.files.emplace_back().mutable_replicas()->Assign(replicas.begin(), replicas.end());
  }

  const ReplicaPlacement& placement_;
  const std::vector<PlacementNode>& nodes_;
  const std::uint32_t replica_count_;
  std::map<std::string, std::uint32_t> indexes_by_name_;
  double mean_load_ = 0;
  // By node index.
  std::vector<double> read_loads_;
  std::vector<double> write_loads_;
  std::map<std::uint32_t, std::size_t> rotations_;
  std::map<std::uint32_t, std::size_t> file_counts_;
  std::map<std::string, std::size_t> segment_counts_by_reader_;
};

}  // namespace

std::uint64_t OutputSegment::get_max_stripe_record_count() const {
  constexpr std::uint64_t kMinStripesPerFile = 4;
  const std::uint64_t record_count = expected_record_count > 0 ? expected_record_count : max_record_count;
  return divide_rounding_up(record_count, kMinStripesPerFile * std::max<std::size_t>(files.size(), 1));
}

std::uint64_t OutputSegment::get_max_file_record_count() const {
  if (files.size() < 2) return max_record_count;
  return divide_rounding_up(max_record_count + slack_record_count, files.size());
}

bool OutputBatch::is_complete() const {
  std::uint64_t written_count = 0;
  for (const OutputSegment& segment : segments)
    written_count += segment.written ? segment.written->tally().record_count() : 0;
  return is_counted && written_count == record_count;
}

void cut_output_segments(OutputBatch& batch, std::uint64_t segment_record_count, double margin) {
  std::vector<OutputSegment>& segments = batch.segments;
  while (!segments.empty() && !segments.back().written) segments.pop_back();
  std::uint64_t remaining_count = batch.record_count;
  for (OutputSegment& segment : segments) {
    segment.expected_record_count = std::min(remaining_count, segment.max_record_count);
    remaining_count -= segment.expected_record_count;
  }
  if (batch.is_counted ? remaining_count == 0 : margin == 0) return;
  if (!batch.is_counted && margin < 1) {
    remaining_count = static_cast<std::uint64_t>(margin * static_cast<double>(remaining_count));
    margin = 1;
  }
  const std::uint64_t count =
      std::max<std::uint64_t>(1, (remaining_count + segment_record_count / 2) / segment_record_count);
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t share = get_share(remaining_count, count, index);
    segments.push_back({share, share});
    // The last segment of an estimate gets its extension instead.
    if (margin > 1 && (batch.is_counted || index + 1 < count))
      segments.back().slack_record_count = static_cast<std::uint64_t>((margin - 1) * static_cast<double>(share));
  }
  if (batch.is_counted) return;
  // The last segment takes a small excess, which would otherwise get small files.
  const auto spare_count = static_cast<std::uint64_t>((margin - 1) * static_cast<double>(remaining_count)) + 1;
  const std::uint64_t extension = std::min(spare_count, 2 * segment_record_count);
  segments.back().max_record_count += extension;
  for (std::uint64_t added_count = extension; added_count < spare_count; added_count += segment_record_count)
    segments.push_back({segment_record_count});
}

double place_output_batches(std::span<OutputBatch*> batches, const ReplicaPlacement& placement,
                            std::uint32_t replica_count) {
  interleave_source_disks(batches);
  double record_count = 0;
  for (const OutputBatch* batch : batches) record_count += static_cast<double>(get_batch_load(*batch));
  BatchPlacer placer(placement, record_count, replica_count);
  // A batch of several segments starts early, and gets a reader before the small ones fill up all.
  std::ranges::stable_sort(batches, std::greater(), [](const OutputBatch* batch) {
    return std::ranges::count_if(batch->segments, &OutputSegment::expected_record_count);
  });
  std::vector<OutputBatch*> moving_batches;
  for (OutputBatch* batch : batches) {
    if (!placer.try_assign_holder(*batch)) moving_batches.push_back(batch);
  }
  for (OutputBatch* batch : moving_batches) placer.assign_idle_reader(*batch);
  for (const OutputBatch* batch : batches) {
    for (const OutputSegment& segment : batch->segments) {
      if (!segment.written) placer.count_segment(batch->reader);
    }
  }
  std::vector<OutputSegment*> spread_segments;
  double spread_count = 0;
  for (OutputBatch* batch : batches) {
    for (OutputSegment& segment : batch->segments) {
      segment.files.clear();
      if (segment.written || placer.try_place_locally(segment, batch->reader)) continue;
      spread_segments.push_back(&segment);
      spread_count += static_cast<double>(segment.expected_record_count);
    }
  }
  // Spare segments come last, and count with their whole size, so that they are spread too.
  std::stable_partition(spread_segments.begin(), spread_segments.end(),
                        std::mem_fn(&OutputSegment::expected_record_count));
  placer.spread_segments(spread_segments);
  return spread_count / std::max(record_count, 1.0);
}

}  // namespace pipesort::coordinator
