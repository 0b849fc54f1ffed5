#include "coordinator/core/worker_identities.h"

#include <algorithm>
#include <utility>

#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxSupersededIncarnationCount = 8;

// Disks that have never seen a leader, at the worker's address, are the new disks of the same machine.
bool is_other_machine(const WorkerInfo& worker, const pb::Registration& registration) {
  return std::ranges::any_of(worker.disks, &pb::DiskStatus::disk_id) && !has_common_disk(worker, registration) &&
         registration.incarnation() != worker.incarnation &&
         (registration.address() != worker.address || !registration.known_leaders().empty());
}

}  // namespace

bool has_common_disk(const WorkerInfo& worker, const pb::Registration& registration) {
  return std::ranges::any_of(registration.disks(), [&](const pb::DiskStatus& disk) {
    return disk.disk_id() != 0 && std::ranges::count(worker.disks, disk.disk_id(), &pb::DiskStatus::disk_id) > 0;
  });
}

// A restart has the address or a disk of the live worker, but so may a second machine. It is therefore accepted only
// after the connection has closed, or has missed several heartbeats, as that of a crashed machine does.
void WorkerIdentities::check_name_conflict(const pb::Registration& registration, bool is_responsive) {
  const std::string& name = registration.worker();
  OtherProcesses& others = processes_[name];
  if (std::ranges::count(others.superseded_incarnations, registration.incarnation()) > 0) {
    throw RefusedError("worker {} at address={} has incarnation={}, but another process with this name is live", name,
                       registration.address(), format_id(registration.incarnation()));
  }
  WorkerInfo& holder = table_.get_worker(name);
  // The records of releases up to 0.4.1 have no disk IDs.
  const bool has_unknown_disks = !holder.is_live && std::ranges::none_of(holder.disks, &pb::DiskStatus::disk_id);
  if (has_common_disk(holder, registration) || has_unknown_disks || registration.address() == holder.address) {
    if (!is_responsive || registration.incarnation() == holder.incarnation) return;
    holder.refused_incarnation = registration.incarnation();
  }
  throw RefusedError(
      "the worker at address={} has name={}, which the live worker at address={} uses: set a unique name",
      registration.address(), name, holder.address);
}

bool WorkerIdentities::assign_name(WorkerInfo& worker, const pb::Registration& registration) {
  const std::string& name = registration.worker();
  if (is_other_machine(worker, registration)) {
    worker.displaced_address = worker.address;
    term_.record_event("", "worker_displaced",
                       fmt::format("worker {} at address={} has none of the disks that it had at address={}", name,
                                   registration.address(), worker.address));
  }
  const std::uint64_t incarnation = registration.incarnation();
  OtherProcesses& others = processes_[name];
  worker.refused_incarnation = 0;
  std::erase(others.superseded_incarnations, incarnation);
  const std::uint64_t previous = std::exchange(worker.incarnation, incarnation);
  const std::string description =
      fmt::format("worker {} at address={} has incarnation={}", name, registration.address(), format_id(incarnation));
  if (previous == 0 || previous == incarnation) {
    term_.record_event("", previous == 0 ? "worker_registered" : "worker_reconnected", description);
    return false;
  }
  term_.record_event("", "worker_restarted", description);
  others.supersede_incarnation(previous);
  return true;
}

void WorkerIdentities::handle_heartbeat(const std::string& name) {
  WorkerInfo& worker = table_.get_worker(name);
  if (worker.refused_incarnation == 0) return;
  processes_[name].supersede_incarnation(std::exchange(worker.refused_incarnation, 0));
  table_.changed_names.insert(name);
}

void WorkerIdentities::OtherProcesses::supersede_incarnation(std::uint64_t incarnation) {
  superseded_incarnations.push_back(incarnation);
  if (superseded_incarnations.size() > kMaxSupersededIncarnationCount) superseded_incarnations.pop_front();
}

void WorkerIdentities::load_record(const pb::WorkerRecord& record) {
  const auto& incarnations = record.superseded_incarnations();
  processes_[record.name()].superseded_incarnations.assign(incarnations.begin(), incarnations.end());
}

void WorkerIdentities::fill_record(pb::WorkerRecord& record) {
  const std::deque<std::uint64_t>& incarnations = processes_[record.name()].superseded_incarnations;
  record.mutable_superseded_incarnations()->Add(incarnations.begin(), incarnations.end());
}

}  // namespace pipesort::coordinator
