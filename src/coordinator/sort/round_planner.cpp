#include "coordinator/sort/round_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/health/slow_parts.h"
#include "coordinator/sort/rebuilt_input.h"
#include "coordinator/sort/small_sort.h"
#include "coordinator/tasks/worker_selection.h"
#include "util/median.h"
#include "util/natural_order.h"

namespace pipesort::coordinator {
namespace {

// A fault elsewhere can fail the tasks of many members, so only failures beyond the median count against a worker.
constexpr std::uint32_t kScanOnlyFailureCount = 2;
constexpr std::uint32_t kAvoidedFailureCount = 3;
// One crash may be an accident. A second one costs the job another round, and is likely to repeat.
constexpr std::uint32_t kAvoidedLossCount = 2;
// A slow sender is planned to use this part of its rate, because it would delay all others if it ended last.
constexpr double kSlowSenderUtilization = 0.8;
// Of a member's processor time in a distribution round, the part for scanning and sending.
constexpr double kScanCpuFraction = 0.6;

// Rebuilding all input of one worker takes at most this part of a scan in a large cluster.
constexpr double kMaxCheapRebuildFraction = 0.05;

// Returns what a worker can send while each of the others sends `typical_bytes` in `seconds`.
double estimate_sendable_bytes(const pb::Slowness& slowness, double typical_bytes, double seconds) {
  return kSlowSenderUtilization * (slowness.part() == pb::Slowness::link
                                       ? slowness.bytes_per_second() * seconds
                                       : typical_bytes * get_pace(slowness) / kScanCpuFraction);
}

bool has_slow_disk(const DiskIdSet& slow_disks, const std::string& name) {
  return std::ranges::count(slow_disks, name, &DiskId::first) > 0;
}

class MemberChooser {
 public:
  MemberChooser(const SortParameters& parameters, const Membership& membership, const WorkerFaultMap& faults)
      : parameters_(parameters),
        membership_(membership),
        workers_(membership.get_workers()),
        faults_(faults),
        median_failure_count_(find_median_count(&pb::WorkerFaults::failed_task_count)),
        median_loss_count_(find_median_count(&pb::WorkerFaults::lost_count)),
        protections_(list_protections(parameters.inputs, workers_,
                                      [this](std::uint64_t file_id, const pb::Replica& replica) {
                                        return is_replica_usable(workers_, file_id, replica) &&
                                               !is_unreliable_holder(replica.worker());
                                      })),
        fallback_protections_(
            list_protections(parameters.inputs, workers_, [this](std::uint64_t file_id, const pb::Replica& replica) {
              return is_replica_usable(workers_, file_id, replica) && !has_excess_losses(replica.worker());
            })) {}

  // Lets slow workers keep some of the files that parity would replace. Call it before the other functions.
  void choose_slow_senders(double scan_seconds) {
    const auto worker_count = static_cast<double>(list_writable_workers(workers_).size());
    const double typical_bytes = parameters_.shape.get_input_bytes() / worker_count;
    // A starved processor usually recovers, and a large cluster quickly rebuilds what is left when the round ends.
    const bool is_rebuild_cheap = parameters_.shape.input_column_count <= kMaxCheapRebuildFraction * worker_count;
    const DiskIdSet slow_disks = select_slow_disks(workers_);
    std::map<std::string_view, double> free_bytes;
    for (const auto& [name, worker] : workers_) {
      if (!membership_.is_connected(name) || is_faulty_holder(worker)) continue;
      if (worker.slowness) {
        free_bytes[name] = worker.slowness->part() == pb::Slowness::cpu && is_rebuild_cheap
                               ? HUGE_VAL
                               : estimate_sendable_bytes(*worker.slowness, typical_bytes, scan_seconds);
      } else if (get_faults(name).was_slow() && !has_slow_disk(slow_disks, name)) {
        // It has recovered.
        free_bytes[name] = HUGE_VAL;
      }
    }
    const auto get_bytes = [&](const pb::DataFile& file) {
      return static_cast<double>(file.record_count() * parameters_.shape.get_input_record_size());
    };
    std::vector<const pb::DataFile*> rebuilt_files;
    for (const SortFile& entry : parameters_.files) {
      const std::vector<const std::string*> holders = list_holders(entry);
      if (holders.empty()) rebuilt_files.push_back(entry.file);
      if (holders.size() == 1 && free_bytes.contains(*holders[0])) free_bytes[*holders[0]] -= get_bytes(*entry.file);
    }
    for (const pb::DataFile* file : rebuilt_files) {
      const auto replica = std::ranges::find_if(file->replicas(), [&](const pb::Replica& candidate) {
        return free_bytes.contains(candidate.worker()) && free_bytes.at(candidate.worker()) >= get_bytes(*file) &&
               is_replica_usable(workers_, file->id(), candidate);
      });
      if (replica == file->replicas().end()) continue;
      free_bytes.at(replica->worker()) -= get_bytes(*file);
      slow_senders_[file] = &replica->worker();
    }
  }

