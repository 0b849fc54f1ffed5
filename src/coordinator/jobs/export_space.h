#pragma once

#include "coordinator/jobs/sections.h"

namespace pipesort::coordinator {

struct ExportSpacePlan {
  // For the export roots that share the file system of a disk.
  SpaceRequirement requirement;
  // A description for each worker whose sections do not fit.
  std::map<std::string, std::string> shortages;
};

// Spreads the sections of each worker over the file systems that it has reported in the step inspect.
ExportSpacePlan plan_export_space(const JobContext& context,
                                  const std::map<std::string, std::vector<pb::Section>>& assignment,
                                  std::uint64_t record_size, const TaskOutcomes& inspections,
                                  bool subtracts_reservations);

}  // namespace pipesort::coordinator
