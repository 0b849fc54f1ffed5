#include "worker/worker_node.h"

#include <unistd.h>

#include "exchange/exchange_router.h"
#include "plan/pipeline_settings.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/version.h"
#include "worker/node_usage.h"

namespace pipesort::worker {
namespace {

std::vector<std::filesystem::path> list_usable_directories(const io::DiskSet& disks) {
  std::vector<std::filesystem::path> directories;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    if (disks.get_disk(index).is_usable()) directories.push_back(disks.get_disk(index).get_directory());
  }
  return directories;
}

std::vector<std::filesystem::path> list_roots(const WorkerConfig& config) {
  std::vector<std::filesystem::path> roots = config.import_roots;
  roots.insert(roots.end(), config.export_roots.begin(), config.export_roots.end());
  return roots;
}

}  // namespace

WorkerNode::WorkerNode(WorkerConfig config, TaskFactory factory, const std::stop_token& stop)
    : config_(std::move(config)),
      incarnation_(generate_random_id()),
      arena_(std::make_shared<MemoryArena>(plan::get_arena_bytes(get_plannable_memory_bytes(config_)))),
      transport_({.credentials = net::load_credentials(config_.credentials_directory),
                  .listen_address = config_.listen_address,
                  .force_tls = config_.force_tls,
                  .link_bytes_per_second = config_.link_bytes_per_second,
                  .rack = config_.rack,
                  .uplink_state_file = config_.uplink_file.empty() ? "" : config_.uplink_file.string() + ".state",
                  .cpu_count = config_.thread_count}),
      disks_(config_.disks),
      identities_(disks_, stop),
      store_(config_.name, disks_, config_.import_roots),
      peer_service_(transport_, store_, arena_),
      peer_client_(transport_),
      round_service_(transport_),
      hardware_(config_, disks_, *arena_, stop),
      root_mounts_(disks_, list_roots(config_)),
      leaders_([this] { return list_usable_directories(disks_); }),
      link_(transport_, config_.coordinators, leaders_, *this),
      tasks_(
          std::move(factory), [this] { return measure_usage(disks_, transport_); },
          [this] { link_.request_heartbeat(); }) {
  exchange::accept_exchange_connections(transport_);
  // A failover has no time for a slow lookup.
  for (const std::string& address : config_.coordinators) {
    net::get_system_resolver().start_lookup(net::parse_address(address).host);
  }
  spdlog::info("worker_started incarnation={} address={}", format_id(incarnation_),
               net::format_address(transport_.get_listen_address()));
}

pb::Registration WorkerNode::create_registration() {
  net::Address address = config_.advertised_address;
  if (address.port == 0) address.port = transport_.get_listen_address().port;
  pb::Registration registration;
  registration.set_incarnation(incarnation_);
  registration.set_process_id(getpid());
  registration.set_version(get_version());
  registration.set_address(net::format_address(address));
  registration.set_failure_domain(config_.failure_domain);
  registration.set_rack(config_.rack);
  registration.set_host(config_.host_name);
  *registration.mutable_hardware() = hardware_.get_hardware();
  commands_.begin_registration();
  fill_inventory(registration);
  tasks_.collect_reports(TaskTable::ReportScope::kAll, *registration.mutable_tasks());
  return registration;
}

void WorkerNode::fill_inventory(pb::Registration& registration) {
  registration.set_worker(config_.name);
  list_disk_statuses(*registration.mutable_disks());
  for (pb::StoredDataset& dataset : store_.list_datasets()) *registration.add_datasets() = std::move(dataset);
  for (pb::DamagedFile& file : store_.list_damaged_files()) *registration.add_damaged_files() = std::move(file);
  commands_.omit_pending_deletions(registration);
}

pb::Heartbeat WorkerNode::create_heartbeat(bool is_periodic) {
  pb::Heartbeat heartbeat;
  // Tasks come first, so that a report arrives together with the calibration or disk failure that preceded it.
  tasks_.collect_reports(is_periodic ? TaskTable::ReportScope::kRunning : TaskTable::ReportScope::kChanged,
                         *heartbeat.mutable_tasks());
  bool needs_inventory = is_periodic && has_resource_limit_ended();
  {
    const MutexLock lock(mutex_);
    for (const std::uint64_t id : std::exchange(settled_dataset_ids_, {})) heartbeat.add_settled_dataset_ids(id);
    if (std::exchange(has_new_hardware_, false)) *heartbeat.mutable_hardware() = hardware_.get_hardware();
    needs_inventory |= std::exchange(is_inventory_outdated_, false);
  }
  if (needs_inventory) fill_inventory(*heartbeat.mutable_inventory());
  list_disk_statuses(*heartbeat.mutable_disks());
  for (pb::DamagedFile& file : store_.take_newly_damaged_files()) *heartbeat.add_damaged_files() = std::move(file);
  *heartbeat.mutable_usage() = measure_usage(disks_, transport_);
  if (!is_periodic) return heartbeat;
  *heartbeat.mutable_load() = load_monitor_.measure_load(heartbeat.usage());
  for (pb::StoredDataset& dataset : store_.take_changed_datasets())
    *heartbeat.add_changed_datasets() = std::move(dataset);
  for (const std::uint64_t id : peer_service_.list_unfinished_dataset_ids()) heartbeat.add_unfinished_dataset_ids(id);
  reclaim_transfer_memory();
  start_checking_disks();
  return heartbeat;
}

