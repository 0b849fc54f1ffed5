#pragma once

#include <map>
#include <optional>
#include <string>

#include "catalog/etcd_processes.h"
#include "catalog/revision_offset.h"
#include "coordinator/core/membership.h"
#include "proto/lineage.pb.h"

namespace pipesort::coordinator {

// Decides which workers may join this catalog.
//
// A worker obeys one catalog, whose ID it stores. It moves only to a catalog that names that one as a *predecessor*,
// which takes an administrator's `catalog restore` or `catalog adopt`. So a catalog that began empty after a loss of
// etcd, or that a restore has replaced, gets no workers.
//
// A worker also stores its catalog's version. A higher one than etcd has shows that etcd has lost commits, as by the
// rollback of its volume. So does a rise of etcd's RevisionOffset. The catalog is then *outdated* for good: it accepts
// no worker, and can only be backed up.
class CatalogLineage {
 public:
  CatalogLineage(TermState& term, const Membership& membership, const catalog::CatalogEntries& entries);

  // Call it at the start of the term. Marks the catalog as outdated if `offset` has risen since the previous term.
  void stage_revision_offset(catalog::RevisionOffset offset);

  // `processes` must have been read after the catalog. If most members of etcd still run the processes that an earlier
  // leader has stored, no volume has been restored since, because each commit has reached one of those members.
  void observe_etcd_processes(const catalog::EtcdProcesses& processes);

  // Returns why the worker may not join. Throws LeadershipLost if it shows that the catalog is outdated.
  std::optional<std::string> find_refusal(const pb::Registration& registration);
  // Call it after the worker has registered.
  void stage_join(const std::string& worker);

  // Throws UnavailableError if the catalog is outdated, or if this leader has only refused workers.
  void require_current_catalog() const;
  // Throws UnavailableError until the list of tokens is known to be current. That takes half of the catalog's workers,
  // one of which knows any revocation that has reached most of them. If etcd has kept running, it takes one worker
  // that was live under the previous leader, after the others have had a failure timeout to reveal that they have left.
  void require_current_tokens() const;
  // Throws RefusedError for an import that could omit the files of a worker that the catalog does not know.
  void require_known_workers(const pb::JobRequest& request) const;

  // Admits the refused workers, and confirms that there are no others. Throws RefusedError unless those and the known
  // ones are `worker_count` workers, or if one has left this catalog. Throws UnavailableError until all have joined, so
  // the caller repeats it.
  void adopt_workers(std::uint32_t worker_count);
  pb::CatalogStatus get_status() const;

 private:
  struct Refusal {
    pb::RefusedWorker worker;
    std::vector<std::uint64_t> catalog_ids;
    bool is_adoptable = false;
    double seconds = 0;
  };

  bool is_outdated() const { return record_.min_outdated_revision() != 0; }
  void end_term_if_outdated(const std::string& worker, const pb::StoredLeader& leader);
  bool has_left_catalog(const pb::Registration& registration) const;
  // Whether this leader follows a failover, as opposed to a restore.
  bool continues_previous_term() const;
  void stage_etcd_processes();
  // Those of the workers that have tried to register within the failure timeout.
  std::vector<const Refusal*> list_refusals() const;
  void check_worker_count(std::uint32_t worker_count) const;

  TermState& term_;
  const Membership& membership_;
  pb::LineageRecord record_;
  // Both as of the start of this term.
  const std::vector<std::string> previous_etcd_processes_;
  std::set<std::string> previous_live_workers_;
  // The latest identities that observe_etcd_processes() has received.
  std::set<std::string> etcd_processes_;
  // Most members of etcd have run since a leader knew the list of tokens to be current.
  bool has_etcd_kept_running_ = false;
  bool has_previous_live_worker_joined_ = false;
  // It has refused a worker that has left this catalog.
  bool has_refused_former_worker_ = false;
  // By worker.
  std::map<std::string, Refusal> refusals_;
};

}  // namespace pipesort::coordinator
