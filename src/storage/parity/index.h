#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "proto/dataset.pb.h"
#include "storage/files/damage_log.h"

namespace pipesort::storage {

// Returns the failure domain of one usable replica of a data file or a parity file, or null if it has none.
using DomainLookup = std::function<const std::string*(std::uint64_t file_id)>;

// Returns the bad blocks of that replica, or null if it has none.
using DamageLookup = std::function<const pb::DamagedFile*(std::uint64_t file_id)>;

struct UnitPosition {
  const pb::ParityGroup* group = nullptr;
  int column_index = 0;
  int row_index = 0;
};

// The units [first_index, end_index) of a data file.
struct UnitRange {
  std::uint64_t file_id = 0;
  std::uint64_t first_index = 0;
  std::uint64_t end_index = 0;
};

// The parity groups of a manifest by data file. Thread-safe.
class ParityIndex {
 public:
  // Takes time linear in the number of units. Throws CorruptionError if a group is malformed.
  explicit ParityIndex(std::shared_ptr<const pb::Manifest> manifest);

  const pb::Manifest& get_manifest() const { return *manifest_; }
  std::uint64_t get_unit_size() const;

  // Returns a data file or a parity file, or null if the manifest has no such file or no group.
  const pb::DataFile* find_file(std::uint64_t file_id) const;

  // Returns the indexes of the groups that have units of a data file, or that a parity file belongs to.
  std::span<const int> get_group_indexes(std::uint64_t file_id) const;

  std::vector<UnitPosition> find_unit(std::uint64_t file_id, std::uint64_t unit_index) const;

  // Returns, by data file, the least tolerance among its units, each of which has that of its best group. It is -1 if
  // some unit cannot be rebuilt. Empty if the manifest has no group. A bad block is an erasure only in its own row.
  // Calls the lookups once for each file, unless some are damaged.
  std::unordered_map<std::uint64_t, int> get_file_tolerances(const DomainLookup& find_domain,
                                                             const DamageLookup& find_damage = {}) const;

  // Returns a manifest with the groups of these files, and one partition with the data files of those groups.
  pb::Manifest extract_sources(std::span<const std::uint64_t> file_ids) const;
  // The same for only the groups of these units.
  pb::Manifest extract_unit_sources(std::span<const UnitRange> ranges) const;

 private:
  struct FileEntry {
    const pb::DataFile* file = nullptr;
    std::vector<int> group_indexes;
    // Numbers the entries from 1 on.
    std::uint32_t number = 0;
    // It is a data file, and each of its units is in exactly one row.
    bool is_covered_once = false;
  };

  pb::Manifest extract_groups(const std::set<int>& group_indexes) const;
  FileEntry& add_file(const pb::DataFile& file);
  // `row_counts` has the rows of each unit, by entry number.
  void add_column(int group_index, const pb::ParityColumn& column, std::vector<std::vector<std::uint32_t>>& row_counts);
  // Returns the tolerance of one data file, unit by unit.
  int compute_file_tolerance(const FileEntry& entry, const pb::DamagedFile* damage,
                             const std::vector<std::vector<std::int8_t>>& row_tolerances) const;
  std::uint64_t count_units(const pb::DataFile& file) const;

  std::shared_ptr<const pb::Manifest> manifest_;
  std::unordered_map<std::uint64_t, FileEntry> files_;
  // For each group, the entry numbers of the files of its columns, and then of its parity files. 0 is an abandoned
  // file.
  std::vector<std::vector<std::uint32_t>> group_file_numbers_;
};

// Returns the number of further failure domains that the group survives the loss of, whichever they are, or -1 if it
// has more erasures than parity files. A column is an erasure as soon as one of its files is.
int get_group_tolerance(const pb::ParityGroup& group, const DomainLookup& find_domain);

}  // namespace pipesort::storage
