#include "client/api_client.h"

#include "client/leader_connection.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/wait.h"
#include "util/json.h"
#include "util/random_id.h"

namespace pipesort::client {
namespace {

constexpr Seconds kStatusInterval{0.5};
// Paces the loop if the server ends long polls early.
constexpr Seconds kMinStatusInterval{0.05};

template <typename Message>
Message fetch_message(LeaderConnection& connection, const ApiRequest& request, const std::stop_token& stop) {
  return parse_json<Message>(connection.send(request, stop), UnknownFields::kIgnore);
}

std::string get_job_path(const std::string& job_id) { return "/v1/jobs/" + encode_path_segment(job_id); }
std::string get_dataset_path(const std::string& name) { return "/v1/datasets/" + encode_path_segment(name); }
std::string get_node_path(const std::string& name) { return "/v1/nodes/" + encode_path_segment(name); }
std::string get_lease_path(std::uint64_t lease_id) { return "/v1/leases/" + format_id(lease_id); }

}  // namespace

ApiClient::ApiClient(const ClientConfig& config) : connection_(std::make_unique<LeaderConnection>(config)) {}

ApiClient::~ApiClient() = default;

void ApiClient::set_token(std::string token) { connection_->set_token(std::move(token)); }

void ApiClient::set_connection_reuse(bool is_enabled) { connection_->set_connection_reuse(is_enabled); }

void ApiClient::close_idle_connection() { connection_->close_idle_connection(); }

pb::JobStatus ApiClient::submit_job(pb::JobRequest request, const std::stop_token& stop) {
  if (request.job_id().empty()) request.set_job_id(generate_job_id(request));
  return fetch_message<pb::JobStatus>(*connection_, {"POST", "/v1/jobs", format_json(request)}, stop);
}

pb::JobStatus ApiClient::get_job(const std::string& job_id, const std::stop_token& stop) {
  return fetch_message<pb::JobStatus>(*connection_, {"GET", get_job_path(job_id)}, stop);
}

pb::JobStatus ApiClient::wait_for_job(const std::string& job_id, const StatusCallback& on_status,
                                      const std::stop_token& stop) {
  const std::string path =
      fmt::format("{}?view=summary&wait_seconds={}", get_job_path(job_id), kStatusInterval.count());
  while (true) {
    const Stopwatch stopwatch;
    auto status = fetch_message<pb::JobStatus>(*connection_, {"GET", path}, stop);
    if (is_job_finished(status)) return status;
    if (on_status) on_status(status);
    sleep_for(kMinStatusInterval - Seconds(stopwatch.get_seconds()), stop);
  }
}

pb::JobStatus ApiClient::cancel_job(const std::string& job_id, const std::stop_token& stop) {
  return fetch_message<pb::JobStatus>(*connection_, {"POST", get_job_path(job_id) + "/cancel"}, stop);
}

pb::JobList ApiClient::list_jobs(const std::stop_token& stop) {
  return fetch_message<pb::JobList>(*connection_, {"GET", "/v1/jobs"}, stop);
}

pb::Prediction ApiClient::plan_job(const pb::JobRequest& request, const std::stop_token& stop) {
  return fetch_message<pb::Prediction>(*connection_, {"POST", "/v1/plan", format_json(request), /*is_read_only=*/true},
                                       stop);
}

pb::PutAllocation ApiClient::allocate_put_files(const std::string& job_id, const pb::PutAllocationRequest& request,
                                                const std::stop_token& stop) {
  return fetch_message<pb::PutAllocation>(*connection_,
                                          {.method = "POST",
                                           .path = get_job_path(job_id) + "/allocations",
                                           .json_body = format_json(request),
                                           .needs_ticket = false},
                                          stop);
}

pb::JobStatus ApiClient::commit_put(const std::string& job_id, const pb::PutCommitRequest& request,
                                    const std::stop_token& stop) {
  return fetch_message<pb::JobStatus>(*connection_,
                                      {.method = "POST",
                                       .path = get_job_path(job_id) + "/commit",
                                       .json_body = format_json(request),
                                       .needs_ticket = false},
                                      stop);
}

pb::DatasetList ApiClient::list_datasets(const std::stop_token& stop) {
  return fetch_message<pb::DatasetList>(*connection_, {"GET", "/v1/datasets"}, stop);
}

pb::DatasetList ApiClient::find_importing_datasets(const pb::ImportedFile& file, const std::stop_token& stop) {
  return fetch_message<pb::DatasetList>(
      *connection_, {"POST", "/v1/imported-files/lookup", format_json(file), /*is_read_only=*/true}, stop);
}

pb::DatasetList ApiClient::list_checked_datasets(const std::stop_token& stop) {
  return fetch_message<pb::DatasetList>(*connection_, {"GET", "/v1/datasets?check_imports=true"}, stop);
}

pb::DatasetLayout ApiClient::get_layout(const std::string& name, const std::stop_token& stop) {
  return fetch_message<pb::DatasetLayout>(*connection_, {"GET", get_dataset_path(name) + "/layout"}, stop);
}

bool ApiClient::remove_dataset(const std::string& name, std::uint64_t dataset_id, const std::stop_token& stop) {
  const std::string path = fmt::format("{}?dataset_id={}&request_id={}", get_dataset_path(name), format_id(dataset_id),
                                       format_id(generate_random_id()));
  return !fetch_message<pb::ExpireResult>(*connection_, {"DELETE", path}, stop).removed().empty();
}

pb::ExpireResult ApiClient::expire_datasets(pb::ExpireRequest request, const std::stop_token& stop) {
  request.set_request_id(generate_random_id());
  return fetch_message<pb::ExpireResult>(*connection_, {"POST", "/v1/expire", format_json(request)}, stop);
}

pb::ReadLease ApiClient::acquire_lease(const std::string& name, const std::stop_token& stop) {
  const std::string path =
      fmt::format("{}/leases?format_version={}", get_dataset_path(name), storage::kManifestFormatVersion);
  return fetch_message<pb::ReadLease>(*connection_, {.method = "POST", .path = path, .is_read_only = true}, stop);
}

pb::ReadLease ApiClient::renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update,
                                     const std::stop_token& stop) {
  return fetch_message<pb::ReadLease>(
      *connection_, {"POST", get_lease_path(lease_id) + "/renew", format_json(update), /*is_read_only=*/true}, stop);
}

