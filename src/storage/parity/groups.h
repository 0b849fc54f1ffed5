#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"

// The parity groups of a manifest, and how many losses they survive.
namespace pipesort::storage {

// Returns one group for each of manifest.parity_groups. Throws CorruptionError if one does not fit the partitions.
std::vector<pb::ResolvedParityGroup> resolve_parity_groups(const pb::Manifest& manifest);

// Returns the size in bytes of each data column of a row.
std::vector<std::uint64_t> list_column_sizes(const pb::ResolvedParityGroup& group, std::uint32_t row_index,
                                             std::size_t record_size);

// Returns the size in records of each parity file of a row, which is 0 if the row has no data.
std::uint64_t get_parity_record_count(const pb::ResolvedParityGroup& group, std::uint32_t row_index,
                                      std::size_t record_size);

// Returns the failure domain of one usable replica of a file, or null if it has none.
using DomainLookup = std::function<const std::string*(const pb::DataFile& file)>;

// Returns the number of further failure domains, at most parity_count, that the data of a row survives the loss of,
// whichever they are. Returns -1 if the row may have lost data already: a stream counts as lost as soon as one of its
// files is.
int get_row_tolerance(const pb::ResolvedParityGroup& group, std::uint32_t row_index, std::size_t record_size,
                      const DomainLookup& find_domain);

// Returns the minimum over the rows.
int get_group_tolerance(const pb::ResolvedParityGroup& group, std::size_t record_size, const DomainLookup& find_domain);

}  // namespace pipesort::storage
