#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "proto/sort_round.pb.h"
#include "sort/partition/ordinal_set.h"
#include "sort/partition/slice_map.h"
#include "storage/files/storage_context.h"

namespace pipesort::worker {

// Records of one input file that have consecutive ordinals.
struct Chunk {
  // Index in RoundSpec.input_files.
  std::size_t file_index = 0;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
};

// The input files that this member owns, its shares of those that are rebuilt, and their ordinals.
// Immutable.
class InputLayout {
 public:
  // `spec` must outlive this object. Throws CorruptionError if a file's stripes do not cover its records.
  explicit InputLayout(const pb::RoundSpec& spec);

  const pb::RoundSpec& get_spec() const { return spec_; }

  std::size_t get_file_count() const { return spec_.input_files().size(); }
  const pb::InputFile& get_file(std::size_t file_index) const {
    return spec_.input_files(static_cast<int>(file_index));
  }
  const pb::InputDataset& get_dataset(std::size_t file_index) const {
    return spec_.inputs(static_cast<int>(get_file(file_index).input_index()));
  }
  std::size_t get_disk_index(std::size_t file_index) const { return get_file(file_index).replica().disk_index(); }
  bool is_share(std::size_t file_index) const { return get_file(file_index).has_first_rebuilt_record(); }
  // Returns whether the file's only other source is its dataset's parity.
  bool is_fetched_from_parity(std::size_t file_index) const {
    return get_dataset(file_index).unit_record_count() > 0 && !is_share(file_index) &&
           get_file(file_index).other_replicas().empty();
  }
  bool has_other_source(std::size_t file_index) const {
    return is_fetched_from_parity(file_index) || !get_file(file_index).other_replicas().empty();
  }
  // Returns whether each file is a share or has another source.
  bool has_other_sources() const { return has_other_sources_; }
  storage::DataFileInfo get_file_info(std::size_t file_index) const;
  // Returns whether the file's chunks can wait for the merges. Rebuilding is too slow for that.
  bool is_presorted(std::size_t file_index) const {
    return get_dataset(file_index).is_presorted() && !is_share(file_index);
  }
  // Throws CorruptionError if the member holds no such file.
  std::size_t find_file_index(std::uint64_t file_id) const;
  bool holds_file(std::uint64_t file_id) const { return file_indexes_.contains(file_id); }

  // Returns the longest chunk of at most `max_record_count` records that starts at `first_record`, which must exist.
  Chunk make_chunk(std::size_t file_index, std::uint64_t first_record, std::uint64_t max_record_count) const;
  // Returns the parts of `chunk` that the round scans. In a distribution round, each lies in one slice.
  std::vector<Chunk> select_parts(const Chunk& chunk) const;
  // Returns whether an earlier round has tallied a chunk that select_parts() has returned.
  bool is_tallied(const Chunk& chunk) const { return tallied_ordinals_.contains(get_first_ordinal(chunk)); }
  // Of a chunk that select_parts() has returned. Requires a distribution round.
  std::uint32_t find_slice(const Chunk& chunk) const { return slices_.value().find_slice(get_first_ordinal(chunk)); }
  std::uint64_t get_first_ordinal(const Chunk& chunk) const;
  std::uint64_t get_size(const Chunk& chunk) const { return chunk.record_count * spec_.record_size(); }

 private:
  const pb::RoundSpec& spec_;
  std::unordered_map<std::uint64_t, std::size_t> file_indexes_;
  // Present in a distribution round.
  std::optional<sort::SliceMap> slices_;
  sort::OrdinalSet tallied_ordinals_;
  bool has_other_sources_ = true;
};

}  // namespace pipesort::worker
