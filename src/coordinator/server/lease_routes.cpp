#include "coordinator/server/lease_routes.h"

#include "record/key_field.h"
#include "storage/files/manifest_layout.h"
#include "storage/replica_signature.h"
#include "util/hex.h"
#include "util/json.h"
#include "util/random_id.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

// Bounds the events that one request adds to the audit log.
constexpr int kMaxReadTotalCount = 1024;

std::string get_holder_name(const net::ClientIdentity& client) { return client.is_administrator() ? "" : client.name; }

HttpResponse respond_with_lease(LeaderState& state, const net::ClientIdentity& client, pb::ReadLease lease) {
  const std::optional<LeaseInfo> info = state.call(&Coordinator::find_lease, lease.lease_id());
  if (info && lease.has_manifest()) storage::sign_readable_replicas(client, info->grant, *lease.mutable_manifest());
  return {format_json(lease)};
}

// A reader of format version 1 ignores the version and the types, and would compare typed keys as bytes.
constexpr std::uint64_t kTypedKeyFormatVersion = 2;

HttpResponse acquire_lease(LeaderState& state, const HttpRequest& request) {
  const std::uint64_t format_version =
      request.query.contains("format_version") ? parse_count(request.query.at("format_version")) : 1;
  pb::ReadLease lease =
      state.call(&Coordinator::acquire_lease, request.path_parameter, get_holder_name(request.client));
  const pb::DatasetHeader& header = lease.manifest().header();
  const auto require_version = [&](std::uint64_t min_version, std::string_view feature) {
    if (format_version >= min_version) return;
    state.call(&Coordinator::release_lease, lease.lease_id());
    throw InvalidInputError("dataset {} has {}: upgrade the client, or pass format_version={}", header.name(), feature,
                            min_version);
  };
  if (storage::is_compressed(lease.manifest())) require_version(storage::kCompressedFormatVersion, "compressed files");
  if (!std::ranges::all_of(record::convert_key_fields(header.key()), &record::KeyField::is_plain)) {
    require_version(kTypedKeyFormatVersion, "typed keys");
  }
  request.audit.add_field("dataset_id", format_id(header.dataset_id()));
  request.audit.add_field("lease_id", format_id(lease.lease_id()));
  return respond_with_lease(state, request.client, std::move(lease));
}

// Returns the request's body, after auditing the reads in it. Throws PermissionError for the lease of another client.
pb::LeaseUpdate accept_update(LeaderState& state, const HttpRequest& request, std::uint64_t lease_id) {
  auto update = parse_json<pb::LeaseUpdate>(request.body.empty() ? "{}" : request.body);
  if (update.reads_size() > kMaxReadTotalCount) {
    throw InvalidInputError("reads has size={}, expected at most {}", update.reads_size(), kMaxReadTotalCount);
  }
  const std::optional<LeaseInfo> lease = state.call(&Coordinator::find_lease, lease_id);
  if (lease && !request.client.is_administrator()) {
    if (lease->client_name != request.client.name) {
      throw net::PermissionError("client {} does not hold lease_id={}", request.client.name, format_id(lease_id));
    }
    request.client.require_access(net::Access::kRead, "dataset", lease->dataset_name);
  }
  for (const pb::ReadTotal& total : update.reads()) {
    net::AuditRecord record(&request.client, request.client_host, "report_reads");
    record.add_field("datasets", lease ? lease->dataset_name : "");
    record.add_field("lease_id", format_id(lease_id));
    if (!total.local_user().empty()) record.add_field("local_user", total.local_user());
    record.add_field("record_count", std::to_string(total.record_count()));
    record.add_field("byte_count", std::to_string(total.byte_count()));
    record.log_success();
  }
  return update;
}

HttpResponse renew_lease(LeaderState& state, const HttpRequest& request) {
  const std::uint64_t lease_id = parse_id("lease_id", request.path_parameter);
  const pb::LeaseUpdate update = accept_update(state, request, lease_id);
  return respond_with_lease(state, request.client, state.call(&Coordinator::renew_lease, lease_id, update));
}

HttpResponse release_lease(LeaderState& state, const HttpRequest& request) {
  const std::uint64_t lease_id = parse_id("lease_id", request.path_parameter);
  accept_update(state, request, lease_id);
  state.call(&Coordinator::release_lease, lease_id);
  return {"{}"};
}

}  // namespace

std::vector<Route> create_lease_routes(LeaderState& state) {
  return {{"POST", "/v1/datasets/{name}/leases", std::bind_front(acquire_lease, std::ref(state)), {"format_version"}},
          {"POST", "/v1/leases/{lease_id}/renew", std::bind_front(renew_lease, std::ref(state))},
          {"DELETE", "/v1/leases/{lease_id}", std::bind_front(release_lease, std::ref(state))}};
}

std::uint64_t parse_id(std::string_view parameter, const std::string& text) {
  const std::optional<std::uint64_t> id = parse_hex_number(text);
  if (!id) throw InvalidInputError("{}={} is not a hex number", parameter, text);
  return *id;
}

}  // namespace pipesort::coordinator
