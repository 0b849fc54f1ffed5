#include "coordinator/simulation/checked_store.h"

#include <algorithm>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/simulation/model_worker.h"
#include "coordinator/store/job_history.h"
#include "coordinator/store/stored_manifest.h"
#include "util/request_lists.h"

namespace pipesort::coordinator::simulation {
namespace {

void require(bool condition, const char* description) {
  if (!condition) throw InvariantViolation(description);
}

std::string get_output_name(const pb::JobRecord& job) { return get_request_names(job.status().request()).output; }

// Returns the last unfinished job before `job` that has the same output, or null.
const pb::JobRecord* find_previous_writer(const std::map<std::string, pb::JobRecord>& jobs, const pb::JobRecord& job) {
  const pb::JobRecord* previous = nullptr;
  for (const auto& [job_id, other] : jobs) {
    if (is_terminal_state(other.status().state()) || other.sequence() >= job.sequence()) continue;
    if (get_output_name(other) != get_output_name(job)) continue;
    if (previous == nullptr || other.sequence() > previous->sequence()) previous = &other;
  }
  return previous;
}

}  // namespace

const pb::JobRecord* CheckedStore::find_job(const std::string& job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

void CheckedStore::forget_job(const std::string& job_id) {
  entries.erase(make_catalog_key(kJobPrefix, job_id));
  jobs_.erase(job_id);
}

void CheckedStore::commit(const catalog::CatalogEntries& puts, const std::vector<std::string>& deletes) {
  const bool fails = commits_until_failure && (*commits_until_failure)-- == 0;
  if (fails) commits_until_failure.reset();
  if (fails && world_.choose_percent(50)) throw catalog::LeadershipLost("the commit was lost");

  for (const std::string& key : deletes) entries.erase(key);
  for (const auto& [key, value] : puts) entries[key] = value;
  catalog::CatalogEntries changes = puts;
  const std::vector<pb::JobRecord> jobs = take_catalog_entries<pb::JobRecord>(changes, kJobPrefix);
  for (const pb::JobRecord& record : jobs) apply_job(record);
  for (const auto& entry : changes) {
    if (entry.first.starts_with(kDatasetPrefix)) apply_manifest(unpack_manifest(entry));
  }
  for (const pb::JobRecord& record : jobs) {
    const bool has_published = record.status().state() == pb::JobStatus::succeeded && record.output_dataset_id() != 0;
    require(has_published == world_.manifests.contains(record.output_dataset_id()),
            "P3: success and manifest are not in one commit");
  }
  for (const std::string& key : deletes) {
    if (key.starts_with(kDatasetPrefix)) apply_deletion(std::stoull(key.substr(kDatasetPrefix.size()), nullptr, 16));
  }
  check_names();
  if (fails) throw catalog::LeadershipLost("the reply to the commit was lost");
}

void CheckedStore::apply_job(const pb::JobRecord& record) {
  pb::JobRecord& stored = jobs_[record.key()];
  require(!is_terminal_state(stored.status().state()), "a finished job has changed");
  stored = record;
}

void CheckedStore::apply_manifest(const pb::Manifest& manifest) {
  const std::uint64_t dataset_id = manifest.header().dataset_id();
  const Records content = world_.read_dataset(manifest);
  if (world_.dataset_contents.emplace(dataset_id, content).second) {
    const auto is_writer = [&](const auto& entry) { return entry.second.output_dataset_id() == dataset_id; };
    const auto writer = std::ranges::find_if(jobs_, is_writer);
    require(writer != jobs_.end(), "P3: a manifest appeared without a job");
    const pb::JobRecord& job = writer->second;
    require(job.status().state() == pb::JobStatus::succeeded, "P3: a manifest appeared before its job succeeded");
    check_content(manifest, job);
    check_new_replicas(manifest);
    check_replaced_generation(manifest, job);
    if (manifest.header().parity_count() > 0 && !job.status().counters().contains("dataset_degraded"))
      check_parity(manifest);
  }
  require(content == world_.dataset_contents.at(dataset_id), "P4: the content of a dataset has changed");
  world_.manifests[dataset_id] = manifest;
}

void CheckedStore::check_content(const pb::Manifest& manifest, const pb::JobRecord& job) const {
  const Records& content = world_.dataset_contents.at(manifest.header().dataset_id());
  const record::Tally tally = record::Tally::from_message(manifest.header().tally());
  require(tally == get_file_tally(content), "P1: the manifest's count or checksum is wrong");
  const pb::JobRequest& request = job.status().request();
  if (request.has_sort()) {
    Records input;
    for (const std::string& name : list_inputs(request.sort())) {
      std::ranges::copy(world_.dataset_contents.at(job.input_dataset_ids().at(name)), std::back_inserter(input));
    }
    require(content == sort_stably(input), "P1, P2: the output is not the stable sort of the input");
  } else if (request.has_generate()) {
    require(content.size() == request.generate().record_count(), "a generated dataset is incomplete");
  }
}

void CheckedStore::check_replaced_generation(const pb::Manifest& manifest, const pb::JobRecord& job) {
  const std::string& name = manifest.header().name();
  const std::uint64_t replaced_id = std::exchange(latest_dataset_ids_[name], manifest.header().dataset_id());
  require(!job.input_dataset_ids().contains(name) || job.input_dataset_ids().at(name) == replaced_id,
          "a job has replaced a generation of its input that it has not read");
}

void CheckedStore::check_new_replicas(const pb::Manifest& manifest) const {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      require(!file.replicas().empty(), "P1: a published file has no replica");
      std::set<std::string> holders;
      for (const pb::Replica& replica : file.replicas()) {
        require(holders.insert(replica.worker()).second, "two replicas share a failure domain");
        const ModelWorker& holder = world_.get_worker(replica.worker());
        require(
            holder.has_file(replica.disk_index(), manifest.header().dataset_id(), file.id()) || !is_registered_(holder),
            "P1: a published replica is not on its disk, and the leader could have known");
      }
    }
  }
}

