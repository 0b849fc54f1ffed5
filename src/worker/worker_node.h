#pragma once

#include <vector>

#include "storage/parity/service.h"
#include "storage/peer_client.h"
#include "storage/peer_service.h"
#include "util/concurrency/mutex.h"
#include "worker/control_link.h"
#include "worker/dataset_commands.h"
#include "worker/disk_identity.h"
#include "worker/hardware_store.h"
#include "worker/link_emulator.h"
#include "worker/load_monitor.h"
#include "worker/peer_memory.h"
#include "worker/root_mounts.h"
#include "worker/round_service.h"
#include "worker/task_table.h"
#include "worker/worker_config.h"

namespace pipesort::worker {

// One worker: its disks, memory, services and tasks, and their connection to the coordinator.
class WorkerNode final : private ControlHandler {
 public:
  // Opens the disks and the listener, and calibrates. Throws InvalidInputError, RefusedError, UnavailableError and
  // CancelledError.
  WorkerNode(WorkerConfig config, TaskFactory factory, const std::stop_token& stop);

  // Serves until `stop` is requested.
  void run(const std::stop_token& stop) { link_.run(stop); }

 private:
  pb::Registration create_registration() override;
  pb::Heartbeat create_heartbeat(bool is_periodic) override;
  void handle_message(pb::CoordinatorMessage message) override;

  WorkerContext create_context(Seconds failure_timeout);
  void report_settled_command(std::uint64_t dataset_id);
  void report_outdated_inventory();
  bool has_resource_limit_ended();
  void start_checking_disks();
  void attach_disk(std::size_t disk_index);
  void fill_inventory(pb::Registration& registration);
  void reclaim_transfer_memory();
  void list_disk_statuses(google::protobuf::RepeatedPtrField<pb::DiskStatus>& statuses);

  const WorkerConfig config_;
  const std::uint64_t incarnation_;
  const std::shared_ptr<MemoryArena> arena_;
  PeerMemory peer_memory_{arena_};
  net::Transport transport_;
  LoadMonitor load_monitor_{transport_, config_.thread_count};
  LinkEmulator link_emulator_{config_.link_file, [this](double rate) { transport_.set_link_rate(rate); }};
  LinkEmulator uplink_emulator_{config_.uplink_file, [this](double rate) { transport_.set_uplink_rate(rate); }};
  io::DiskSet disks_;
  DiskIdentities identities_;
  storage::FileStore store_;
  storage::PeerService peer_service_;
  storage::PeerClient peer_client_;
  storage::PeerClient parity_client_{transport_};
  storage::ParityService parity_service_{transport_};
  RoundService round_service_;
  HardwareStore hardware_;
  RootMounts root_mounts_;
  LeaderStore leaders_;
  ControlLink link_;
  Mutex mutex_;
  // What the next heartbeat has to report.
  std::vector<std::uint64_t> settled_dataset_ids_ GUARDED_BY(mutex_);
  bool has_new_hardware_ GUARDED_BY(mutex_) = false;
  bool is_inventory_outdated_ GUARDED_BY(mutex_) = false;
  // In the interval before the latest periodic heartbeat.
  bool was_resource_limited_ = false;
  // By disk index.
  std::vector<std::atomic<bool>> is_checking_ = std::vector<std::atomic<bool>>(disks_.get_disk_count());
  DatasetCommands commands_{store_, peer_service_, std::bind_front(&WorkerNode::report_settled_command, this),
                            std::bind_front(&WorkerNode::report_outdated_inventory, this)};
  TaskTable tasks_;
};

}  // namespace pipesort::worker
