#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/jobs/batch_layout.h"
#include "record/query/join_layout.h"

// Divides a join into batches, each of which joins one range of either input. See journal/joins.md.
namespace pipesort::coordinator {

// Consecutive records of a dataset.
struct OrdinalRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t get_count() const { return end - begin; }
  bool operator==(const OrdinalRange&) const = default;
};

// By side.
using OrdinalRanges = std::array<OrdinalRange, 2>;

// The records of one sampled key.
struct LocatedKey {
  OrdinalRanges ranges;
  // A partition of the larger input begins with it.
  bool starts_partition = false;
};

struct JoinBatch : OutputBatch {
  OrdinalRanges ranges = {};
  // By side: another batch accounts for these records.
  std::array<bool, 2> is_repeated = {};
  // Present if the batch has a part of one key. All of its parts have the same value.
  std::optional<std::size_t> divided_key_index = {};
};

struct JoinShape {
  const record::JoinLayout& layout;
  std::array<std::uint64_t, 2> record_counts;
  std::size_t output_record_size = 0;
  bool has_condition = false;
  std::size_t worker_count = 1;
  // Or more, where fast disks take many streams.
  std::size_t disk_count = 1;

  double get_input_bytes(int side) const {
    return static_cast<double>(record_counts[side]) * static_cast<double>(layout.get_record_size(side));
  }
  // Returns the bytes that a batch should read and write, if all together have `total_bytes`.
  double choose_batch_bytes(double total_bytes) const;
};

// Returns the batches in output order, without holders. `keys` are ascending and distinct. A batch is counted if its
// output is known not to be empty and has exactly its record_count. Throws InvalidInputError if `keys` alone have more
// pairs than a dataset can have records.
std::vector<JoinBatch> cut_join_batches(const JoinShape& shape, std::span<const LocatedKey> keys);

}  // namespace pipesort::coordinator