void CheckedStore::check_parity(const pb::Manifest& manifest) const {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const std::string& lost_domain = world_.get_worker(file.replicas(0).worker()).failure_domain;
      const auto is_readable = [&](const pb::DataFile& other) {
        return std::ranges::any_of(other.replicas(), [&](const pb::Replica& replica) {
          const ModelWorker& holder = world_.get_worker(replica.worker());
          return holder.failure_domain != lost_domain &&
                 (holder.has_file(replica.disk_index(), manifest.header().dataset_id(), other.id()) ||
                  !is_registered_(holder));
        });
      };
      require(can_rebuild_file(manifest, file, is_readable), "a published file would not survive its domain");
    }
  }
  ++world_.path_counts["parity_published"];
}

void CheckedStore::apply_deletion(std::uint64_t dataset_id) {
  require(!leased_dataset_ids.contains(dataset_id), "a dataset was deleted under a reader");
  for (const auto& [job_id, job] : jobs_) {
    if (is_terminal_state(job.status().state())) continue;
    for (const auto& input : job.input_dataset_ids()) {
      const std::string& name = input.first;
      // A new leader ignores the stored ID of an inherited binding.
      const pb::JobRecord* source = &job;
      while (source->inherits_output_binding() && name == get_output_name(*source)) {
        source = find_previous_writer(jobs_, *source);
        require(source != nullptr && source->input_dataset_ids().contains(name),
                "P4: a job inherits its input from a previous writer that has none");
      }
      require(source->input_dataset_ids().at(name) != dataset_id, "P4: the input of an unfinished job was deleted");
    }
  }
  world_.manifests.erase(dataset_id);
}

void CheckedStore::check_names() const {
  std::set<std::string> names;
  for (const auto& [dataset_id, manifest] : world_.manifests) {
    if (entries.contains(make_catalog_key(kRetiredPrefix, dataset_id))) continue;
    require(names.insert(manifest.header().name()).second, "P3: two generations have one name");
  }
}

}  // namespace pipesort::coordinator::simulation
