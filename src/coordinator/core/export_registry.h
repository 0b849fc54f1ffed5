#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/core/membership.h"

namespace pipesort::coordinator {

// The generations of exports in the catalog. At most one job changes them at a time.
class ExportRegistry {
 public:
  // By ID.
  using Generations = std::map<std::uint64_t, pb::ExportGeneration>;

  // Takes its entries out of `entries`, and abandons the generation that the previous leader was writing.
  ExportRegistry(TermState& term, const Membership& membership, catalog::CatalogEntries& entries);

  const Generations& get_generations() const { return generations_; }
  // Returns null if the catalog does not list it, as after the restore of an older backup.
  const pb::ExportGeneration* find_generation(const pb::FoundExport& found) const;
  // Returns the IDs in the paths of the generations that may be deleted. Their files must not be imported.
  std::set<std::uint64_t> list_changing_export_ids() const;
  // Returns why the export of a succeeded job no longer holds, as far as the catalog knows.
  std::optional<std::string> find_outdated_reason(const std::string& client, const std::string& requested_job_id,
                                                  const std::string& directory) const;

  // Whether the unfinished job has committed a change, under any leader.
  bool has_begun(const std::string& job_id) const { return begun_job_ids_.contains(job_id); }
  // Returns a number that changes with each job that has begun, or nothing while there is one.
  std::optional<std::uint64_t> find_settled_version() const;
  // Returns the highest number of an attempt that is known to be at least `age_ms` old.
  std::int64_t get_max_attempt_of_age(std::int64_t age_ms) const;

  // Commits `generation` as being written by the job, with the next attempt number, which it returns.
  std::uint64_t commit_attempt(const std::string& job_id, pb::ExportGeneration generation);
  // Commits a change of the generation that is being written.
  void commit_progress(pb::ExportGeneration generation);
  // Abandons the generation that is being written, if there is one. Its job must start no further task for it.
  void commit_abandonment();
  // The job must succeed in the same commit. `generation` is the one that is being written, with its holders.
  void stage_publication(pb::ExportGeneration generation);
  // Stages the tombstone of a generation, which the catalog need not list yet. Forgets a plain export.
  void stage_removal(pb::ExportGeneration generation);
  // Commits the staged removals of an unexport.
  void commit_removals(const std::string& job_id);
  // Abandons the job's generation, unless it is published. Ignores a job that has not begun.
  void stage_job_end(const std::string& job_id);

  // Grows whenever list_cleanups() may gain an element.
  std::uint64_t get_state_change_count() const { return state_change_count_; }
  // Returns ExportTask.cleanups for `worker`.
  google::protobuf::RepeatedPtrField<pb::ExportGeneration> list_cleanups(const std::string& worker) const;
  // Takes the result of a task with the `cleanups` of list_cleanups().
  void record_cleanups(const std::string& worker, const pb::ExportTask& task, const pb::ExportResult& result);
  // Stages what record_cleanups() has recorded, and ends the cleanups that all known workers have carried out.
  void stage_cleanup_progress();

  // Returns the directories of the exports that have a part on `worker` alone.
  std::set<std::string> list_exclusive_exports(const std::string& worker) const;
  // For a worker that is removed, or whose listing has shown that no export needs it.
  void stage_worker_release(const std::string& worker);

 private:
  std::uint64_t get_next_attempt() const;
  void stage_abandonment();
  void stage_state(pb::ExportGeneration generation, pb::ExportGeneration::State state);
  void stage_generation(const pb::ExportGeneration& generation);
  void stage_erasure(std::uint64_t id);
  void stage_jobs();

  TermState& term_;
  const Membership& membership_;
  Generations generations_;
  // Their cleaned_workers have not been staged.
  std::set<std::uint64_t> changed_ids_;
  std::uint64_t state_change_count_ = 0;
  std::uint64_t last_attempt_ = 0;
  std::set<std::string> begun_job_ids_;
  std::uint64_t ended_job_count_ = 0;
  // The latest job that has called commit_attempt().
  std::string writing_job_id_;
};

// Whether its files are meant to stay.
inline bool is_live_generation(const pb::ExportGeneration& generation) {
  return generation.state() == pb::ExportGeneration::published || generation.state() == pb::ExportGeneration::committed;
}

// Returns the workers of the directories of `generation` that no member of `available_workers` has.
std::set<std::string> list_unavailable_holders(const pb::ExportGeneration& generation,
                                               const std::set<std::string>& available_workers);

}  // namespace pipesort::coordinator
