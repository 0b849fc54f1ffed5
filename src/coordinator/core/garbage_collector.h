#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "coordinator/core/dataset.h"

namespace pipesort::coordinator {

// Owns the tombstones, and sends every DatasetCommand. A command follows only from a committed manifest or tombstone,
// so a dataset that the catalog does not know is left alone.
class GarbageCollector {
 public:
  // Takes its entries out of `entries`.
  GarbageCollector(TermState& term, Membership& membership, catalog::CatalogEntries& entries);

  // Stages a tombstone, and tells the workers after the commit. `action` is `abandon` or `remove`.
  void stage_tombstone(std::uint64_t dataset_id, pb::DatasetCommand::Action action);
  // After the commit, tells each worker which of its files the manifest lists. Unless `keeps_files`, a disk without the
  // published marker deletes the others.
  void stage_publication(const DatasetPin& dataset, bool keeps_files);

  // After the commit, tells the worker to delete `file_ids` on `disk`, and the dataset's unfinished files on all disks.
  void stage_discard(const DiskId& disk, std::uint64_t dataset_id, const std::set<std::uint64_t>& file_ids);
  // Sends the dataset's tombstone again, if it has one.
  void repeat_tombstone(const std::string& worker, std::uint64_t dataset_id);

  // Sends the commands that a registering worker has missed. `find_dataset` returns null for an unknown ID.
  void reconcile_inventory(const pb::Registration& registration,
                           const std::function<DatasetPin(std::uint64_t)>& find_dataset);
  void mark_settled(const std::string& worker, std::uint64_t dataset_id);

  // Returns whether a live worker may be about to report more available bytes, because of a command that was sent by
  // `max_command_seconds` on the job clock.
  bool is_reclaiming_space(double max_command_seconds) const;
  bool has_unsettled_command(const std::string& worker) const { return unsettled_commands_.contains(worker); }

 private:
  struct UnsettledCommand {
    std::uint64_t dataset_id = 0;
    double sent_seconds = 0;
  };

  void stage_batches();
  void send_command(const std::string& worker, const pb::DatasetCommand& command);

  TermState& term_;
  Membership& membership_;
  // Of all tombstones, by dataset ID. None is ever dropped, because a disk may return after any number of deletions.
  std::map<std::uint64_t, pb::DatasetCommand::Action> actions_;
  // Those that are in no batch, oldest first.
  std::deque<pb::Tombstone> recent_tombstones_;
  pb::TombstoneBatch last_batch_;
  // The commands that each worker has not confirmed, oldest first.
  std::map<std::string, std::deque<UnsettledCommand>> unsettled_commands_;
  double last_command_seconds_ = 0;
};

}  // namespace pipesort::coordinator
