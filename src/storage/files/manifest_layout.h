#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "record/key_field.h"
#include "util/numeric.h"

namespace pipesort::storage {

// Earlier versions are read as they are. docs/storage-format.md lists what each one lacks.
inline constexpr std::uint32_t kManifestFormatVersion = 4;
// The first that can have compressed files.
inline constexpr std::uint32_t kCompressedFormatVersion = 4;

// Managed files have one checksum per block of this size.
inline constexpr std::size_t kChecksumBlockSize = 16 * kKiB;

// Consecutive records of one file of a partition.
struct Extent {
  // Index in Partition.files.
  std::uint32_t file_index = 0;
  // Index in the file of the extent's first record.
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;

  bool operator==(const Extent&) const = default;
};

// The ordinals of one file's records, in the form of pb::InputFile.
struct FileOrdinals {
  // Points into the manifest.
  const pb::DataFile* file = nullptr;
  // A file that is not striped is one stripe. An empty file has no stripe.
  std::uint64_t stripe_record_count = 0;
  std::vector<std::uint64_t> stripe_first_ordinals;
};

// Returns the data files of all partitions in order, and then the parity files.
std::vector<pb::DataFile*> list_files(pb::Manifest& manifest);
std::vector<const pb::DataFile*> list_files(const pb::Manifest& manifest);

// Returns whether the dataset has a compressed file. All of its data files then are.
bool is_compressed(const pb::Manifest& manifest);

// Returns the format_version of a new manifest. That of a plain dataset stays readable for programs that know no
// frames.
std::uint32_t choose_format_version(const pb::Manifest& manifest);

// Returns the bytes that each replica of `file` takes. Only a compressed file states them, so manifests of all versions
// are read as they are.
inline std::uint64_t get_stored_size(const pb::DataFile& file, std::size_t record_size) {
  return file.has_frames() ? file.frames().stored_size() : file.record_count() * record_size;
}

// Returns the sum for the data files, without replicas, parity and key indexes.
std::uint64_t sum_stored_sizes(const pb::Manifest& manifest);

// Returns the bytes of a parity unit. They are whole records only in a plain file.
inline std::uint64_t get_parity_unit_size(const pb::DatasetHeader& header) {
  return header.parity_unit_record_count() * header.record_size();
}

// `header` needs a unit size.
inline std::uint64_t count_parity_units(const pb::DataFile& file, const pb::DatasetHeader& header) {
  return divide_rounding_up(get_stored_size(file, header.record_size()), get_parity_unit_size(header));
}

// Returns the sum of the record counts of the partition's files.
std::uint64_t count_records(const pb::Partition& partition);

// Returns the worker whose first replicas hold most of the partition's records. For the output of a sort, that is the
// worker that merged it. Without replicas it is the assigned_worker, which may be empty.
std::string find_home_worker(const pb::Partition& partition);

// Returns the nonempty extents in order. Throws CorruptionError if the stripes do not tile the files.
std::vector<Extent> list_extents(const pb::Partition& partition);

// Continues the striped `partition` with the files, stripes and keys of `continuation`. Either may be empty. The tally
// is left to the caller. If their stripes differ in size, the result has the greatest common divisor.
void append_partition(const pb::Partition& continuation, pb::Partition& partition);

// Returns one entry per file, in the order of partitions and files. Throws like list_extents().
std::vector<FileOrdinals> list_file_ordinals(const pb::Manifest& manifest);

// Returns a record count of at least 1 whose size does not exceed `max_bytes` (unless one record does). If that costs
// less than half of `max_bytes`, the size is a multiple of kChecksumBlockSize, or else of kIoAlignment. Reads of such a
// size fetch no extra bytes, and appends copy nothing.
std::uint64_t choose_aligned_record_count(std::size_t record_size, std::size_t max_bytes);

// Returns DISK/data/<dataset id>.
std::filesystem::path get_dataset_directory(const std::filesystem::path& disk_directory, std::uint64_t dataset_id);

// Returns DISK/data/<dataset id>/<file id>.dat.
std::filesystem::path get_managed_path(const std::filesystem::path& disk_directory, std::uint64_t dataset_id,
                                       std::uint64_t file_id);

// Returns the ordinal hashes of inputs that have the same records as `manifest`, and the same order for each `key`.
std::vector<std::uint64_t> list_equivalent_ordinal_hashes(const pb::Manifest& manifest,
                                                          const record::KeyFieldMessages& key);

}  // namespace pipesort::storage
