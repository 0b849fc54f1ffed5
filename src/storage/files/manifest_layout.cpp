#include "storage/files/manifest_layout.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

std::vector<Extent> list_whole_files(const pb::Partition& partition) {
  std::vector<Extent> extents;
  for (int index = 0; index < partition.files_size(); ++index) {
    const std::uint64_t record_count = partition.files(index).record_count();
    if (record_count > 0) extents.push_back({static_cast<std::uint32_t>(index), 0, record_count});
  }
  return extents;
}

std::vector<Extent> list_stripes(const pb::Partition& partition) {
  const std::uint64_t stripe_record_count = partition.stripe_record_count();
  std::vector<std::uint64_t> next_records(partition.files_size());
  std::vector<Extent> extents;
  std::uint64_t remaining_count = count_records(partition);
  for (const std::uint32_t file_index : partition.stripe_file_indexes()) {
    const std::uint64_t file_record_count =
        file_index < next_records.size()
            ? partition.files(static_cast<int>(file_index)).record_count() - next_records[file_index]
            : 0;
    const std::uint64_t record_count = std::min(stripe_record_count, file_record_count);
    if (record_count == 0) {
      throw CorruptionError("stripe index={} with stripe_record_count={} does not lie in file_index={}", extents.size(),
                            stripe_record_count, file_index);
    }
    extents.push_back({file_index, next_records[file_index], record_count});
    next_records[file_index] += record_count;
    remaining_count -= record_count;
  }
  if (remaining_count != 0) {
    throw CorruptionError("stripe_count={} leaves record_count={} of the partition uncovered", extents.size(),
                          remaining_count);
  }
  return extents;
}

// Returns the stripe_file_indexes that describe `partition` with a divisor of its stripe size.
std::vector<std::uint32_t> split_stripes(const pb::Partition& partition, std::uint64_t stripe_record_count) {
  if (stripe_record_count == partition.stripe_record_count())
    return {partition.stripe_file_indexes().begin(), partition.stripe_file_indexes().end()};
  std::vector<std::uint32_t> file_indexes;
  for (const Extent& extent : list_stripes(partition))
    file_indexes.insert(file_indexes.end(), divide_rounding_up(extent.record_count, stripe_record_count),
                        extent.file_index);
  return file_indexes;
}

}  // namespace

std::vector<pb::DataFile*> list_files(pb::Manifest& manifest) {
  std::vector<pb::DataFile*> files;
  for (const pb::DataFile* file : list_files(std::as_const(manifest))) files.push_back(const_cast<pb::DataFile*>(file));
  return files;
}

std::vector<const pb::DataFile*> list_files(const pb::Manifest& manifest) {
  std::vector<const pb::DataFile*> files;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) files.push_back(&file);
  }
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::DataFile& file : group.files()) files.push_back(&file);
  }
  return files;
}

bool is_compressed(const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.partitions(), [](const pb::Partition& partition) {
    return std::ranges::any_of(partition.files(), &pb::DataFile::has_frames);
  });
}

std::uint32_t choose_format_version(const pb::Manifest& manifest) {
  return is_compressed(manifest) ? kCompressedFormatVersion : kCompressedFormatVersion - 1;
}

std::uint64_t sum_stored_sizes(const pb::Manifest& manifest) {
  std::uint64_t size = 0;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) size += get_stored_size(file, manifest.header().record_size());
  }
  return size;
}

std::uint64_t count_records(const pb::Partition& partition) {
  std::uint64_t record_count = 0;
  for (const pb::DataFile& file : partition.files()) record_count += file.record_count();
  return record_count;
}

std::string find_home_worker(const pb::Partition& partition) {
  std::map<std::string, std::uint64_t> record_counts;
  for (const pb::DataFile& file : partition.files()) {
    if (!file.replicas().empty()) record_counts[file.replicas(0).worker()] += file.record_count();
  }
  const auto home = std::ranges::max_element(record_counts, {}, [](const auto& entry) { return entry.second; });
  return home == record_counts.end() ? partition.assigned_worker() : home->first;
}

std::vector<Extent> list_extents(const pb::Partition& partition) {
  return partition.stripe_file_indexes().empty() ? list_whole_files(partition) : list_stripes(partition);
}

void append_partition(const pb::Partition& continuation, pb::Partition& partition) {
  if (continuation.files().empty()) return;
  if (partition.files().empty()) {
    partition.set_stripe_record_count(continuation.stripe_record_count());
    partition.set_first_key(continuation.first_key());
  }
  const std::uint64_t stripe_record_count =
      std::gcd(partition.stripe_record_count(), continuation.stripe_record_count());
  std::vector<std::uint32_t> file_indexes = split_stripes(partition, stripe_record_count);
  for (const std::uint32_t file_index : split_stripes(continuation, stripe_record_count))
    file_indexes.push_back(partition.files_size() + file_index);
  partition.set_stripe_record_count(stripe_record_count);
  partition.mutable_stripe_file_indexes()->Assign(file_indexes.begin(), file_indexes.end());
  for (auto key_index : continuation.key_indexes()) {
    key_index.set_first_record(key_index.first_record() + count_records(partition));
    partition.mutable_key_indexes()->Add(std::move(key_index));
  }
  partition.mutable_files()->MergeFrom(continuation.files());
  partition.set_last_key(continuation.last_key());
}

std::vector<FileOrdinals> list_file_ordinals(const pb::Manifest& manifest) {
  std::vector<FileOrdinals> files;
  std::uint64_t ordinal = 0;
  for (const pb::Partition& partition : manifest.partitions()) {
    const std::size_t first_index = files.size();
    const bool is_striped = !partition.stripe_file_indexes().empty();
    for (const pb::DataFile& file : partition.files()) {
      files.push_back({&file, is_striped ? partition.stripe_record_count() : file.record_count(), {}});
    }
    for (const Extent& extent : list_extents(partition)) {
      files[first_index + extent.file_index].stripe_first_ordinals.push_back(ordinal);
      ordinal += extent.record_count;
    }
  }
  return files;
}

std::uint64_t choose_aligned_record_count(std::size_t record_size, std::size_t max_bytes) {
  const std::uint64_t max_count = std::max<std::uint64_t>(max_bytes / record_size, 1);
  for (const std::size_t alignment : {kChecksumBlockSize, kIoAlignment}) {
    const std::uint64_t aligned_count = round_down(max_count, alignment / std::gcd(alignment, record_size));
    if (aligned_count > 0) return aligned_count;
  }
  return max_count;
}

std::filesystem::path get_dataset_directory(const std::filesystem::path& disk_directory, std::uint64_t dataset_id) {
  return disk_directory / "data" / format_id(dataset_id);
}

std::filesystem::path get_managed_path(const std::filesystem::path& disk_directory, std::uint64_t dataset_id,
                                       std::uint64_t file_id) {
  return get_dataset_directory(disk_directory, dataset_id) / (format_id(file_id) + ".dat");
}

std::vector<std::uint64_t> list_equivalent_ordinal_hashes(const pb::Manifest& manifest,
                                                          const record::KeyFieldMessages& key) {
  if (manifest.header().dropped_tally().record_count() > 0 ||
      record::convert_key_fields(manifest.header().key()) != record::convert_key_fields(key)) {
    return {};
  }
  return {manifest.equivalent_ordinal_hashes().begin(), manifest.equivalent_ordinal_hashes().end()};
}

}  // namespace pipesort::storage
