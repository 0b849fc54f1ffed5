#include "worker/dataset_commands.h"

#include <algorithm>

#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::worker {

DatasetCommands::DatasetCommands(storage::FileStore& store, storage::PeerService& peer_service,
                                 std::function<void(std::uint64_t)> on_settled,
                                 std::function<void()> on_inventory_outdated)
    : store_(store),
      peer_service_(peer_service),
      on_settled_(std::move(on_settled)),
      on_inventory_outdated_(std::move(on_inventory_outdated)) {
  while (disk_threads_.size() < store.get_disks().get_disk_count()) disk_threads_.emplace_back(1);
}

void DatasetCommands::submit_command(const pb::DatasetCommand& command) {
  MutexLock lock(mutex_);
  // This call is one of its parts, so that it is not settled before all disks have it.
  const auto pending =
      std::make_shared<PendingCommand>(PendingCommand{command, Clock::now(), catalog_id_, /*awaited_count=*/1});
  const bool is_published = has_pending_publication(command.dataset_id()) || store_.is_published(command.dataset_id());
  pending_commands_.push_back(pending);
  // Writes to a published dataset may belong to a repair, which a repeated publication must not disturb.
  if (command.action() != pb::DatasetCommand::publish || !is_published)
    peer_service_.abort_writes(command.dataset_id());
  const bool changes_disks = command.action() != pb::DatasetCommand::abandon || !is_published;
  for (std::uint32_t index = 0; changes_disks && index < disk_threads_.size(); ++index) {
    // The thread of a failed disk may hang in an attempt to attach it. Its inventory is sent when it returns.
    const bool is_awaited = store_.get_disks().get_disk(index).is_usable();
    if (is_awaited) ++pending->awaited_count;
    const bool is_discard = command.action() == pb::DatasetCommand::discard && command.disk_index() == index;
    if (is_discard) store_.get_directory(index).add_pending_discard(command, pending->arrival_time);
    post_to_disk(index, [this, pending, index, is_awaited, is_discard](const std::stop_token& stop) {
      const bool has_succeeded = !stop.stop_requested() && apply_to_disk(*pending, index, stop);
      if (is_discard) store_.get_directory(index).remove_pending_discard(pending->message, pending->arrival_time);
      mark_disk_changed(index);
      if (is_awaited) finish_part(*pending, has_succeeded);
    });
  }
  lock.unlock();
  finish_part(*pending, /*has_succeeded=*/true);
}

void DatasetCommands::set_catalog_id(std::uint64_t catalog_id) {
  const MutexLock lock(mutex_);
  if (std::exchange(catalog_id_, catalog_id) == catalog_id) return;
  if (!pending_commands_.empty()) on_inventory_outdated_();
  for (std::uint32_t index = 0; index < disk_threads_.size(); ++index)
    post_to_disk(index, [this, index](const std::stop_token&) { finish_previous_catalog(index); });
}

void DatasetCommands::omit_pending_deletions(pb::Registration& inventory) {
  const MutexLock lock(mutex_);
  for (const std::shared_ptr<PendingCommand>& pending : pending_commands_) {
    const pb::DatasetCommand& command = pending->message;
    if (pending->catalog_id == catalog_id_ || pending->awaited_count == 0) continue;
    for (pb::StoredDataset& stored : *inventory.mutable_datasets()) {
      if (stored.dataset_id() != command.dataset_id()) continue;
      if (command.action() == pb::DatasetCommand::remove) stored.clear_file_ids();
      if (command.action() != pb::DatasetCommand::discard || stored.disk_index() != command.disk_index()) continue;
      const std::set<std::uint64_t> discarded_ids(command.file_ids().begin(), command.file_ids().end());
      auto& file_ids = *stored.mutable_file_ids();
      const auto is_discarded = [&](std::uint64_t file_id) { return discarded_ids.contains(file_id); };
      file_ids.erase(std::remove_if(file_ids.begin(), file_ids.end(), is_discarded), file_ids.end());
    }
  }
}

void DatasetCommands::begin_registration() {
  const MutexLock lock(mutex_);
  changed_disk_indexes_.clear();
}

void DatasetCommands::mark_disk_changed(std::uint32_t disk_index) {
  const MutexLock lock(mutex_);
  changed_disk_indexes_.insert(disk_index);
}

void DatasetCommands::finish_previous_catalog(std::uint32_t disk_index) {
  store_.get_directory(disk_index).forget_deletions();
  const MutexLock lock(mutex_);
  if (changed_disk_indexes_.contains(disk_index)) on_inventory_outdated_();
}

bool DatasetCommands::has_pending_publication(std::uint64_t dataset_id) const {
  return std::ranges::any_of(pending_commands_, [&](const std::shared_ptr<PendingCommand>& pending) {
    return pending->message.dataset_id() == dataset_id && pending->message.action() == pb::DatasetCommand::publish;
  });
}

bool DatasetCommands::apply_to_disk(const PendingCommand& command, std::uint32_t disk_index,
                                    const std::stop_token& stop) {
  try {
    store_.apply_command(command.message, command.arrival_time, stop, disk_index);
    return true;
  } catch (const Error& error) {
    spdlog::error("dataset_command_failed action={} dataset_id={} error={}",
                  pb::DatasetCommand::Action_Name(command.message.action()), format_id(command.message.dataset_id()),
                  quote_log_value(error.what()));
    return false;
  }
}

void DatasetCommands::finish_part(PendingCommand& command, bool has_succeeded) {
  const MutexLock lock(mutex_);
  --command.awaited_count;
  command.has_failed |= !has_succeeded;
  for (; !pending_commands_.empty() && pending_commands_.front()->awaited_count == 0; pending_commands_.pop_front()) {
    const pb::DatasetCommand& applied = pending_commands_.front()->message;
    // A write that arrived before its disk refused the dataset has opened a file again.
    if (applied.action() != pb::DatasetCommand::publish && applied.action() != pb::DatasetCommand::discard) {
      peer_service_.abort_writes(applied.dataset_id());
    }
    if (!pending_commands_.front()->has_failed) {
      spdlog::info("dataset_command_applied action={} dataset_id={}", pb::DatasetCommand::Action_Name(applied.action()),
                   format_id(applied.dataset_id()));
    }
    on_settled_(applied.dataset_id());
  }
}

}  // namespace pipesort::worker
