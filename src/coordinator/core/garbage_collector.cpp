#include "coordinator/core/garbage_collector.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

// An inventory lacks the files that are still being written, so the newest tombstones are repeated to every worker.
constexpr std::size_t kRepeatedTombstoneCount = 64;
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

GarbageCollector::GarbageCollector(TermState& term, Membership& membership, std::vector<pb::Tombstone> tombstones)
    : term_(term), membership_(membership) {
  std::ranges::sort(tombstones, {}, &pb::Tombstone::sequence);
  for (pb::Tombstone& tombstone : tombstones) {
    tombstone_order_.push_back(tombstone.command().dataset_id());
    tombstones_[tombstone_order_.back()] = std::move(tombstone);
  }
}

void GarbageCollector::stage_tombstone(std::uint64_t dataset_id, pb::DatasetCommand::Action action) {
  pb::Tombstone tombstone;
  tombstone.set_sequence(tombstone_order_.empty() ? 1 : tombstones_.at(tombstone_order_.back()).sequence() + 1);
  *tombstone.mutable_command() = make_command(dataset_id, action);
  term_.catalog.put(make_catalog_key(kTombstonePrefix, dataset_id), tombstone);
  term_.catalog.run_after_commit([this, command = tombstone.command()] {
    for (const auto& entry : membership_.get_workers()) send_command(entry.first, command);
  });
  tombstones_[dataset_id] = std::move(tombstone);
  tombstone_order_.push_back(dataset_id);
  // A worker that is down may have missed any of them.
  const auto is_down = [](const auto& entry) { return !entry.second.is_live; };
  if (std::ranges::any_of(membership_.get_workers(), is_down)) return;
  for (; tombstone_order_.size() > term_.options.max_tombstone_count; tombstone_order_.pop_front()) {
    term_.catalog.erase(make_catalog_key(kTombstonePrefix, tombstone_order_.front()));
    tombstones_.erase(tombstone_order_.front());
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
  const auto entry = tombstones_.find(dataset_id);
  if (entry == tombstones_.end()) return;
  term_.catalog.run_after_commit([this, worker, command = entry->second.command()] { send_command(worker, command); });
}

void GarbageCollector::reconcile_inventory(const pb::Registration& registration,
                                           const std::function<DatasetPin(std::uint64_t)>& find_dataset) {
  unsettled_commands_.erase(registration.worker());
  std::map<std::uint64_t, pb::DatasetCommand> commands;
  const std::size_t repeated_count = std::min(kRepeatedTombstoneCount, tombstone_order_.size());
  for (std::size_t index = tombstone_order_.size() - repeated_count; index < tombstone_order_.size(); ++index) {
    commands[tombstone_order_[index]] = tombstones_.at(tombstone_order_[index]).command();
  }
  for (const pb::StoredDataset& stored : registration.datasets()) {
    const std::uint64_t dataset_id = stored.dataset_id();
    if (const auto entry = tombstones_.find(dataset_id); entry != tombstones_.end()) {
      commands[dataset_id] = entry->second.command();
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