// A read that fails for lack of descriptors makes the leader mark its replica as bad, so that the job uses another one.
// An inventory clears those marks. It follows a heartbeat interval without such a failure, and so the jobs' reports.
bool WorkerNode::has_resource_limit_ended() {
  bool is_limited = false;
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index)
    is_limited |= store_.get_directory(index).take_resource_failure();
  return std::exchange(was_resource_limited_, is_limited) && !is_limited;
}

// A check runs on the thread of the disk's commands, so that none is applied between a disk's scan and its return.
void WorkerNode::start_checking_disks() {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (is_checking_[index]) continue;
    const bool may_return = identities_.may_disk_return(index);
    if (!may_return && !store_.get_directory(index).has_failure()) continue;
    is_checking_[index] = true;
    commands_.post_to_disk(index, [this, index, may_return](const std::stop_token&) {
      may_return ? attach_disk(index) : store_.get_directory(index).recheck_failures();
      is_checking_[index] = false;
    });
  }
}

void WorkerNode::attach_disk(std::size_t disk_index) {
  if (!identities_.try_attach_disk(disk_index, [&] { store_.get_directory(disk_index).scan(); })) return;
  hardware_.add_disk(disk_index);
  const MutexLock lock(mutex_);
  is_inventory_outdated_ = has_new_hardware_ = true;
  link_.request_heartbeat();
}

// A caller that is paused or cut off holds buffers indefinitely. It may keep them until something else needs the
// memory.
void WorkerNode::reclaim_transfer_memory() {
  if (peer_service_.take_memory_shortage() || arena_->has_waiting_allocation() || parity_service_.has_accumulator()) {
    net::close_stalled_callers(transport_, static_cast<int>(kWorkerHeartbeatsPerTimeout * link_.get_timeout_factor()));
  }
}

void WorkerNode::handle_message(pb::CoordinatorMessage message) {
  const std::chrono::milliseconds failure_timeout(message.failure_timeout_ms());
  if (message.has_active_leases()) peer_service_.set_active_leases(message.active_leases());
  if (message.has_listed_tokens()) {
    net::TokenSet tokens;
    for (const pb::ListedToken& token : message.listed_tokens().tokens())
      tokens.emplace(token.name(), token.token_id());
    net::set_listed_tokens(transport_, std::move(tokens));
  }
  peer_service_.handle_leader_message();
  commands_.set_catalog_id(message.catalog_id());
  for (pb::TaskSpec& spec : *message.mutable_start_tasks()) {
    tasks_.start_task(std::move(spec), create_context(failure_timeout));
  }
  for (const pb::TaskUpdate& update : message.update_tasks()) tasks_.update_task(update);
  for (const std::uint64_t task_id : message.release_task_ids()) tasks_.release_task(task_id);
  for (const pb::DatasetCommand& command : message.dataset_commands()) commands_.submit_command(command);
}

WorkerContext WorkerNode::create_context(Seconds failure_timeout) {
  WorkerContext context;
  context.name = config_.name;
  context.incarnation = incarnation_;
  context.storage = {arena_, &transport_, &peer_client_, &store_, &parity_client_, failure_timeout};
  context.disks = &disks_;
  context.peer_memory = &peer_memory_;
  context.round_service = &round_service_;
  context.parity_service = &parity_service_;
  context.hardware = hardware_.get_hardware();
  context.import_roots = config_.import_roots;
  context.export_roots = config_.export_roots;
  context.s3 = config_.s3;
  context.require_mounted_root = std::bind_front(&RootMounts::require_mounted, &root_mounts_);
  const auto change_hardware = [this](auto change, const pb::NodeHardware& hardware) {
    (hardware_.*change)(hardware);
    const MutexLock lock(mutex_);
    has_new_hardware_ = true;
    link_.request_heartbeat();
  };
  context.abort_incoming_writes = std::bind_front(&storage::PeerService::abort_writes, &peer_service_);
  context.store_hardware = std::bind_front(change_hardware, &HardwareStore::store_hardware);
  context.set_network_rates = std::bind_front(change_hardware, &HardwareStore::set_network_rates);
  return context;
}

void WorkerNode::report_settled_command(std::uint64_t dataset_id) {
  const MutexLock lock(mutex_);
  settled_dataset_ids_.push_back(dataset_id);
  link_.request_heartbeat();
}

void WorkerNode::report_outdated_inventory() {
  const MutexLock lock(mutex_);
  is_inventory_outdated_ = true;
  link_.request_heartbeat();
}

void WorkerNode::list_disk_statuses(google::protobuf::RepeatedPtrField<pb::DiskStatus>& statuses) {
  identities_.detect_unmounted_disks();
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    *statuses.Add() = identities_.get_disk_status(index);
  }
}

}  // namespace pipesort::worker
