#pragma once

#include <map>
#include <vector>

#include "coordinator/protection/replica_tasks.h"

namespace pipesort::coordinator {

// Finds the units of a manifest that are in no parity group of a given tolerance. Not thread-safe.
class ParityCoverage {
 public:
  // `manifest` needs the size of its units. With `covers_racks`, a group must also survive the loss of a rack.
  // Under DrainPolicy::kVacate, which is that of a repair, a parity file on a draining worker counts as lost. Takes
  // time linear in the number of units.
  ParityCoverage(const pb::Manifest& manifest, const WorkerMap& workers, int required_tolerance, bool covers_racks,
                 DrainPolicy policy);

  // Returns the ascending indexes of the units of a data file that are in no such group.
  std::vector<std::uint32_t> list_uncovered_units(std::uint64_t file_id) const;

  // Removes the groups of a lower tolerance, and those of abandoned files only, on which no unit depends any more.
  // `manifest` is the constructor's. Returns their number.
  int remove_replaced_groups(pb::Manifest& manifest) const;

 private:
  // Calls visit(is_covered, unit_index) for each unit of `group` whose file is in the manifest.
  template <typename Self, typename Function>
  static void visit_units(Self& self, const pb::ParityGroup& group, Function visit);

  // By data file ID and unit index.
  std::map<std::uint64_t, std::vector<bool>> is_covered_;
  // By group index.
  std::vector<bool> is_sufficient_;
};

// The units to encode.
struct PendingUnits {
  TaskSpecs specs;
  std::map<std::string, double> bytes_by_worker;
  std::map<DiskId, std::uint32_t> file_counts;
  std::uint64_t byte_count = 0;
};

// Returns the units of `manifest` that `coverage` lists as uncovered, and that have a usable replica. The tasks have no
// plan yet.
PendingUnits list_pending_units(const pb::Manifest& manifest, const ParityCoverage& coverage, const WorkerMap& workers);

}  // namespace pipesort::coordinator