  // The result includes a worker that accepts data. Its order is that in which other jobs place their input, so that
  // ordered input stays on its workers.
  std::set<std::string, NaturalLess> choose_members() const {
    std::set<std::string, NaturalLess> names;
    std::vector<const WorkerInfo*> candidates = list_writable_workers(workers_);
    std::erase_if(candidates, [this](const WorkerInfo* worker) { return is_avoided(*worker); });
    for (const WorkerInfo* worker : list_needed_members(parameters_, workers_, candidates)) names.insert(worker->name);
    if (names.empty()) {
      names.insert(
          std::ranges::find_if(workers_, [](const auto& entry) { return entry.second.accepts_data(); })->first);
    }
    for (const SortFile& entry : parameters_.files) {
      const std::vector<const std::string*> holders = list_holders(entry);
      if (holders.empty()) continue;
      if (std::ranges::any_of(holders, [&](const std::string* name) { return names.contains(*name); })) continue;
      names.insert(**std::ranges::max_element(
          holders, {}, [this](const std::string* name) { return membership_.is_connected(*name); }));
    }
    return names;
  }

  // Returns the workers with a usable replica. One with a bad replica may have more, each of which would cost a round
  // to discover, so it is listed only if there is no other. No unreliable holder is listed if parity can replace it.
  std::vector<const std::string*> list_holders(const SortFile& entry) const {
    const pb::DataFile& file = *entry.file;
    if (const auto sender = slow_senders_.find(&file); sender != slow_senders_.end()) return {sender->second};
    std::vector<const std::string*> holders;
    for (const pb::Replica& replica : file.replicas()) {
      if (is_replica_usable(workers_, file.id(), replica)) holders.push_back(&replica.worker());
    }
    for (const auto get_fault :
         {&pb::WorkerFaults::has_bad_replica, &pb::WorkerFaults::was_slow, &pb::WorkerFaults::has_sent_late}) {
      const auto has_fault = [&](const std::string* name) { return (get_faults(*name).*get_fault)(); };
      if (!std::ranges::all_of(holders, has_fault)) std::erase_if(holders, has_fault);
    }
    const auto is_unreliable = [this](const std::string* name) { return is_unreliable_holder(*name); };
    if (std::ranges::all_of(holders, is_unreliable) && protections_[entry.input_index].can_rebuild(file.id()))
      return {};
    // One eviction can hit the healthy end of a link. If parity cannot replace all unreliable holders, it replaces
    // those that have left repeatedly.
    const auto has_left_repeatedly = [this](const std::string* name) { return has_excess_losses(*name); };
    if (std::ranges::all_of(holders, has_left_repeatedly) &&
        fallback_protections_[entry.input_index].can_rebuild(file.id()))
      return {};
    return holders;
  }

  bool is_unfit_receiver(const std::string& name) const {
    return has_excess_failures(name, kScanOnlyFailureCount) || get_faults(name).was_slow();
  }

 private:
  std::uint32_t find_median_count(std::uint32_t (pb::WorkerFaults::*get_count)() const) const {
    std::vector<std::uint32_t> counts;
    for (const auto& [name, worker] : workers_) {
      if (worker.accepts_data()) counts.push_back((get_faults(name).*get_count)());
    }
    return find_median(std::move(counts));
  }

  const pb::WorkerFaults& get_faults(const std::string& name) const {
    const auto entry = faults_.find(name);
    return entry == faults_.end() ? pb::WorkerFaults::default_instance() : entry->second;
  }

  bool has_excess_losses(const std::string& name) const {
    return get_faults(name).lost_count() >= median_loss_count_ + kAvoidedLossCount;
  }

  bool has_excess_failures(const std::string& name, std::uint32_t excess_count) const {
    return get_faults(name).failed_task_count() >= median_failure_count_ + excess_count || has_excess_losses(name);
  }

  bool is_likely_to_leave(const WorkerInfo& worker) const {
    return has_excess_failures(worker.name, kAvoidedFailureCount) ||
           get_faults(worker.name).evicted_incarnation() == worker.incarnation;
  }

