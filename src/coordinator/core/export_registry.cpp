#include "coordinator/core/export_registry.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "storage/files/export_generation_path.h"

namespace pipesort::coordinator {
namespace {

bool needs_cleanup(const pb::ExportGeneration& generation) {
  return generation.state() != pb::ExportGeneration::published && generation.state() != pb::ExportGeneration::writing;
}

bool has_cleaned(const pb::ExportGeneration& generation, const std::string& worker) {
  return std::ranges::binary_search(generation.cleaned_workers(), worker);
}

}  // namespace

std::set<std::string> list_unavailable_holders(const pb::ExportGeneration& generation,
                                               const std::set<std::string>& available_workers) {
  std::set<std::string> workers;
  for (const pb::ExportGeneration::Holders& holders : generation.holders()) {
    if (std::ranges::any_of(holders.workers(),
                            [&](const std::string& name) { return available_workers.contains(name); }))
      continue;
    workers.insert(holders.workers().begin(), holders.workers().end());
  }
  return workers;
}

ExportRegistry::ExportRegistry(TermState& term, const Membership& membership, catalog::CatalogEntries& entries)
    : term_(term), membership_(membership) {
  for (pb::ExportGeneration& generation : take_catalog_entries<pb::ExportGeneration>(entries, kExportPrefix)) {
    // Release 0.5.0 has used the attempt as the key.
    if (generation.id() == 0) generation.set_id(generation.attempt());
    generations_[generation.id()] = generation;
  }
  if (const auto entry = entries.find(kExportJobsKey); entry != entries.end()) {
    const auto jobs = parse_catalog_entry<pb::ExportJobs>(*entry);
    last_attempt_ = jobs.last_attempt();
    begun_job_ids_ = {jobs.begun_job_ids().begin(), jobs.begun_job_ids().end()};
  }
  stage_abandonment();
}

const pb::ExportGeneration* ExportRegistry::find_generation(const pb::FoundExport& found) const {
  const auto has_path = [&](const Generations::value_type& entry) {
    return std::ranges::any_of(entry.second.paths(), [&](const std::string& path) {
      return path == found.path().absolute() || path == found.path().relative();
    });
  };
  const std::optional<std::uint64_t> id = storage::find_generation_id(found.path().relative());
  auto entry = generations_.find(id.value_or(found.export_id()));
  // A copy of a container has the same ID, so the path decides.
  if (id && (entry == generations_.end() || !has_path(*entry))) entry = std::ranges::find_if(generations_, has_path);
  return entry == generations_.end() ? nullptr : &entry->second;
}

std::set<std::uint64_t> ExportRegistry::list_changing_export_ids() const {
  std::set<std::uint64_t> ids;
  for (const auto& [id, generation] : generations_) {
    if (!is_live_generation(generation)) ids.insert(storage::find_generation_id(generation.paths(0)).value_or(id));
  }
  return ids;
}

std::optional<std::string> ExportRegistry::find_outdated_reason(const std::string& client,
                                                                const std::string& requested_job_id,
                                                                const std::string& directory) const {
  const auto entry = std::ranges::find_if(generations_, [&](const Generations::value_type& candidate) {
    const pb::ExportGeneration& generation = candidate.second;
    // The record of a plain export names no job.
    return is_live_generation(generation) && generation.directory() == directory &&
           (generation.paths().empty() || (generation.client() == client && generation.job_id() == requested_job_id));
  });
  if (entry == generations_.end()) return "its export has been removed or replaced";
  const auto is_available = [this](const std::string& name) {
    const auto worker = membership_.get_workers().find(name);
    return worker != membership_.get_workers().end() && (worker->second.is_live || membership_.is_awaited(name));
  };
  for (const pb::ExportGeneration::Holders& holders : entry->second.holders()) {
    if (std::ranges::any_of(holders.workers(), is_available)) continue;
    return fmt::format("some of its exported records are on no worker that is up, but on [{}]",
                       fmt::join(holders.workers(), ", "));
  }
  return std::nullopt;
}

std::optional<std::uint64_t> ExportRegistry::find_settled_version() const {
  return begun_job_ids_.empty() ? std::optional(ended_job_count_) : std::nullopt;
}

// The clock keeps the order if the catalog is restored.
std::uint64_t ExportRegistry::get_next_attempt() const {
  return std::max<std::uint64_t>(last_attempt_ + 1, term_.environment.get_unix_ms());
}

// The numbers stay ahead of the clock after a leader whose clock was ahead, so they do not measure the current time.
std::int64_t ExportRegistry::get_max_attempt_of_age(std::int64_t age_ms) const {
  return age_ms == 0 ? INT64_MAX : term_.environment.get_unix_ms() - age_ms;
}

std::uint64_t ExportRegistry::commit_attempt(const std::string& job_id, pb::ExportGeneration generation) {
  last_attempt_ = get_next_attempt();
  generation.set_attempt(last_attempt_);
  stage_state(std::move(generation), pb::ExportGeneration::writing);
  writing_job_id_ = job_id;
  begun_job_ids_.insert(job_id);
  stage_jobs();
  term_.catalog.commit();
  return last_attempt_;
}

void ExportRegistry::commit_progress(pb::ExportGeneration generation) {
  stage_state(std::move(generation), pb::ExportGeneration::writing);
  term_.catalog.commit();
}

void ExportRegistry::stage_abandonment() {
  for (const auto& [id, generation] : generations_) {
    if (generation.state() == pb::ExportGeneration::writing) stage_state(generation, pb::ExportGeneration::abandoned);
  }
}

void ExportRegistry::commit_abandonment() {
  stage_abandonment();
  term_.catalog.commit();
}

void ExportRegistry::stage_publication(pb::ExportGeneration generation) {
  if (generation.has_objects()) return stage_erasure(generation.id());
  stage_state(std::move(generation), pb::ExportGeneration::committed);
}

void ExportRegistry::stage_removal(pb::ExportGeneration generation) {
  if (generation.paths().empty()) return stage_erasure(generation.id());
  generation.clear_holders();
  stage_state(std::move(generation), pb::ExportGeneration::removed);
}

void ExportRegistry::commit_removals(const std::string& job_id) {
  begun_job_ids_.insert(job_id);
  stage_jobs();
  term_.catalog.commit();
}

void ExportRegistry::stage_job_end(const std::string& job_id) {
  if (begun_job_ids_.erase(job_id) == 0) return;
  ++ended_job_count_;
  if (job_id == writing_job_id_) stage_abandonment();
  stage_jobs();
}

google::protobuf::RepeatedPtrField<pb::ExportGeneration> ExportRegistry::list_cleanups(
    const std::string& worker) const {
  std::multimap<std::uint64_t, const pb::ExportGeneration*> generations_by_attempt;
  for (const auto& [id, generation] : generations_) {
    if (needs_cleanup(generation) && !has_cleaned(generation, worker))
      generations_by_attempt.emplace(generation.attempt(), &generation);
  }
  // A rollback must not restore the link to an earlier generation that is dead too.
  google::protobuf::RepeatedPtrField<pb::ExportGeneration> cleanups;
  for (const auto& [attempt, generation] : generations_by_attempt) {
    pb::ExportGeneration& cleanup = *cleanups.Add();
    cleanup.set_id(generation->id());
    cleanup.set_state(generation->state());
    *cleanup.mutable_paths() = generation->paths();
    if (generation->has_objects()) *cleanup.mutable_objects() = generation->objects();
  }
  return cleanups;
}

void ExportRegistry::record_cleanups(const std::string& worker, const pb::ExportTask& task,
                                     const pb::ExportResult& result) {
  const std::set<std::uint64_t> cleaned_ids(result.cleaned_ids().begin(), result.cleaned_ids().end());
  for (const pb::ExportGeneration& cleanup : task.cleanups()) {
    const auto entry = generations_.find(cleanup.id());
    if (!cleaned_ids.contains(cleanup.id()) || entry == generations_.end()) continue;
    pb::ExportGeneration& generation = entry->second;
    if (generation.state() != cleanup.state() || has_cleaned(generation, worker)) continue;
    generation.add_cleaned_workers(worker);
    std::sort(generation.mutable_cleaned_workers()->begin(), generation.mutable_cleaned_workers()->end());
    changed_ids_.insert(generation.id());
  }
}

void ExportRegistry::stage_cleanup_progress() {
  const WorkerMap& workers = membership_.get_workers();
  for (auto entry = generations_.begin(); entry != generations_.end();) {
    const pb::ExportGeneration& generation = (entry++)->second;
    if (!needs_cleanup(generation)) continue;
    if (std::cmp_less(generation.cleaned_workers_size(), workers.size()) ||
        !std::ranges::all_of(workers, [&](const auto& worker) { return has_cleaned(generation, worker.first); })) {
      if (changed_ids_.contains(generation.id())) stage_generation(generation);
    } else if (is_live_generation(generation)) {
      stage_state(generation, pb::ExportGeneration::published);
    } else if (!workers.empty()) {
      stage_erasure(generation.id());
    }
  }
  changed_ids_.clear();
}

std::set<std::string> ExportRegistry::list_exclusive_exports(const std::string& worker) const {
  std::set<std::string> directories;
  for (const auto& [id, generation] : generations_) {
    for (const pb::ExportGeneration::Holders& holders : generation.holders()) {
      if (holders.workers_size() == 1 && holders.workers(0) == worker) directories.insert(generation.directory());
    }
  }
  return directories;
}

void ExportRegistry::stage_worker_release(const std::string& worker) {
  for (auto& [id, generation] : generations_) {
    for (pb::ExportGeneration::Holders& holders : *generation.mutable_holders()) {
      const auto entry = std::find(holders.workers().begin(), holders.workers().end(), worker);
      if (entry == holders.workers().end()) continue;
      holders.mutable_workers()->erase(entry);
      stage_generation(generation);
    }
  }
}

void ExportRegistry::stage_state(pb::ExportGeneration generation, pb::ExportGeneration::State state) {
  generation.set_state(state);
  if (needs_cleanup(generation)) ++state_change_count_;
  generation.clear_cleaned_workers();
  generation.set_leader_revision(term_.leader_revision);
  generation.set_is_provisional(!membership_.has_any_registration());
  stage_generation(generation);
  generations_[generation.id()] = generation;
}

void ExportRegistry::stage_generation(const pb::ExportGeneration& generation) {
  term_.catalog.put(make_catalog_key(kExportPrefix, generation.id()), generation);
}

void ExportRegistry::stage_erasure(std::uint64_t id) {
  term_.catalog.erase(make_catalog_key(kExportPrefix, id));
  generations_.erase(id);
}

void ExportRegistry::stage_jobs() {
  pb::ExportJobs jobs;
  jobs.set_last_attempt(last_attempt_);
  jobs.mutable_begun_job_ids()->Assign(begun_job_ids_.begin(), begun_job_ids_.end());
  term_.catalog.put(kExportJobsKey, jobs);
}

}  // namespace pipesort::coordinator
