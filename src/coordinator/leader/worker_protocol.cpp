#include "coordinator/leader/worker_protocol.h"

#include "util/random_id.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

void reject_connection(ClusterState& cluster, ConnectionId connection, const std::string& reason) {
  cluster.term.record_event("", "connection_rejected", reason);
  cluster.membership.remove_connection(connection);
  cluster.term.environment.close_connection(connection);
}

// A copy that no manifest lists is of no concern, and a job confirms its unpublished files by itself.
void record_damaged_files(ClusterState& cluster, const std::string& worker,
                          const google::protobuf::RepeatedPtrField<pb::DamagedFile>& files) {
  for (const pb::DamagedFile& damaged : files) {
    const DatasetPin dataset = cluster.datasets.find_by_id(damaged.dataset_id());
    const pb::DataFile* file = dataset ? dataset->find_file(damaged.file_id()) : nullptr;
    const auto is_damaged = [&](const pb::Replica& replica) {
      return replica.worker() == worker && replica.disk_index() == damaged.disk_index();
    };
    if (file == nullptr || std::ranges::none_of(file->replicas(), is_damaged)) continue;
    if (!cluster.membership.get_damage().record_damage(worker, damaged)) continue;
    cluster.term.record_event("", "corruption_found",
                              fmt::format("worker {} disk {} has a bad block in file {} of dataset {}", worker,
                                          damaged.disk_index(), format_id(file->id()), dataset->get_header().name()));
  }
}

void send_refusal(ClusterState& cluster, ConnectionId connection, const std::string& reason) {
  pb::CoordinatorMessage response;
  response.set_refusal(replace_invalid_utf8(reason));
  cluster.term.environment.send_message(connection, response);
}

void apply_registration(ClusterState& cluster, ConnectionId connection, const pb::Registration& registration) {
  if (const std::optional<std::string> refusal = cluster.lineage.find_refusal(registration)) {
    send_refusal(cluster, connection, *refusal);
    cluster.term.environment.close_connection(connection);
    return;
  }
  const bool is_new = !cluster.membership.get_workers().contains(registration.worker());
  const WorkerInfo* worker = nullptr;
  try {
    worker = &cluster.membership.register_worker(connection, registration);
  } catch (const Error& error) {
    send_refusal(cluster, connection, error.what());
    reject_connection(cluster, connection, error.what());
    return;
  }
  // A new leader must await every worker that a client can have seen, and must recognize a snapshot that lacks one.
  if (is_new) {
    cluster.membership.stage_catalog_version();
    cluster.membership.stage_changed_records();
  }
  cluster.lineage.stage_join(worker->name);
  cluster.term.catalog.commit();
  cluster.utilization.remove_worker(worker->name);
  cluster.tasks.reconcile_tasks(*worker, registration);
  cluster.datasets.reconcile_inventory(registration);
  record_damaged_files(cluster, worker->name, registration.damaged_files());
  // Jobs learn of a restart before anything else can rely on the worker being live.
  cluster.tasks.deliver_losses();
  for (const pb::TaskReport& report : registration.tasks()) cluster.tasks.handle_report(*worker, report);
}

void apply_heartbeat(ClusterState& cluster, ConnectionId connection, const WorkerInfo& worker,
                     const pb::Heartbeat& heartbeat) {
  cluster.membership.apply_heartbeat(connection, heartbeat);
  if (heartbeat.has_inventory() && heartbeat.inventory().worker() == worker.name) {
    cluster.datasets.reconcile_inventory(heartbeat.inventory());
    record_damaged_files(cluster, worker.name, heartbeat.inventory().damaged_files());
  }
  record_damaged_files(cluster, worker.name, heartbeat.damaged_files());
  cluster.utilization.add_heartbeat(worker.name, cluster.term.get_seconds(), heartbeat, worker.hardware, worker.rack);
  for (const std::uint64_t dataset_id : heartbeat.settled_dataset_ids()) {
    cluster.collector.mark_settled(worker.name, dataset_id);
  }
  cluster.datasets.reconcile_writes(worker.name, heartbeat);
  for (const pb::TaskReport& report : heartbeat.tasks()) cluster.tasks.handle_report(worker, report);
}

}  // namespace

void apply_worker_message(ClusterState& cluster, ConnectionId connection, const pb::WorkerMessage& message) {
  const WorkerInfo* worker = cluster.membership.find_worker(connection);
  if (worker == nullptr && message.has_registration()) {
    apply_registration(cluster, connection, message.registration());
  } else if (worker != nullptr && message.has_heartbeat()) {
    apply_heartbeat(cluster, connection, *worker, message.heartbeat());
  } else if (worker != nullptr || !message.has_heartbeat()) {
    reject_connection(cluster, connection, "expected one registration, and then only heartbeats");
  } else {
    // A heartbeat that was in flight when the connection was closed.
    cluster.term.environment.close_connection(connection);
  }
}

void apply_failure_timeouts(ClusterState& cluster) {
  for (const std::string& worker : cluster.membership.detect_failures()) {
    cluster.utilization.remove_worker(worker);
    cluster.tasks.handle_worker_lost(worker);
  }
}

}  // namespace pipesort::coordinator