  bool is_avoided(const WorkerInfo& worker) const {
    return !membership_.is_connected(worker.name) || is_likely_to_leave(worker) || get_faults(worker.name).was_slow();
  }

  bool is_faulty_holder(const WorkerInfo& worker) const {
    const pb::WorkerFaults& faults = get_faults(worker.name);
    return faults.has_bad_replica() || faults.has_sent_late() || is_likely_to_leave(worker);
  }

  bool is_unreliable_holder(const std::string& name) const {
    return get_faults(name).was_slow() || is_faulty_holder(workers_.at(name));
  }

  const SortParameters& parameters_;
  const Membership& membership_;
  const WorkerMap& workers_;
  const WorkerFaultMap& faults_;
  const std::uint32_t median_failure_count_;
  const std::uint32_t median_loss_count_;
  // Without the unreliable holders.
  const std::vector<Protection> protections_;
  // Without the holders that have excess losses.
  const std::vector<Protection> fallback_protections_;
  // The workers that scan these files although they are slow.
  std::map<const pb::DataFile*, const std::string*> slow_senders_;
};

void choose_scan_only_members(const MemberChooser& chooser, const WorkerMap& workers, pb::RoundPlan& plan) {
  const auto accepts_data = [&](const pb::RoundMember& member) { return workers.at(member.worker()).accepts_data(); };
  const bool has_healthy_receiver = std::ranges::any_of(plan.members(), [&](const pb::RoundMember& member) {
    return accepts_data(member) && !chooser.is_unfit_receiver(member.worker());
  });
  for (int index = 0; index < plan.members_size(); ++index) {
    const pb::RoundMember& member = plan.members(index);
    if (!accepts_data(member) || (has_healthy_receiver && chooser.is_unfit_receiver(member.worker()))) {
      plan.add_scan_only_member_indexes(index);
    }
  }
}

pb::OutputCandidate make_candidate(std::span<const DiskLocation> locations) {
  pb::OutputCandidate candidate;
  for (const DiskLocation& location : locations) {
    pb::OutputTarget& target = *candidate.add_targets();
    target.set_member_index(location.node_index);
    target.set_disk_index(location.disk_index);
  }
  return candidate;
}

}  // namespace

pb::RoundPlan plan_round(const SortParameters& parameters, const Membership& membership, const WorkerFaultMap& faults,
                         double slow_scan_seconds) {
  MemberChooser chooser(parameters, membership, faults);
  if (slow_scan_seconds > 0) chooser.choose_slow_senders(slow_scan_seconds);
  pb::RoundPlan plan;
  std::map<std::string, std::uint32_t> member_indexes;
  for (const std::string& name : chooser.choose_members()) {
    const WorkerInfo& worker = membership.get_workers().at(name);
    member_indexes[name] = plan.members_size();
    pb::RoundMember& member = *plan.add_members();
    member.set_worker(name);
    member.set_address(worker.address);
    member.set_incarnation(worker.incarnation);
  }
  choose_scan_only_members(chooser, membership.get_workers(), plan);

  std::vector<pb::RebuiltShare> lost_files;
  std::vector<std::size_t> file_indexes;
  std::vector<std::vector<std::uint32_t>> holder_indexes;
  for (const SortFile& entry : parameters.files) {
    std::vector<std::uint32_t> indexes;
    for (const std::string* name : chooser.list_holders(entry)) {
      if (const auto member = member_indexes.find(*name); member != member_indexes.end()) {
        indexes.push_back(member->second);
      }
    }
    plan.add_files()->mutable_holder_indexes()->Add(indexes.begin(), indexes.end());
    if (indexes.empty()) {
      lost_files.push_back(make_whole_share(parameters, plan.files_size() - 1));
      continue;
    }
    file_indexes.push_back(plan.files_size() - 1);
    holder_indexes.push_back(std::move(indexes));
  }
  assign_rebuilders(parameters, membership.get_workers(), lost_files, plan);
  assign_owners(parameters, file_indexes, holder_indexes, plan);
  return plan;
}

bool has_irreplaceable_input(const SortParameters& parameters, const WorkerMap& workers,
                             const std::set<std::string>& names) {
  const auto is_usable = [&](std::uint64_t file_id, const pb::Replica& replica) {
    return !names.contains(replica.worker()) && is_replica_usable(workers, file_id, replica);
  };
  const std::vector<Protection> protections = list_protections(parameters.inputs, workers, is_usable);
  return std::ranges::any_of(parameters.files, [&](const SortFile& entry) {
    return std::ranges::none_of(entry.file->replicas(), std::bind_front(is_usable, entry.file->id())) &&
           !protections[entry.input_index].can_rebuild(entry.file->id());
  });
}

void exclude_full_disks(const DiskIdSet& full_disks, const WorkerMap& workers, pb::RoundPlan& plan) {
  for (const std::uint32_t index : list_receiver_indexes(plan)) {
    pb::RoundMember& member = *plan.mutable_members(static_cast<int>(index));
    for (const std::uint32_t disk_index : list_output_disks(member, workers)) {
      if (full_disks.contains({member.worker(), disk_index})) member.add_full_disk_indexes(disk_index);
    }
    if (list_output_disks(member, workers).empty()) plan.add_scan_only_member_indexes(index);
  }
  std::ranges::sort(*plan.mutable_scan_only_member_indexes());
}

std::vector<std::uint32_t> list_output_disks(const pb::RoundMember& member, const WorkerMap& workers) {
  DiskIdSet full_disks;
  for (const std::uint32_t disk_index : member.full_disk_indexes()) full_disks.emplace(member.worker(), disk_index);
  return workers.at(member.worker()).list_writable_disks(full_disks);
}

std::vector<std::uint32_t> list_receiver_indexes(const pb::RoundPlan& plan) {
  std::set<std::uint32_t> excluded(plan.scan_only_member_indexes().begin(), plan.scan_only_member_indexes().end());
  excluded.insert(plan.lost_member_indexes().begin(), plan.lost_member_indexes().end());
  std::vector<std::uint32_t> indexes(plan.members_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](std::uint32_t index) { return excluded.contains(index); });
  return indexes;
}

