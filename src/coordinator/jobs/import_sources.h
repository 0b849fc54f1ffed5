#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "proto/api.pb.h"
#include "proto/dataset_tasks.pb.h"
#include "record/formats/file_encoding.h"
#include "util/natural_order.h"

namespace pipesort::coordinator {

// The files that each addressed worker has listed.
using ImportListings = std::map<std::string, std::vector<pb::ListedFile>, NaturalLess>;

// One input file of an import.
struct ImportSource {
  std::uint64_t record_count = 0;
  // The workers that can read it, in natural order. The offset is that of its first record.
  std::vector<pb::Replica> holders;
  // Of the pattern that matched it.
  std::uint32_t glob_index = 0;
  // Present if only a Conversion can read it. The record count is then unknown or an estimate, until that has ended.
  std::optional<record::FileEncoding> encoding = std::nullopt;
  // Of a Parquet file that has been sampled.
  std::vector<std::uint64_t> row_group_row_counts = {};

  bool is_parquet() const { return encoding && encoding->format == pb::parquet; }
  std::uint64_t get_file_size() const { return holders.front().imported().size(); }
};

// Returns the input files in input order, empty ones included. Throws InvalidInputError if the listings contradict
// `mode`, or would import a file twice.
std::vector<ImportSource> resolve_import_sources(pb::ImportRequest::Mode mode, const ImportListings& listings,
                                                 const WorkerMap& workers);

// Gives each file of `manifest` that has no replica another usable holder of its source. `manifest` is the result of
// lay_out_import() for `sources`. Returns false if a file has none.
bool replace_lost_holders(pb::Manifest& manifest, const std::vector<ImportSource>& sources, const WorkerMap& workers);

}  // namespace pipesort::coordinator
