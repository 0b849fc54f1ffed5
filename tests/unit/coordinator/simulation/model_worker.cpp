#include "coordinator/simulation/model_worker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "coordinator/simulation/budget_check.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr double kHeartbeatSeconds = 0.75;

void set_failure(pb::TaskReport& report, const pb::TaskFailure& failure) {
  report.set_state(pb::TaskReport::failed);
  *report.mutable_failure() = failure;
}

pb::StoredDataset describe_dataset(std::uint64_t dataset_id, std::uint32_t disk_index,
                                   const ModelDisk::Directory& directory) {
  pb::StoredDataset stored;
  stored.set_dataset_id(dataset_id);
  stored.set_disk_index(disk_index);
  stored.set_published(directory.is_published);
  stored.mutable_file_ids()->Add(directory.file_ids.begin(), directory.file_ids.end());
  return stored;
}

}  // namespace

ModelWorker::ModelWorker(World& world, std::size_t worker_index, std::size_t disk_count)
    : index(worker_index), name(fmt::format("w{}", worker_index)), disks(disk_count), world_(world) {}

void ModelWorker::start_process() {
  stop_process();
  incarnation = world_.generate_id();
}

void ModelWorker::stop_process() {
  incarnation = 0;
  is_paused = is_hung = false;
  leader_revision_ = 0;
  tasks_.clear();
  deleted_dataset_ids_.clear();
  settled_dataset_ids_.clear();
  for (ModelDisk& disk : disks) disk.changed_dataset_ids.clear();
}

void ModelWorker::fill_disks(google::protobuf::RepeatedPtrField<pb::DiskStatus>& statuses) const {
  for (const ModelDisk& disk : disks) {
    pb::DiskStatus& status = *statuses.Add();
    status.set_available_bytes(disk.available_bytes);
    status.set_file_system_id(statuses.size());
    if (disk.has_failed) status.set_failure("I/O error");
  }
}

void ModelWorker::fill_report(Task& task, bool is_first_report, pb::TaskReport& report) {
  report = task.report;
  if (task.round) task.round->fill_report(is_first_report, report);
  if (task.holder) task.holder->fill_report(is_first_report, report);
  task.has_changed = false;
}

pb::WorkerMessage ModelWorker::make_registration() {
  pb::WorkerMessage message;
  pb::Registration& registration = *message.mutable_registration();
  registration.set_worker(name);
  registration.set_incarnation(incarnation);
  registration.set_address(name + ":7001");
  registration.set_host(name);
  registration.set_failure_domain(failure_domain);
  registration.set_rack(rack);
  registration.mutable_known_leaders()->Add(known_leaders.begin(), known_leaders.end());
  registration.mutable_hardware()->set_memory_bytes(memory_bytes);
  registration.mutable_hardware()->set_thread_count(1);
  registration.mutable_hardware()->set_uplink_bytes_per_second(load.uplink_bytes_per_second);
  fill_disks(*registration.mutable_disks());
  for (std::uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
    pb::DiskRates& rates = *registration.mutable_hardware()->add_disks();
    rates.set_read_bytes_per_second(world_.disk_bytes_per_second);
    rates.set_write_bytes_per_second(world_.disk_bytes_per_second);
    if (disks[disk_index].has_failed) continue;
    for (const auto& [dataset_id, directory] : disks[disk_index].datasets) {
      *registration.add_datasets() = describe_dataset(dataset_id, disk_index, directory);
    }
  }
  for (auto& [task_id, task] : tasks_) fill_report(task, /*is_first_report=*/true, *registration.add_tasks());
  heartbeat_seconds_ = world_.seconds;
  return message;
}

std::optional<pb::WorkerMessage> ModelWorker::make_heartbeat(bool is_forced) {
  const bool has_changes = std::ranges::any_of(tasks_, [](const auto& entry) { return entry.second.has_changed; });
  const bool is_due = is_forced || world_.seconds - heartbeat_seconds_ >= kHeartbeatSeconds;
  if (!has_changes && settled_dataset_ids_.empty() && !is_due) return {};
  if (is_merge_slow && get_round_phase()) disk_busy_seconds_ += world_.seconds - heartbeat_seconds_;
  heartbeat_seconds_ = world_.seconds;
  pb::WorkerMessage message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_delay_seconds(static_cast<float>(delay_seconds));
  *heartbeat.mutable_load() = load.measure_load(world_.seconds, get_round_phase() ? world_.disk_bytes_per_second : 0);
  for (std::size_t count = 0; count < disks.size(); ++count)
    heartbeat.mutable_usage()->add_disks()->set_busy_seconds(disk_busy_seconds_);
  fill_disks(*heartbeat.mutable_disks());
  for (std::uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
    ModelDisk& disk = disks[disk_index];
    for (const std::uint64_t dataset_id : std::exchange(disk.changed_dataset_ids, {})) {
      if (disk.has_failed || !disk.datasets.contains(dataset_id)) continue;
      *heartbeat.add_changed_datasets() = describe_dataset(dataset_id, disk_index, disk.datasets.at(dataset_id));
    }
  }
  for (const std::uint64_t dataset_id : std::exchange(settled_dataset_ids_, {})) {
    heartbeat.add_settled_dataset_ids(dataset_id);
  }
  for (auto& [task_id, task] : tasks_) {
    const bool is_running_round = task.round && task.report.state() == pb::TaskReport::running;
    if (task.has_changed || is_running_round) fill_report(task, /*is_first_report=*/false, *heartbeat.add_tasks());
  }
  return message;
}