std::vector<const WorkerInfo*> list_receivers(const pb::RoundPlan& plan, const WorkerMap& workers) {
  std::vector<const WorkerInfo*> receivers;
  for (const std::uint32_t index : list_receiver_indexes(plan)) {
    receivers.push_back(&workers.at(plan.members(static_cast<int>(index)).worker()));
  }
  return receivers;
}

const pb::Replica& get_replica_on(const pb::DataFile& file, const std::string& worker) {
  const auto replica = std::ranges::find(file.replicas(), worker, &pb::Replica::worker);
  return replica != file.replicas().end() ? *replica : pb::Replica::default_instance();
}

void assign_owners(const SortParameters& parameters, std::span<const std::size_t> file_indexes,
                   std::span<const std::vector<std::uint32_t>> candidates, pb::RoundPlan& plan) {
  std::vector<OwnableFile> files(file_indexes.size());
  for (std::size_t index = 0; index < files.size(); ++index) {
    const pb::DataFile& file = *parameters.files[file_indexes[index]].file;
    files[index].byte_count = file.record_count() * parameters.shape.get_input_record_size();
    for (const std::uint32_t member_index : candidates[index]) {
      const std::string& worker = plan.members(static_cast<int>(member_index)).worker();
      files[index].holders.push_back({member_index, get_replica_on(file, worker).disk_index()});
    }
  }
  const std::vector<std::size_t> choices = assign_file_owners(files);
  for (std::size_t index = 0; index < files.size(); ++index) {
    plan.mutable_files(static_cast<int>(file_indexes[index]))->set_owner_index(candidates[index][choices[index]]);
  }
}

std::vector<std::vector<pb::OutputCandidate>> plan_output_candidates(const pb::RoundPlan& plan,
                                                                     const WorkerMap& workers,
                                                                     std::uint32_t replica_count) {
  std::vector<PlacementNode> nodes(plan.members_size());
  const std::vector<std::uint32_t> receiver_indexes = list_receiver_indexes(plan);
  for (const std::uint32_t index : receiver_indexes) {
    const pb::RoundMember& member = plan.members(static_cast<int>(index));
    nodes[index] = {.name = member.worker(),
                    .failure_domain = workers.at(member.worker()).failure_domain,
                    .disk_indexes = list_output_disks(member, workers),
                    .rack = workers.at(member.worker()).rack};
  }
  const ReplicaPlacement placement(std::move(nodes));
  std::vector<std::vector<pb::OutputCandidate>> candidates(plan.members_size());
  for (const std::uint32_t index : receiver_indexes) {
    for (std::size_t file_index = 0; file_index < placement.get_nodes()[index].disk_indexes.size(); ++file_index) {
      candidates[index].push_back(make_candidate(placement.place_file(index, file_index, replica_count)));
    }
  }
  return candidates;
}

}  // namespace pipesort::coordinator
