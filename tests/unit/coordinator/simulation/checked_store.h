#pragma once

#include <functional>
#include <optional>

#include "catalog/catalog_store.h"
#include "coordinator/simulation/world.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator::simulation {

// A catalog in memory that checks each commit against the promises, and throws InvariantViolation.
class CheckedStore final : public catalog::CatalogStore {
 public:
  // `is_registered` tells whether the leader has seen the present incarnation of a worker, and so its present disks.
  CheckedStore(World& world, std::function<bool(const ModelWorker&)> is_registered)
      : world_(world), is_registered_(std::move(is_registered)) {}

  catalog::CatalogEntries load() override { return entries; }
  void commit(const catalog::CatalogEntries& puts, const std::vector<std::string>& deletes) override;

  // Returns null for a job that was never committed.
  const pb::JobRecord* find_job(const std::string& job_id) const;
  // Erases a finished job, so that its ID can be used again.
  void forget_job(const std::string& job_id);

  catalog::CatalogEntries entries;
  // The commit after this many more throws LeadershipLost, and takes effect or not at random.
  std::optional<std::size_t> commits_until_failure;
  // Datasets that a client has pinned with a lease.
  std::multiset<std::uint64_t> leased_dataset_ids;

 private:
  void apply_job(const pb::JobRecord& record);
  void apply_manifest(const pb::Manifest& manifest);
  void check_parity(const pb::Manifest& manifest) const;
  void check_replaced_generation(const pb::Manifest& manifest, const pb::JobRecord& job);
  void check_new_replicas(const pb::Manifest& manifest) const;
  void check_content(const pb::Manifest& manifest, const pb::JobRecord& job) const;
  void apply_deletion(std::uint64_t dataset_id);
  void check_names() const;

  World& world_;
  std::function<bool(const ModelWorker&)> is_registered_;
  std::map<std::string, pb::JobRecord> jobs_;
  // By name.
  std::map<std::string, std::uint64_t> latest_dataset_ids_;
};

}  // namespace pipesort::coordinator::simulation
