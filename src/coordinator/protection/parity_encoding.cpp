#include "coordinator/protection/parity_encoding.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/racks.h"
#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/protection/parity_coverage.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/codec.h"
#include "storage/parity/topology.h"

namespace pipesort::coordinator {
namespace {

// Each attempt encodes only what the previous one has left. One that a lost sender ends after some progress is free.
constexpr int kMaxEncodingAttemptCount = 4;

// Adds accumulators from the racks that have the fewest of `nodes`, until wide groups can survive the loss of a rack.
void add_accumulators_of_other_racks(const ReplicaPlacement& placement, const WorkerMap& workers,
                                     std::map<std::string, ParityNode>& nodes) {
  std::vector<const WorkerInfo*> members;
  std::map<std::string_view, int> rack_sizes;
  for (const auto& [name, node] : nodes) ++rack_sizes[members.emplace_back(node.worker)->rack];
  std::multimap<int, const PlacementNode*> candidates;
  for (const PlacementNode& node : placement.get_nodes()) {
    if (!nodes.contains(node.name)) candidates.emplace(rack_sizes[node.rack]++, &node);
  }
  for (const auto& [rack_size, node] : candidates) {
    if (plan::can_spread_over_racks(list_locations(members))) return;
    nodes[node->name] = {members.emplace_back(&workers.at(node->name)), node->disk_indexes};
  }
}

// Returns the senders, and as many further accumulators as give the rings enough failure domains. More would only
// spread the units over more rows.
std::vector<ParityNode> choose_nodes(const PendingUnits& pending, const ReplicaPlacement& placement,
                                     const WorkerMap& workers, const pb::DatasetHeader& header) {
  std::map<std::string, ParityNode> nodes;
  for (const auto& [name, bytes] : pending.bytes_by_worker) nodes[name] = {&workers.at(name), {}, bytes};
  std::set<std::string_view> accumulator_domains;
  for (const bool adds_senders : {true, false}) {
    for (const PlacementNode& node : placement.get_nodes()) {
      if (nodes.contains(node.name) != adds_senders) continue;
      const bool is_needed = accumulator_domains.size() < storage::kMinRingDomainCount &&
                             !accumulator_domains.contains(node.failure_domain);
      if (!adds_senders && !is_needed) continue;
      accumulator_domains.insert(node.failure_domain);
      nodes[node.name].worker = &workers.at(node.name);
      nodes[node.name].disk_indexes = node.disk_indexes;
    }
  }
  if (can_parity_survive_rack_loss(workers, get_rack_policy(header)))
    add_accumulators_of_other_racks(placement, workers, nodes);
  std::vector<ParityNode> list;
  list.reserve(nodes.size());
  const DiskIdSet slow_disks = select_slow_disks(workers);
  for (auto& [name, node] : nodes) {
    std::vector<std::uint32_t> fast_indexes;
    for (const std::uint32_t index : node.disk_indexes) {
      if (!slow_disks.contains({name, index})) fast_indexes.push_back(index);
    }
    if (!fast_indexes.empty()) node.disk_indexes = std::move(fast_indexes);
    list.push_back(std::move(node));
  }
  return list;
}

// Several layouts spread the rebuilding of a node over several rings. A file that spans many would leave no failure
// domain outside its groups, so only many files get many layouts.
pb::ParityPlan make_encoding_plan(const std::vector<ParityNode>& nodes, const pb::DatasetHeader& header,
                                  const PendingUnits& pending) {
  std::uint32_t max_layout_count = plan::kPreferredSegmentCount;
  for (const auto& [disk, file_count] : pending.file_counts) max_layout_count = std::max(max_layout_count, file_count);
  pb::ParityPlan plan = make_parity_plan(nodes, get_rack_policy(header));
  plan.set_dataset_id(header.dataset_id());
  plan.set_record_size(header.record_size());
  plan.set_unit_record_count(header.parity_unit_record_count());
  plan::choose_parity_segments(pending.byte_count / header.record_size(), plan, max_layout_count);
  for (int index = 0; index < plan.members_size(); ++index) {
    plan.mutable_members(index)->set_worker(nodes[index].worker->name);
    plan.mutable_members(index)->set_address(nodes[index].worker->address);
  }
  return plan;
}

// Adds the parity files to `space`.
SpaceRequirement plan_space(const std::vector<ParityNode>& nodes, const pb::DatasetHeader& header,
                            std::uint64_t byte_count, SpaceRequirement space) {
  const std::vector<double> parity_bytes = estimate_parity_bytes(nodes, get_rack_policy(header));
  std::set<std::string_view> domains;
  for (const ParityNode& node : nodes) domains.insert(node.worker->failure_domain);
  const std::uint32_t layout_count =
      plan::count_parity_layouts(nodes.size(), domains.size(), byte_count, storage::get_parity_unit_size(header));
  const std::size_t file_count = storage::kMaxParityCount * std::max(layout_count, storage::kGroupsPerLayout);
  for (std::uint32_t index = 0; index < nodes.size(); ++index) {
    const ParityNode& node = nodes[index];
    if (node.disk_indexes.empty()) continue;
    for (std::size_t file_index = 0; file_index < file_count; ++file_index) {
      pb::Replica replica;
      replica.set_worker(node.worker->name);
      replica.set_disk_index(storage::choose_parity_disk(
          node.disk_indexes, index, file_index / storage::kMaxParityCount, file_index % storage::kMaxParityCount));
      add_required_space(space, replica, static_cast<std::uint64_t>(parity_bytes[index]) / file_count);
    }
  }
  return space;
}

// Returns `plan` as the common fields of tasks that have the same kind as those in `specs`.
CommonSpecPointer share_parity_plan(const pb::ParityPlan& plan, const TaskSpecs& specs) {
  if (specs.empty()) return nullptr;
  const pb::DatasetTaskSpec& spec = specs.begin()->second;
  pb::DatasetTaskSpec fields;
  const google::protobuf::Reflection& reflection = *pb::DatasetTaskSpec::GetReflection();
  google::protobuf::Message& task =
      *reflection.MutableMessage(&fields, pb::DatasetTaskSpec::descriptor()->FindFieldByNumber(spec.kind_case()));
  for (int index = 0; index < task.GetDescriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = task.GetDescriptor()->field(index);
    if (field->message_type() == pb::ParityPlan::descriptor())
      task.GetReflection()->MutableMessage(&task, field)->CopyFrom(plan);
  }
  return std::make_shared<CommonSpec>(std::move(fields));
}

}  // namespace

std::uint64_t choose_unit_record_count(std::uint64_t record_count, std::size_t record_size, const WorkerMap& workers) {
  std::vector<pb::NodeHardware> nodes;
  for (const std::string& name : list_live_workers(workers)) nodes.push_back(workers.at(name).hardware);
  return plan::choose_parity_unit_record_count(nodes, record_count, record_size);
}

void ParityEncoding::start(pb::Manifest manifest, int required_tolerance, DrainPolicy policy, Callback on_done,
                           SpaceRequirement other_space) {
  result_ = {.manifest = std::move(manifest)};
  if (pb::DatasetHeader& header = *result_.manifest.mutable_header(); header.parity_unit_record_count() == 0) {
    const std::uint64_t count = storage::sum_stored_sizes(result_.manifest) / header.record_size();
    header.set_parity_unit_record_count(choose_unit_record_count(count, header.record_size(), context_.get_workers()));
  }
  required_tolerance_ = required_tolerance;
  policy_ = policy;
  on_done_ = std::move(on_done);
  other_space_ = std::move(other_space);
  attempt_count_ = 0;
  has_lost_sender_ = false;
  avoided_workers_ = add_slow_workers(context_.get_workers(), initially_avoided_workers_);
  last_failure_ = "no accumulator has accepted some units";
  start_attempt();
}

double ParityEncoding::get_progress() const {
  return coordinator::get_progress(is_sending_ ? tasks_.get_processed_bytes() : sent_byte_count_, byte_count_);
}

void ParityEncoding::start_attempt() {
  const WorkerMap& workers = context_.get_workers();
  const int domain_count = static_cast<int>(count_writable_failure_domains(workers));
  const int tolerance = std::min(required_tolerance_, domain_count - 1);
  const std::string shortage = fmt::format("only failure_domain_count={} accept data", domain_count);
  if (tolerance <= 0) return finish(shortage);
  const pb::DatasetHeader& header = result_.manifest.header();
  const bool covers_racks = can_parity_survive_rack_loss(workers, get_rack_policy(header));
  const ParityCoverage coverage(result_.manifest, workers, tolerance, covers_racks, policy_);
  PendingUnits pending = list_pending_units(result_.manifest, coverage, workers);
  result_.has_changed |= coverage.remove_replaced_groups(result_.manifest) > 0;
  if (pending.specs.empty()) return finish(tolerance < required_tolerance_ ? shortage : "");
  if (std::exchange(has_lost_sender_, false) && pending.byte_count < byte_count_) --attempt_count_;
  if (attempt_count_++ == kMaxEncodingAttemptCount) return finish(last_failure_);

  if (std::cmp_less_equal(make_placement(workers, avoided_workers_).get_domain_count(), tolerance)) {
    // The last attempt accepts less parity, because an evicted worker may be what has failed the others.
    const bool omits_evicted_workers = attempt_count_ == kMaxEncodingAttemptCount &&
                                       make_placement(workers, initially_avoided_workers_).get_domain_count() > 1;
    avoided_workers_ = omits_evicted_workers ? initially_avoided_workers_ : std::set<std::string>();
  }
  const auto plan_placement_space = [&](const ReplicaPlacement& placement) {
    return plan_space(choose_nodes(pending, placement, workers, header), header, pending.byte_count, other_space_);
  };
  const DiskIdSet full_disks = find_full_disks(context_, tolerance + 1, plan_placement_space, avoided_workers_);
  // A further attempt would only add more groups that do not survive a rack.
  if (attempt_count_ > 1 && covers_racks && !full_disks.empty() &&
      !describe_rack_obstacle(header, workers, full_disks).empty() &&
      list_pending_units(result_.manifest,
                         ParityCoverage(result_.manifest, workers, tolerance, /*covers_racks=*/false, policy_), workers)
          .specs.empty()) {
    result_.is_out_of_space = true;
    return finish(fmt::format(
        "not enough disk space on {} disks for parity that survives the loss of a rack, among them worker {} disk {}",
        full_disks.size(), full_disks.begin()->first, full_disks.begin()->second));
  }
  const std::vector<ParityNode> nodes =
      choose_nodes(pending, make_placement(workers, avoided_workers_, full_disks), workers, header);
  const SpaceRequirement space = plan_space(nodes, header, pending.byte_count, other_space_);
  try {
    context_.reserve_space(space);
  } catch (const InsufficientSpaceError& error) {
    result_.is_out_of_space = true;
    return finish(error.what());
  }

  pb::ParityPlan plan = make_encoding_plan(nodes, header, pending);
  plan.set_encoding_id(context_.generate_id());
  // The reservation assumes full rows. One slow sender can double the parity.
  plan.set_needs_full_rows(context_.get_space_ledger().get_space_factor(
                               context_.get_job_id(), plan_space(nodes, header, pending.byte_count, space)) < 1);
  byte_count_ = pending.byte_count;
  sent_byte_count_ = 0;
  context_.set_phase("encode");
  if (!producer_) return run_attempt(plan, std::move(pending.specs));
  pb::ParityPlan plan_without_members = plan;
  plan_without_members.clear_members();
  run_attempt(plan, producer_->plan_tasks(plan_without_members));
}

void ParityEncoding::run_attempt(const pb::ParityPlan& plan, TaskSpecs send_specs) {
  TaskSpecs open_specs;
  std::vector<std::string> accumulators;
  for (const pb::ParityMember& member : plan.members()) {
    if (member.disk_indexes().empty()) continue;
    accumulators.push_back(member.worker());
    open_specs[member.worker()].mutable_open_parity();
  }

  const auto handle_finish = [this, plan](const TaskOutcomes& outcomes) {
    record_failures(outcomes, /*are_accumulators=*/true);
    avoid_failed_accumulators(plan, outcomes);
    const int previous_count = result_.manifest.parity_groups_size();
    add_parity_groups(outcomes, *result_.manifest.mutable_parity_groups());
    const int group_count = result_.manifest.parity_groups_size() - previous_count;
    result_.has_changed |= group_count > 0;
    const auto& groups = result_.manifest.parity_groups();
    result_.new_groups.insert(result_.new_groups.end(), groups.begin() + previous_count, groups.end());
    context_.add_event("parity_encoded", fmt::format("group_count={} for data_bytes={}", group_count, byte_count_));
    accumulator_tasks_.reset();
    producer_ ? finish("") : start_attempt();
  };
  const auto handle_sends = [=, this, encoding_id = plan.encoding_id()](const TaskOutcomes& outcomes) {
    is_sending_ = false;
    sent_byte_count_ = byte_count_;
    has_lost_sender_ =
        std::ranges::any_of(outcomes, [](const auto& entry) { return entry.second.report.failure().is_loss(); });
    record_failures(outcomes, /*are_accumulators=*/false);
    if (producer_) producer_->on_outcomes(outcomes);
    tasks_.run(plan_parity_finish(encoding_id, accumulators, context_.get_workers()), handle_finish);
  };
  // The units of a sender that has restarted would take as long in an attempt of their own as those of all senders.
  const TaskGroup::OnLoss on_loss = producer_ ? TaskGroup::OnLoss::kContinue : TaskGroup::OnLoss::kEndRun;
  accumulator_tasks_.emplace(context_, TaskGroup::Release::kOnDestruction);
  const CommonSpecPointer common_open_spec = share_parity_plan(plan, open_specs);
  const CommonSpecPointer common_send_spec = share_parity_plan(plan, send_specs);
  auto handle_opens = [=, this, send_specs = std::move(send_specs)](const TaskOutcomes& outcomes) mutable {
    record_failures(outcomes, /*are_accumulators=*/true);
    is_sending_ = true;
    tasks_.run(std::move(send_specs), handle_sends, on_loss, common_send_spec);
  };
  accumulator_tasks_->run(std::move(open_specs), std::move(handle_opens), TaskGroup::OnLoss::kContinue,
                          common_open_spec);
}

void ParityEncoding::record_failures(const TaskOutcomes& outcomes, bool are_accumulators) {
  if (std::string failure = describe_first_failure(outcomes); !failure.empty()) last_failure_ = std::move(failure);
  for (const ReplicaFailure& failure : list_replica_failures(outcomes)) last_failure_ = failure.message;
  for (const auto& [worker, outcome] : outcomes) {
    if (are_accumulators && !outcome.has_succeeded()) avoided_workers_.insert(worker);
  }
}

// The second file of a group is on the accumulator's partner. If that file has failed, a partner that has stored no
// other file either is at fault. Otherwise a repeated failure suggests a broken link.
void ParityEncoding::avoid_failed_accumulators(const pb::ParityPlan& plan, const TaskOutcomes& outcomes) {
  std::set<std::string> holders;
  std::set<std::string> workers_with_failed_partner;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::ParityGroup& group : outcome.report.dataset_result().parity_groups()) {
      if (group.files(0).replicas().empty()) avoided_workers_.insert(worker);
      if (group.files().rbegin()->replicas().empty()) workers_with_failed_partner.insert(worker);
      for (const pb::DataFile& file : group.files()) {
        if (!file.replicas().empty()) holders.insert(file.replicas(0).worker());
      }
    }
  }
  if (workers_with_failed_partner.empty()) return;
  std::set<std::string> unexplained_workers = workers_with_failed_partner;
  for (std::uint32_t layout_index = 0; layout_index < plan.layout_count(); ++layout_index) {
    const storage::ParityTopology topology(plan, layout_index);
    for (int index = 0; index < plan.members_size(); ++index) {
      if (!workers_with_failed_partner.contains(plan.members(index).worker())) continue;
      const std::optional<std::uint32_t> partner_index =
          topology.get_role(index).value_or(storage::AccumulatorRole()).partner_index;
      if (!partner_index) continue;
      const std::string& partner = plan.members(static_cast<int>(*partner_index)).worker();
      if (holders.contains(partner)) continue;
      avoided_workers_.insert(partner);
      unexplained_workers.erase(plan.members(index).worker());
    }
  }
  if (attempt_count_ > 1) avoided_workers_.merge(unexplained_workers);
}

void ParityEncoding::finish(const std::string& failure) {
  result_.failure = failure;
  const Callback on_done = std::exchange(on_done_, {});
  on_done(std::exchange(result_, {}));
}

}  // namespace pipesort::coordinator