void ApiClient::release_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update, const std::stop_token& stop) {
  connection_->send({"DELETE", get_lease_path(lease_id), format_json(update), /*is_read_only=*/true}, stop);
}

pb::NodeList ApiClient::list_nodes(const std::stop_token& stop) {
  return fetch_message<pb::NodeList>(*connection_, {"GET", "/v1/nodes"}, stop);
}

void ApiClient::drain_node(const std::string& name, const std::stop_token& stop) {
  connection_->send({"POST", get_node_path(name) + "/drain"}, stop);
}

void ApiClient::undrain_node(const std::string& name, const std::stop_token& stop) {
  connection_->send({"POST", get_node_path(name) + "/undrain"}, stop);
}

void ApiClient::remove_node(const std::string& name, bool force, const std::stop_token& stop) {
  connection_->send({"DELETE", fmt::format("{}?force={}", get_node_path(name), force)}, stop);
}

pb::CatalogStatus ApiClient::get_catalog_status(const std::stop_token& stop) {
  return fetch_message<pb::CatalogStatus>(*connection_, {"GET", "/v1/catalog"}, stop);
}

void ApiClient::adopt_workers(const pb::AdoptRequest& request, const std::stop_token& stop) {
  connection_->send({"POST", "/v1/catalog/adopt", format_json(request)}, stop);
}

pb::CreatedToken ApiClient::create_token(const std::string& name, const pb::CreateTokenRequest& request,
                                         const std::stop_token& stop) {
  return fetch_message<pb::CreatedToken>(
      *connection_, {"POST", "/v1/clients/" + encode_path_segment(name) + "/tokens", format_json(request)}, stop);
}

pb::ClientList ApiClient::list_clients(const std::stop_token& stop) {
  return fetch_message<pb::ClientList>(*connection_, {"GET", "/v1/clients"}, stop);
}

pb::ClientStatus ApiClient::revoke_client(const std::string& name, const std::stop_token& stop) {
  return fetch_message<pb::ClientStatus>(*connection_, {"POST", "/v1/clients/" + encode_path_segment(name) + "/revoke"},
                                         stop);
}

std::string generate_job_id(const pb::JobRequest& request) {
  const google::protobuf::FieldDescriptor* kind = pb::JobRequest::descriptor()->FindFieldByNumber(request.kind_case());
  return fmt::format("{}-{}", kind != nullptr ? kind->name() : "job", format_id(generate_random_id()));
}

bool is_job_finished(const pb::JobStatus& status) {
  return status.state() != pb::JobStatus::queued && status.state() != pb::JobStatus::running;
}

}  // namespace pipesort::client
