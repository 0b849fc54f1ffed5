#include "coordinator/jobs/conversion_layout.h"

#include <algorithm>
#include <functional>
#include <set>

#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/partial_record.h"

namespace pipesort::coordinator {
namespace {

// Far above the bytes in which a worker looks for the end of a row.
constexpr std::uint64_t kMinConversionPieceBytes = kMiB;
// A worker reads so much more than its share before a batch goes to another one.
constexpr double kMaxReaderLoadFactor = 1.02;
// It writes so much more before segments go to the disks of others.
constexpr double kMaxWriterLoadFactor = 1.25;

std::vector<ConversionPiece> cut_source(const ImportSource& source, std::size_t index, const pb::ImportRequest& request,
                                        std::uint64_t batch_record_count) {
  const pb::ImportedFile& file = source.holders.front().imported();
  const bool is_csv = source.encoding && source.encoding->format == pb::csv;
  const std::uint64_t skipped_bytes = request.header_bytes() + request.trailer_bytes();
  const std::uint64_t data_bytes = subtract_saturating(file.size(), skipped_bytes);
  const std::uint64_t step = is_csv ? 1 : request.record_size();
  const std::uint64_t count = std::min((source.record_count + batch_record_count / 2) / batch_record_count,
                                       data_bytes / std::max(kMinConversionPieceBytes, step));
  if (count < 2 || (source.encoding && source.encoding->compression != pb::uncompressed) ||
      (is_csv && skipped_bytes > 0))
    return {{index, 0, file.size()}};
  // Otherwise only a read of the whole file would report it. The last line may lack CRLF.
  if (round_up(data_bytes, step) - data_bytes > 2)
    throw InvalidInputError("input file {}: {}", file.path(),
                            record::describe_partial_record(data_bytes, step, "", ""));
  std::vector<ConversionPiece> pieces;
  for (std::uint64_t rank = 1, offset = request.header_bytes(); rank <= count; ++rank) {
    offset += get_share(data_bytes / step, count, rank - 1) * step;
    pieces.push_back({index, pieces.empty() ? 0 : pieces.back().end, rank == count ? file.size() : offset});
  }
  return pieces;
}

DiskId get_source_disk(const ImportSource& source) {
  return {source.holders.front().worker(), source.holders.front().disk_index()};
}

std::uint64_t count_unwritten_records(const ConversionBatch& batch) {
  std::uint64_t count = batch.segments.empty() ? batch.record_count : 0;
  for (const ConversionSegment& segment : batch.segments) count += segment.written ? 0 : segment.expected_record_count;
  return count;
}

// The first batch of each source disk, then the second, and so on, so that all of them are read at once.
void interleave_source_disks(std::span<ConversionBatch*> batches, const std::vector<ImportSource>& sources) {
  std::map<DiskId, std::size_t> counts;
  std::map<const ConversionBatch*, std::size_t> ranks;
  for (const ConversionBatch* batch : batches)
    ranks[batch] = counts[get_source_disk(sources[batch->pieces.front().source_index])]++;
  std::ranges::stable_sort(batches, {}, [&](const ConversionBatch* batch) { return ranks.at(batch); });
}

// Loads are records for each disk.
class BatchPlacer {
 public:
  BatchPlacer(const ReplicaPlacement& placement, double record_count)
      : placement_(placement), nodes_(placement.get_nodes()), read_loads_(nodes_.size()), write_loads_(nodes_.size()) {
    std::size_t disk_count = 0;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      indexes_by_name_[nodes_[index].name] = index;
      disk_count += nodes_[index].disk_indexes.size();
    }
    mean_load_ = record_count / static_cast<double>(disk_count);
  }

  // Returns false if no holder has room.
  bool try_assign_holder(ConversionBatch& batch, const ImportSource& source) {
    std::optional<std::uint32_t> best_index;
    for (const pb::Replica& holder : source.holders) {
      const auto entry = indexes_by_name_.find(holder.worker());
      if (entry == indexes_by_name_.end()) continue;
      if (!best_index || read_loads_[entry->second] < read_loads_[*best_index]) best_index = entry->second;
    }
    if (!best_index) return false;
    const double load = read_loads_[*best_index];
    if (load > 0 &&
        load + get_load(*best_index, count_unwritten_records(batch)) / 2 > kMaxReaderLoadFactor * mean_load_)
      return false;
    assign_reader(batch, *best_index);
    return true;
  }

  void assign_idle_reader(ConversionBatch& batch) {
    assign_reader(batch, std::ranges::min_element(read_loads_) - read_loads_.begin());
  }

