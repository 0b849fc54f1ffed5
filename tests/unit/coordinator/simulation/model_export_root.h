#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/simulation/world.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator::simulation {

// An export root, which several workers may share. It runs each step of an export at once.
struct ModelExportRoot {
  struct Generation {
    std::string name;
    // By file name.
    std::map<std::string, Records> staged_files;
    std::map<std::string, Records> files;
    std::optional<pb::ExportMarker> marker;
    // The generation that the link had before, until the commit.
    std::uint64_t previous_id = 0;
  };

  // Sets the state and the result of `report`.
  void run_task(World& world, const pb::ExportTask& task, pb::TaskReport& report);

  // By ID.
  std::map<std::uint64_t, Generation> generations;
  // The ID of the generation by the name of its link.
  std::map<std::string, std::uint64_t> links;
  bool is_mounted = true;
  // Called with the ID of each generation that a task deletes.
  std::function<void(std::uint64_t)> on_deletion;

 private:
  void clean_generation(const pb::ExportGeneration& cleanup);
  void inspect_directory(const pb::ExportTask& task, pb::ExportResult& result) const;
  // Returns false if the generation is gone.
  bool run_step(World& world, const pb::ExportTask& task, pb::DatasetTaskResult& result);
};

}  // namespace pipesort::coordinator::simulation
