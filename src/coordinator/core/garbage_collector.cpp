#include "coordinator/core/garbage_collector.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

constexpr std::uint64_t kTombstonesPerBatch = 1000;
// Released tasks free their runs without a confirmation, and the next heartbeat reports the space.
constexpr double kMinReclaimSeconds = 2.5;
constexpr double kMaxReclaimSeconds = 60;

pb::DatasetCommand make_command(std::uint64_t dataset_id, pb::DatasetCommand::Action action) {
  pb::DatasetCommand command;
  command.set_dataset_id(dataset_id);
  command.set_action(action);
  return command;
}

}  // namespace

GarbageCollector::GarbageCollector(TermState& term, Membership& membership, catalog::CatalogEntries& entries)
    : term_(term), membership_(membership) {
  for (pb::TombstoneBatch& batch : take_catalog_entries<pb::TombstoneBatch>(entries, kTombstoneBatchPrefix)) {
    for (const std::uint64_t id : batch.removed_dataset_ids()) actions_[id] = pb::DatasetCommand::remove;
    for (const std::uint64_t id : batch.abandoned_dataset_ids()) actions_[id] = pb::DatasetCommand::abandon;
    if (batch.index() >= last_batch_.index()) last_batch_ = std::move(batch);
  }
  for (pb::Tombstone& tombstone : take_catalog_entries<pb::Tombstone>(entries, kTombstonePrefix)) {
    actions_[tombstone.command().dataset_id()] = tombstone.command().action();
    recent_tombstones_.push_back(std::move(tombstone));
  }
  std::ranges::sort(recent_tombstones_, {}, &pb::Tombstone::sequence);
}

void GarbageCollector::stage_tombstone(std::uint64_t dataset_id, pb::DatasetCommand::Action action) {
  pb::Tombstone tombstone;
  tombstone.set_sequence(recent_tombstones_.empty() ? 1 : recent_tombstones_.back().sequence() + 1);
  tombstone.set_leader_revision(term_.leader_revision);
  *tombstone.mutable_command() = make_command(dataset_id, action);
  term_.catalog.put(make_catalog_key(kTombstonePrefix, dataset_id), tombstone);
  term_.catalog.run_after_commit([this, command = tombstone.command()] {
    for (const auto& entry : membership_.get_workers()) send_command(entry.first, command);
  });
  actions_[dataset_id] = action;
  recent_tombstones_.push_back(std::move(tombstone));
  stage_batches();
}

void GarbageCollector::stage_batches() {
  for (; recent_tombstones_.size() > term_.options.max_tombstone_count; recent_tombstones_.pop_front()) {
    const pb::DatasetCommand& command = recent_tombstones_.front().command();
    const std::uint64_t batch_index = recent_tombstones_.front().sequence() / kTombstonesPerBatch;
    if (batch_index != last_batch_.index()) last_batch_.Clear();
    last_batch_.set_index(batch_index);
    command.action() == pb::DatasetCommand::remove ? last_batch_.add_removed_dataset_ids(command.dataset_id())
                                                   : last_batch_.add_abandoned_dataset_ids(command.dataset_id());
    term_.catalog.put(make_catalog_key(kTombstoneBatchPrefix, batch_index), last_batch_);
    term_.catalog.erase(make_catalog_key(kTombstonePrefix, command.dataset_id()));
  }
}

void GarbageCollector::stage_publication(const DatasetPin& dataset, bool keeps_files) {
  term_.catalog.run_after_commit([this, dataset, keeps_files] {
    for (const auto& entry : membership_.get_workers()) {
      pb::DatasetCommand command = make_command(dataset->get_id(), pb::DatasetCommand::publish);
      command.set_keeps_files(keeps_files);
      for (const Dataset::HeldReplica& held : dataset->get_replicas(entry.first)) command.add_file_ids(held.file_id);
      send_command(entry.first, command);
    }
  });
}

void GarbageCollector::stage_discard(const DiskId& disk, std::uint64_t dataset_id,
                                     const std::set<std::uint64_t>& file_ids) {
  pb::DatasetCommand command = make_command(dataset_id, pb::DatasetCommand::discard);
  command.mutable_file_ids()->Add(file_ids.begin(), file_ids.end());
  command.set_disk_index(disk.second);
  term_.catalog.run_after_commit([this, disk, command] { send_command(disk.first, command); });
}

void GarbageCollector::repeat_tombstone(const std::string& worker, std::uint64_t dataset_id) {
  const auto entry = actions_.find(dataset_id);
  if (entry == actions_.end()) return;
  term_.catalog.run_after_commit(
      [this, worker, command = make_command(dataset_id, entry->second)] { send_command(worker, command); });
}

void GarbageCollector::reconcile_inventory(const pb::Registration& registration,
                                           const std::function<DatasetPin(std::uint64_t)>& find_dataset) {
  unsettled_commands_.erase(registration.worker());
  std::map<std::uint64_t, pb::DatasetCommand> commands;
  // A file that is still being written is not in the inventory. A heartbeat reports it, for repeat_tombstone().
  for (const pb::StoredDataset& stored : registration.datasets()) {
    const std::uint64_t dataset_id = stored.dataset_id();
    if (const auto entry = actions_.find(dataset_id); entry != actions_.end()) {
      commands[dataset_id] = make_command(dataset_id, entry->second);
    } else if (!stored.published() && find_dataset(dataset_id)) {
      commands[dataset_id] = make_command(dataset_id, pb::DatasetCommand::publish);
      commands[dataset_id].set_keeps_files(true);
    }
  }
  for (const auto& entry : commands) send_command(registration.worker(), entry.second);
}

void GarbageCollector::send_command(const std::string& worker, const pb::DatasetCommand& command) {
  if (!membership_.is_connected(worker)) return;
  pb::CoordinatorMessage message;
  *message.add_dataset_commands() = command;
  membership_.send(worker, message);
  unsettled_commands_[worker].push_back({command.dataset_id(), term_.get_seconds()});
  last_command_seconds_ = term_.get_seconds();
}

void GarbageCollector::mark_settled(const std::string& worker, std::uint64_t dataset_id) {
  const auto entry = unsettled_commands_.find(worker);
  if (entry == unsettled_commands_.end()) return;
  // A worker applies its commands in order, and does not confirm one that has failed.
  std::deque<UnsettledCommand>& commands = entry->second;
  const auto settled = std::ranges::find(commands, dataset_id, &UnsettledCommand::dataset_id);
  if (settled != commands.end()) commands.erase(commands.begin(), settled + 1);
  if (commands.empty()) unsettled_commands_.erase(entry);
}

bool GarbageCollector::is_reclaiming_space(double max_command_seconds) const {
  const bool is_unsettled = std::ranges::any_of(unsettled_commands_, [&](const auto& entry) {
    return membership_.is_connected(entry.first) && entry.second.front().sent_seconds <= max_command_seconds;
  });
  return term_.get_seconds() - std::min(last_command_seconds_, max_command_seconds) <
         (is_unsettled ? kMaxReclaimSeconds : kMinReclaimSeconds);
}

}  // namespace pipesort::coordinator