void ModelWorker::start_task(const pb::TaskSpec& spec) {
  Task& task = tasks_[spec.task_id()];
  task.spec = spec;
  task.report.set_task_id(spec.task_id());
  if (spec.has_holder()) {
    task.holder = std::make_shared<ModelHolder>();
    task.report.set_state(pb::TaskReport::succeeded);
  }
  try {
    if (spec.has_round()) task.round = std::make_unique<ModelRound>(world_, *this, task.spec.round());
  } catch (const pb::TaskFailure& failure) {
    return set_failure(task.report, failure);
  }
  if (spec.round().has_parity())
    task.accumulator = ModelAccumulator::create(world_, *this, resolve_parity_plan(spec.round()));
}

std::shared_ptr<ModelHolder> ModelWorker::find_holder(std::uint64_t store_id) const {
  if (store_id == 0) return nullptr;
  if (!tasks_.contains(store_id)) throw make_failure(pb::TaskFailure::transient, "the bucket store does not exist");
  return tasks_.at(store_id).holder;
}

void ModelWorker::handle_message(const pb::CoordinatorMessage& message) {
  if (!message.refusal().empty() || message.leader_revision() < leader_revision_) return;
  leader_revision_ = message.leader_revision();
  for (const std::uint64_t task_id : message.release_task_ids()) {
    if (const auto node = tasks_.extract(task_id); node && node.mapped().holder)
      node.mapped().holder->has_failed = true;
  }
  for (const pb::TaskSpec& spec : message.start_tasks()) {
    if (!tasks_.contains(spec.task_id())) start_task(spec);
  }
  std::vector<const pb::TaskSpec*> specs;
  std::ranges::transform(tasks_, std::back_inserter(specs), [](const auto& entry) { return &entry.second.spec; });
  check_budgets(specs, memory_bytes);
  if (std::ranges::count_if(specs, &pb::TaskSpec::has_round) > 1) world_.path_counts["concurrent_rounds"] = 1;
  if (std::ranges::count_if(specs, &pb::TaskSpec::has_holder) > 1)
    throw InvariantViolation("two bucket stores need the same memory");
  for (const pb::TaskUpdate& update : message.update_tasks()) {
    if (const auto& round = tasks_.at(update.task_id()).round) round->update(update.round());
  }
  for (const pb::DatasetCommand& command : message.dataset_commands()) apply_command(command);
}

