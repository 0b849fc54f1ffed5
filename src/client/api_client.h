#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "client/client_config.h"
#include "proto/access.pb.h"
#include "proto/api.pb.h"
#include "proto/api_server.pb.h"
#include "proto/lineage.pb.h"

namespace pipesort::client {

class LeaderConnection;

// The HTTP API of the leading coordinator. Each call finds the leader, and retries through a failover for the
// configuration's retry_timeout. Then it throws UnavailableError, and the outcome of the request is unknown. A refusal
// is thrown as NotFoundError, RefusedError, InvalidInputError, CancelledError or Error, according to its code.
// A stop request ends the retries with CancelledError. Thread-safe; concurrent calls use separate connections.
class ApiClient {
 public:
  using StatusCallback = std::function<void(const pb::JobStatus&)>;

  explicit ApiClient(const ClientConfig& config);
  ~ApiClient();

  // Later requests present `token`. They read the trusted CAs from the credentials directory anyway.
  void set_token(std::string token);

  // Lets a request use the connection of the previous one, which saves a TLS handshake. An idle connection occupies a
  // thread of the coordinator, so the caller must then call close_idle_connection() at least twice per second.
  void set_connection_reuse(bool is_enabled);
  void close_idle_connection();

  // Generates job_id if it is empty, so that a retry attaches to the job instead of starting another.
  pb::JobStatus submit_job(pb::JobRequest request, const std::stop_token& stop = {});
  pb::JobStatus get_job(const std::string& job_id, const std::stop_token& stop = {});
  // Returns the final status. Calls `on_status`, if set, about twice per second while the job is unfinished.
  pb::JobStatus wait_for_job(const std::string& job_id, const StatusCallback& on_status = {},
                             const std::stop_token& stop = {});
  pb::JobStatus cancel_job(const std::string& job_id, const std::stop_token& stop = {});
  pb::JobList list_jobs(const std::stop_token& stop = {});
  // Predicts a job without running it.
  pb::Prediction plan_job(const pb::JobRequest& request, const std::stop_token& stop = {});

  pb::PutAllocation allocate_put_files(const std::string& job_id, const pb::PutAllocationRequest& request,
                                       const std::stop_token& stop = {});
  pb::JobStatus commit_put(const std::string& job_id, const pb::PutCommitRequest& request,
                           const std::stop_token& stop = {});

  pb::DatasetList list_datasets(const std::stop_token& stop = {});
  // The same, after the workers have confirmed their imported files.
  pb::DatasetList list_checked_datasets(const std::stop_token& stop = {});
  pb::DatasetList find_importing_datasets(const pb::ImportedFile& file, const std::stop_token& stop = {});
  pb::DatasetLayout get_layout(const std::string& name, const std::stop_token& stop = {});
  // Returns false if the dataset with `dataset_id` had lost the name before. The result is right after a lost response.
  bool remove_dataset(const std::string& name, std::uint64_t dataset_id, const std::stop_token& stop = {});
  pb::ExpireResult expire_datasets(pb::ExpireRequest request, const std::stop_token& stop = {});

  pb::ReadLease acquire_lease(const std::string& name, const std::stop_token& stop = {});
  // The result has a manifest only if `update` asks for it.
  pb::ReadLease renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update, const std::stop_token& stop = {});
  void release_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update, const std::stop_token& stop = {});

  pb::NodeList list_nodes(const std::stop_token& stop = {});
  void drain_node(const std::string& name, const std::stop_token& stop = {});
  void undrain_node(const std::string& name, const std::stop_token& stop = {});
  void remove_node(const std::string& name, bool force, const std::stop_token& stop = {});

  pb::CatalogStatus get_catalog_status(const std::stop_token& stop = {});
  void adopt_workers(const pb::AdoptRequest& request, const std::stop_token& stop = {});

  pb::CreatedToken create_token(const std::string& name, const pb::CreateTokenRequest& request,
                                const std::stop_token& stop = {});
  pb::ClientList list_clients(const std::stop_token& stop = {});
  pb::ClientStatus revoke_client(const std::string& name, const std::stop_token& stop = {});

 private:
  std::unique_ptr<LeaderConnection> connection_;
};

// Returns a new job ID that starts with the kind of `request`, such as "sort-3f9c2a7be0d14c55".
std::string generate_job_id(const pb::JobRequest& request);

bool is_job_finished(const pb::JobStatus& status);

}  // namespace pipesort::client
