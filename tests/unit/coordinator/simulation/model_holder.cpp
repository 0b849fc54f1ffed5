#include "coordinator/simulation/model_holder.h"

#include <algorithm>

#include "coordinator/simulation/model_member.h"
#include "coordinator/simulation/model_worker.h"
#include "exchange/round_peers.h"
#include "sort/partition/bucket_list.h"
#include "sort/partition/cut_ranges.h"

namespace pipesort::coordinator::simulation {

void ModelHolder::fill_report(bool is_first_report, pb::TaskReport& report) {
  if (std::exchange(is_reported, true) && !is_first_report) return;
  pb::HolderReport& holder = *report.mutable_holder();
  for (const auto& [round_id, round] : rounds) *holder.add_rounds() = round.pieces;
}

ModelPieceReceiver::ModelPieceReceiver(ModelMember& member)
    : member_(member), slices_(member.spec.group().slices()), ledger_(slices_) {}

void ModelPieceReceiver::advance() {
  World& world = member_.world;
  if (is_finished_ || world.choose_percent(20)) return;
  // A truncated round may leave pages that have arrived.
  const bool drops_pages = member_.machine.get_update().is_truncated() && world.choose_percent(50);
  const std::vector<ModelPage> pages = member_.exchange.receive(drops_pages ? 0 : 1 + world.choose(8));
  for (const ModelPage& page : pages) store_page(page);
  if (pages.empty() && !member_.machine.expects_records()) finish_round();
}

void ModelPieceReceiver::store_page(const ModelPage& page) {
  if (!member_.holder) throw InvariantViolation("a page has arrived at a member without a store");
  if (member_.holder->has_failed) throw make_failure(pb::TaskFailure::transient, "the bucket store has failed");
  const std::uint32_t group_index = member_.spec.members(static_cast<int>(member_.spec.member_index())).group_index();
  const std::vector<sort::Bucket> buckets =
      sort::list_buckets(member_.machine.get_update().bucket_ranges(), group_index);
  auto& record_counts = *stored_.pieces.mutable_bucket_record_counts();
  record_counts.Resize(static_cast<int>(buckets.size()), 0);
  for (const auto& entry : page.records) {
    const auto bucket = std::ranges::find_if(
        buckets, [&](const sort::Bucket& candidate) { return contains_key(candidate.range, entry.first); });
    if (bucket == buckets.end()) throw InvariantViolation("a holder has got a record of another group");
    ++record_counts[static_cast<int>(bucket - buckets.begin())];
  }
  ModelHolder::Segment& segment = stored_.segments.emplace_back(ModelHolder::Segment{page.records});
  const std::size_t disk_index = member_.world.choose(2 * member_.worker.disks.size());
  if (disk_index < member_.worker.disks.size() && !member_.worker.disks[disk_index].has_failed)
    segment.disk_index = disk_index;
  ledger_.add_page(page.trailer, page.records.size());
}

void ModelPieceReceiver::finish_round() {
  is_finished_ = true;
  member_.machine.finish_merge({});
  if (!member_.holder) return;
  stored_.pieces.set_round_id(member_.spec.round_id());
  ledger_.fill_pieces(stored_.pieces);
  const std::vector<std::uint32_t> incomplete_indexes = ledger_.list_incomplete_slices();
  stored_.dropped_slices.emplace(slices_, incomplete_indexes);
  member_.world.path_counts["piece_incomplete"] += incomplete_indexes.size();
  member_.holder->rounds[member_.spec.round_id()] = std::move(stored_);
  member_.holder->is_reported = false;
}

void ModelBucketSender::plan_reads() {
  const pb::RoundUpdate& update = member_.machine.get_update();
  const std::vector<std::uint32_t> peer_indexes = exchange::list_peer_indexes(member_.spec);
  sort::KeyRangeMessages group_ranges;
  for (const pb::KeyRange& range : update.ranges()) {
    if (std::ranges::binary_search(peer_indexes, range.member_index())) *group_ranges.Add() = range;
  }
  std::vector<worker::BucketRead> reads;
  for (std::uint32_t step = 0; step <= update.reread().step_count(); ++step) {
    const sort::KeyRangeMessages ranges = sort::get_step_ranges(group_ranges, update.reread(), step);
    for (const auto& [round_id, round] : member_.held_rounds) {
      for (const ModelHolder::Segment& segment : round.segments) {
        std::vector<ModelPage> pages;
        for (const auto& entry : segment.records) {
          const auto range =
              std::ranges::find_if(ranges, [&](const pb::KeyRange& keys) { return contains_key(keys, entry.first); });
          if (range == ranges.end()) continue;
          if (round.dropped_slices.value().contains_ordinal(get_ordinal(entry.first))) {
            ++member_.world.path_counts["incomplete_record_dropped"];
          } else {
            pages.push_back({.receiver_index = range->member_index(), .records = {entry}});
          }
        }
        if (pages.empty()) continue;
        reads.push_back({.step = step, .disk_index = segment.disk_index, .bytes = 1});
        pages_.push_back(std::move(pages));
      }
    }
  }
  machine_.emplace(std::move(reads), member_.worker.disks.size(), member_.buffer_sizes.buffers_per_disk,
                   update.reread().step_count());
  if (peer_indexes.size() < static_cast<std::size_t>(member_.spec.members_size()))
    member_.world.path_counts["several_groups"] = 1;
}

void ModelBucketSender::advance() {
  World& world = member_.world;
  if (!machine_) plan_reads();
  if (member_.machine.get_update().is_truncated() || member_.holder->has_failed) return;
  std::ranges::copy(machine_->take_disk_reads(), std::back_inserter(running_indexes_));
  std::erase_if(running_indexes_, [&](std::size_t index) {
    const std::size_t disk_index = machine_->get_read(index).disk_index.value();
    member_.holder->has_failed |= member_.worker.disks[disk_index].has_failed;
    if (member_.holder->has_failed || !world.choose_percent(member_.disk_percentages[disk_index])) return false;
    machine_->end_disk_read(index);
    return true;
  });
  while (machine_->has_sendable_read(member_.machine.get_completed_step_count()) && world.choose_percent(70)) {
    const std::size_t index = machine_->take_sendable_read();
    for (ModelPage& page : pages_[index]) member_.exchange.send(std::move(page));
    machine_->finish_read(index);
  }
  if (machine_->has_marker() && world.choose_percent(70)) member_.exchange.send_marker(machine_->take_marker());
}

}  // namespace pipesort::coordinator::simulation