void ModelWorker::check_deletion(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const {
  const auto manifest = world_.manifests.find(dataset_id);
  if (manifest == world_.manifests.end()) return;
  for (const pb::DataFile* file : storage::list_files(manifest->second)) {
    for (const pb::Replica& replica : file->replicas()) {
      if (file->id() != file_id || replica.worker() != name || replica.disk_index() != disk_index) continue;
      throw InvariantViolation(
          fmt::format("{} was told to delete a published file of {}", name, manifest->second.header().name()));
    }
  }
}

void ModelWorker::discard_files(const pb::DatasetCommand& command) {
  settled_dataset_ids_.push_back(command.dataset_id());
  ModelDisk& disk = disks.at(command.disk_index());
  const auto entry = disk.datasets.find(command.dataset_id());
  if (entry == disk.datasets.end() || disk.has_failed) return;
  for (const std::uint64_t file_id : command.file_ids()) {
    check_deletion(command.disk_index(), command.dataset_id(), file_id);
    entry->second.file_ids.erase(file_id);
  }
}

void ModelWorker::apply_command(const pb::DatasetCommand& command) {
  if (command.action() == pb::DatasetCommand::discard) return discard_files(command);
  const std::uint64_t dataset_id = command.dataset_id();
  const bool is_publish = command.action() == pb::DatasetCommand::publish;
  if (!is_publish && world_.manifests.contains(dataset_id)) {
    throw InvariantViolation(fmt::format("{} was told to delete a dataset that is in the catalog", name));
  }
  settled_dataset_ids_.push_back(dataset_id);
  if (!is_publish) deleted_dataset_ids_.insert(dataset_id);
  for (std::uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
    ModelDisk& disk = disks[disk_index];
    const auto entry = disk.datasets.find(dataset_id);
    if (entry == disk.datasets.end() || disk.has_failed) continue;
    ModelDisk::Directory& directory = entry->second;
    if (directory.is_published && command.action() != pb::DatasetCommand::remove) continue;
    if (!is_publish) {
      disk.datasets.erase(entry);
      continue;
    }
    std::erase_if(directory.file_ids, [&](std::uint64_t file_id) {
      if (command.keeps_files() || std::ranges::count(command.file_ids(), file_id) > 0) return false;
      check_deletion(disk_index, dataset_id, file_id);
      return true;
    });
    directory.is_published = true;
    disk.changed_dataset_ids.insert(dataset_id);
  }
}

void ModelWorker::run_rounds() {
  if (!is_executing() || is_hung || !load.take_turn()) return;
  for (auto& [task_id, task] : tasks_) {
    if (task.holder && task.report.state() != pb::TaskReport::failed) {
      if (task.holder->has_failed)
        set_failure(task.report, make_failure(pb::TaskFailure::transient, "a disk with buckets has failed"));
      task.has_changed |= task.holder->has_failed || !task.holder->is_reported;
    }
    if (!task.round || task.report.state() == pb::TaskReport::failed) continue;
    try {
      task.has_changed |= task.round->advance();
      if (task.round->has_result()) task.report.set_state(pb::TaskReport::succeeded);
    } catch (const pb::TaskFailure& failure) {
      set_failure(task.report, failure);
      task.has_changed = true;
    }
  }
}

void ModelWorker::run_dataset_tasks() {
  if (is_hung) return;
  for (auto& [task_id, task] : tasks_) {
    if (task.round || task.report.state() != pb::TaskReport::running || world_.choose_percent(15)) continue;
    if (are_dataset_tasks_failing) {
      pb::TaskFailure failure;
      failure.set_cause(pb::TaskFailure::transient);
      set_failure(task.report, failure);
      task.has_changed = true;
      continue;
    }
    run_dataset_task(task.spec.dataset(), *task.report.mutable_dataset_result());
    task.report.set_state(pb::TaskReport::succeeded);
    run_parity_task(task);
    if (task.spec.dataset().has_export_() && run_export_task)
      run_export_task(task.spec.dataset().export_(), task.report);
    task.has_changed = true;
  }
}

void ModelWorker::run_parity_task(Task& task) {
  const pb::DatasetTaskSpec& spec = task.spec.dataset();
  pb::DatasetTaskResult& result = *task.report.mutable_dataset_result();
  if (spec.has_open_parity()) task.accumulator = ModelAccumulator::create(world_, *this, spec.open_parity().plan());
  for (const pb::SendParityTask::File& entry : spec.send_parity().files()) {
    if (can_read(entry.file().replicas(0).disk_index(), spec.dataset_id(), entry.file().id())) {
      send_parity_units(world_, *this, spec.send_parity().plan(), entry.file(),
                        {entry.unit_indexes().begin(), entry.unit_indexes().end()});
    } else {
      pb::FileResult& file = *result.add_files();
      file.set_file_id(entry.file().id());
      file.set_failure("the replica is unreadable");
    }
  }
  if (!spec.has_finish_parity()) return;
  ModelAccumulator* accumulator = find_accumulator(spec.finish_parity().encoding_id());
  if (accumulator == nullptr)
    return set_failure(task.report, make_failure(pb::TaskFailure::transient, "there is no accumulator"));
  for (ModelGroup& model_group : accumulator->get_groups()) {
    if (const auto& group = model_group.finish(spec.finish_parity())) *result.add_parity_groups() = *group;
  }
}

ModelAccumulator* ModelWorker::find_accumulator(std::uint64_t encoding_id) const {
  for (const auto& [task_id, task] : tasks_) {
    if (task.accumulator && task.accumulator->get_encoding_id() == encoding_id &&
        task.report.state() != pb::TaskReport::failed) {
      return task.accumulator.get();
    }
  }
  return nullptr;
}

void ModelWorker::fail_task(pb::TaskFailure::Cause cause) {
  for (auto& [task_id, task] : tasks_) {
    if (task.report.state() == pb::TaskReport::failed) continue;
    if (task.holder && cause == pb::TaskFailure::transient) {
      task.holder->has_failed = true;
      return;
    }
    if (!task.round && (task.report.state() != pb::TaskReport::running || cause == pb::TaskFailure::range_overflow))
      continue;
    set_failure(task.report, make_failure(cause, "injected failure"));
    task.has_changed = true;
    return;
  }
}

void ModelWorker::run_dataset_task(const pb::DatasetTaskSpec& spec, pb::DatasetTaskResult& result) {
  const auto add_result = [&](std::uint64_t file_id, bool has_succeeded) -> pb::FileResult& {
    pb::FileResult& file = *result.add_files();
    file.set_file_id(file_id);
    if (!has_succeeded) file.set_failure("the replica is unreadable or unwritable");
    return file;
  };
  if (spec.has_probe()) *result.mutable_probe() = load.run_probe(2 * world_.disk_bytes_per_second);
  for (const pb::GenerateTask::File& file : spec.generate().files()) {
    Records records;
    while (records.size() < file.record_count()) {
      records.push_back(make_record(spec.generate().seed(), file.first_ordinal() + records.size()));
    }
    *add_result(file.file_id(), write_file(file.disk_index(), spec.dataset_id(), file.file_id())).mutable_tally() =
        get_file_tally(records).to_message();
    world_.file_contents[file.file_id()] = std::move(records);
  }
  for (const pb::CopyTask::File& file : spec.copy().files()) {
    const std::uint64_t file_id = file.source().id();
    const auto is_readable = [&](const pb::DataFile& source) { return can_reach_source(spec.dataset_id(), source); };
    const bool is_rebuilt = !is_readable(file.source()) && spec.copy().parity_sources().parity_groups_size() > 0 &&
                            can_rebuild_file(spec.copy().parity_sources(), file.source(), is_readable);
    if (is_rebuilt) ++world_.path_counts["file_rebuilt"];
    const bool has_source = is_rebuilt || is_readable(file.source());
    ModelWorker& target = file.target_worker().empty() ? *this : world_.get_worker(file.target_worker());
    add_result(file_id, has_source && world_.can_communicate(*this, target) &&
                            target.write_file(file.disk_index(), spec.dataset_id(), file_id))
        .set_is_source_unavailable(!has_source);
  }
  for (const pb::Section& section : spec.scan().sections()) {
    record::Tally tally;
    for (const pb::DataFile& file : section.content().files()) {
      if (can_reach_source(spec.dataset_id(), file)) tally += get_file_tally(world_.file_contents.at(file.id()));
    }
    pb::SectionResult& section_result = *result.add_sections();
    section_result.set_index(section.index());
    *section_result.mutable_tally() = tally.to_message();
  }
  for (const pb::DataFile& file : spec.confirm().files()) {
    if (!can_read(file.replicas(0).disk_index(), spec.dataset_id(), file.id())) add_result(file.id(), false);
  }
}

bool ModelWorker::can_reach_source(std::uint64_t dataset_id, const pb::DataFile& file) const {
  return std::ranges::any_of(file.replicas(), [&](const pb::Replica& replica) {
    const ModelWorker& holder = world_.get_worker(replica.worker());
    return world_.can_communicate(*this, holder) && holder.can_read(replica.disk_index(), dataset_id, file.id());
  });
}

bool ModelWorker::has_file(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const {
  const ModelDisk& disk = disks.at(disk_index);
  const auto entry = disk.datasets.find(dataset_id);
  return entry != disk.datasets.end() && entry->second.file_ids.contains(file_id);
}

bool ModelWorker::can_read(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const {
  const ModelDisk& disk = disks.at(disk_index);
  return !disk.has_failed && !disk.corrupt_file_ids.contains(file_id) && has_file(disk_index, dataset_id, file_id);
}

bool ModelWorker::write_file(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) {
  ModelDisk& disk = disks.at(disk_index);
  if (disk.has_failed || are_writes_failing || deleted_dataset_ids_.contains(dataset_id)) return false;
  disk.datasets[dataset_id].file_ids.insert(file_id);
  disk.changed_dataset_ids.insert(dataset_id);
  disk.corrupt_file_ids.erase(file_id);
  return true;
}

std::size_t ModelWorker::count_files() const {
  std::size_t file_count = 0;
  for (const ModelDisk& disk : disks) {
    for (const auto& [dataset_id, directory] : disk.datasets) file_count += directory.file_ids.size();
  }
  return file_count;
}

ModelMember* ModelWorker::find_member(std::uint64_t round_id) const {
  for (const auto& [task_id, task] : tasks_) {
    if (task.round && task.spec.round().round_id() == round_id && task.report.state() != pb::TaskReport::failed) {
      return &task.round->get_member();
    }
  }
  return nullptr;
}

std::optional<pb::RoundProgress::Phase> ModelWorker::get_round_phase() const {
  std::optional<pb::RoundProgress::Phase> phase;
  for (const auto& [task_id, task] : tasks_) {
    if (task.round) phase = std::max(phase, std::optional(task.round->get_progress().phase()));
  }
  return phase;
}

pb::RoundProgress ModelWorker::get_round_progress() const {
  for (const auto& [task_id, task] : tasks_) {
    if (task.round) return task.round->get_progress();
  }
  return {};
}

}  // namespace pipesort::coordinator::simulation