  // Returns false if the segment belongs on the disks of other workers.
  bool try_place_locally(ConversionSegment& segment, const std::string& reader) {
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
  void spread_segments(const std::vector<ConversionSegment*>& segments) {
    // With the position among its node's disks, so that equally loaded disks alternate between nodes.
    std::set<std::tuple<double, std::size_t, DiskLocation>> disks;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      for (std::size_t rank = 0; rank < nodes_[index].disk_indexes.size(); ++rank)
        disks.emplace(write_loads_[index], rank, DiskLocation{index, nodes_[index].disk_indexes[rank]});
    }
    for (ConversionSegment* segment : segments) {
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

  void assign_reader(ConversionBatch& batch, std::uint32_t node_index) {
    batch.reader = nodes_[node_index].name;
    read_loads_[node_index] += get_load(node_index, count_unwritten_records(batch));
  }

  void add_file(ConversionSegment& segment, DiskLocation disk) const {
    *segment.files.emplace_back().add_replicas() = make_replica(placement_, disk);
  }

  const ReplicaPlacement& placement_;
  const std::vector<PlacementNode>& nodes_;
  std::map<std::string, std::uint32_t> indexes_by_name_;
  double mean_load_ = 0;
  // By node index.
  std::vector<double> read_loads_;
  std::vector<double> write_loads_;
  std::map<std::uint32_t, std::size_t> rotations_;
  std::map<std::string, std::size_t> segment_counts_by_reader_;
};

}  // namespace

std::uint64_t ConversionSegment::get_max_stripe_record_count() const {
  constexpr std::uint64_t kMinStripesPerFile = 4;
  const std::uint64_t record_count = expected_record_count > 0 ? expected_record_count : max_record_count;
  return divide_rounding_up(record_count, kMinStripesPerFile * std::max<std::size_t>(files.size(), 1));
}

bool ConversionBatch::is_complete() const {
  std::uint64_t written_count = 0;
  for (const ConversionSegment& segment : segments)
    written_count += segment.written ? segment.written->tally().record_count() : 0;
  return is_counted && written_count == record_count;
}

std::vector<ConversionBatch> cut_conversion_batches(const std::vector<ImportSource>& sources,
                                                    const pb::ImportRequest& request,
                                                    std::uint64_t batch_record_count) {
  // Bounds the time for a batch of empty files, and the readers that it holds.
  constexpr std::size_t kMaxPieceCount = 1000;
  std::vector<ConversionBatch> batches;
  bool is_open = false;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const ImportSource& source = sources[index];
    const std::vector<ConversionPiece> pieces = cut_source(source, index, request, batch_record_count);
    if (is_open) {
      const ConversionBatch& batch = batches.back();
      const bool changes_disk = get_source_disk(source) != get_source_disk(sources[index - 1]);
      is_open = pieces.size() == 1 && batch.pieces.size() < kMaxPieceCount &&
                batch.record_count + source.record_count / 2 < batch_record_count &&
                !(changes_disk && batch.record_count > batch_record_count / 4);
    }
    for (const ConversionPiece& piece : pieces) {
      if (!is_open) batches.emplace_back();
      batches.back().pieces.push_back(piece);
      batches.back().record_count += divide_rounding_up(source.record_count, pieces.size());
    }
    is_open = pieces.size() == 1;
  }
  return batches;
}

void cut_conversion_segments(ConversionBatch& batch, std::uint64_t segment_record_count, double margin) {
  std::vector<ConversionSegment>& segments = batch.segments;
  while (!segments.empty() && !segments.back().written) segments.pop_back();
  std::uint64_t remaining_count = batch.record_count;
  for (ConversionSegment& segment : segments) {
    segment.expected_record_count = std::min(remaining_count, segment.max_record_count);
    remaining_count -= segment.expected_record_count;
  }
  if (batch.is_counted ? remaining_count == 0 : margin == 0) return;
  const std::uint64_t count =
      std::max<std::uint64_t>(1, (remaining_count + segment_record_count / 2) / segment_record_count);
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t share = get_share(remaining_count, count, index);
    segments.push_back({share, share});
  }
  if (batch.is_counted) return;
  // The last segment takes a small excess, which would otherwise get small files.
  const auto spare_count = static_cast<std::uint64_t>((margin - 1) * static_cast<double>(remaining_count)) + 1;
  const std::uint64_t extension = std::min(spare_count, 2 * segment_record_count);
  segments.back().max_record_count += extension;
  for (std::uint64_t added_count = extension; added_count < spare_count; added_count += segment_record_count)
    segments.push_back({segment_record_count});
}

double place_conversion_batches(std::span<ConversionBatch*> batches, const std::vector<ImportSource>& sources,
                                const ReplicaPlacement& placement) {
  interleave_source_disks(batches, sources);
  double record_count = 0;
  for (const ConversionBatch* batch : batches) record_count += static_cast<double>(count_unwritten_records(*batch));
  BatchPlacer placer(placement, record_count);
  // A batch of several segments starts early, and gets a reader before the small ones fill up all.
  std::ranges::stable_sort(batches, std::greater(), [](const ConversionBatch* batch) {
    return std::ranges::count_if(batch->segments, &ConversionSegment::expected_record_count);
  });
  std::vector<ConversionBatch*> moving_batches;
  for (ConversionBatch* batch : batches) {
    if (!placer.try_assign_holder(*batch, sources[batch->pieces.front().source_index])) moving_batches.push_back(batch);
  }
  for (ConversionBatch* batch : moving_batches) placer.assign_idle_reader(*batch);
  for (const ConversionBatch* batch : batches) {
    for (const ConversionSegment& segment : batch->segments) {
      if (!segment.written) placer.count_segment(batch->reader);
    }
  }
  std::vector<ConversionSegment*> spread_segments;
  double spread_count = 0;
  for (ConversionBatch* batch : batches) {
    for (ConversionSegment& segment : batch->segments) {
      segment.files.clear();
      if (segment.written || placer.try_place_locally(segment, batch->reader)) continue;
      spread_segments.push_back(&segment);
      spread_count += static_cast<double>(segment.expected_record_count);
    }
  }
  // Spare segments come last, and count with their whole size, so that they are spread too.
  std::stable_partition(spread_segments.begin(), spread_segments.end(),
                        std::mem_fn(&ConversionSegment::expected_record_count));
  placer.spread_segments(spread_segments);
  return spread_count / std::max(record_count, 1.0);
}

}  // namespace pipesort::coordinator
