#include "worker/round/pending_parity_sender.h"

#include <algorithm>

#include "io/disk/disk_set.h"
#include "storage/files/buffers.h"
#include "storage/parity/segment_schedule.h"
#include "util/concurrency/work_class.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

// Two are being read, and one is being sent.
constexpr std::size_t kUnitBuffersPerDisk = 3;
constexpr std::size_t kRunBytesPerUnitBufferByte = 8;
constexpr Seconds kBorrowInterval{0.01};
// The reads get a fifth of a disk that the round keeps busy.
constexpr std::int32_t kUnitPriorityDifference = 2 * kPrioritiesPerDoubling;

std::uint64_t get_parity_unit_bytes(const pb::RoundSpec& spec) {
  return spec.parity().unit_record_count() * spec.parity().record_size();
}

}  // namespace

plan::PipelineSettings reserve_pending_parity_memory(const pb::RoundSpec& spec, std::size_t disk_count,
                                                     plan::PipelineSettings settings) {
  if (spec.pending_parity_files().empty()) return settings;
  const std::size_t min_run_bytes = sort::get_min_run_store_bytes({spec.parity().record_size(), spec.key()});
  settings.run_memory_bytes -=
      std::min(kUnitBuffersPerDisk * disk_count * storage::get_read_capacity(get_parity_unit_bytes(spec)),
               subtract_saturating(settings.run_memory_bytes, min_run_bytes) / kRunBytesPerUnitBufferByte);
  return settings;
}

void add_pending_parity_bytes(const pb::RoundSpec& spec, std::span<double> disk_bytes) {
  for (const pb::SendParityTask::File& entry : spec.pending_parity_files()) {
    if (const std::uint32_t index = entry.file().replicas().at(0).disk_index(); index < disk_bytes.size())
      disk_bytes[index] += static_cast<double>(get_parity_unit_bytes(spec) * entry.unit_indexes_size());
  }
}

void PendingParitySender::run(const std::stop_token& stop) {
  // A member without the memory for an accumulator probably has peers without one.
  if (round_.settings.parity_row_count == 0) return;
  WorkClass work_class = ScopedWorkClass::get_current();
  work_class.priority = std::clamp(work_class.priority, 0, kMaxWeightedPriority) - kUnitPriorityDifference;
  const ScopedWorkClass scope(work_class);
  const std::stop_callback forward_stop(stop, [this] { end_sending(); });
  try {
    send_units(end_source_.get_token());
  } catch (const CancelledError&) {
    throw_if_cancelled(stop);
  }
  reads_.clear();
}

// Each disk reads its files in order, and all disks finish together.
std::deque<PendingParitySender::Unit> PendingParitySender::list_units() const {
  std::map<std::uint32_t, std::vector<Unit>> units_by_disk;
  for (const pb::SendParityTask::File& entry : round_.spec.pending_parity_files()) {
    for (const std::uint32_t index : entry.unit_indexes())
      units_by_disk[entry.file().replicas().at(0).disk_index()].push_back({&entry.file(), index});
  }
  std::multimap<double, Unit> units_by_fraction;
  for (const auto& [disk_index, units] : units_by_disk) {
    for (std::size_t index = 0; index < units.size(); ++index)
      units_by_fraction.emplace(static_cast<double>(index) / static_cast<double>(units.size()), units[index]);
  }
  std::deque<Unit> units;
  for (const auto& [fraction, unit] : units_by_fraction) units.push_back(unit);
  return units;
}

void PendingParitySender::send_units(const std::stop_token& stop) {
  sender_.emplace(round_.context.storage, round_.spec.parity());
  for (std::deque<Unit> units = list_units(); !units.empty() || !reads_.empty(); throw_if_cancelled(stop)) {
    if (!units.empty() && (failed_file_ids_.contains(units.front().file->id()) || try_start_read(units.front()))) {
      units.pop_front();
    } else if (reads_.empty()) {
      sleep_unless_stopped(kBorrowInterval, stop);
    } else if (reads_.front().read.wait_for(kBorrowInterval, stop)) {
      send_first_read(stop);
    }
  }
  sender_->wait_until_sent(stop);
}

// All memory of the merge is free once it has ended, so this does not fail for ever.
bool PendingParitySender::try_start_read(const Unit& unit) {
  if (*buffer_count_ >= kUnitBuffersPerDisk * round_.context.disks->get_disk_count()) return false;
  const std::uint64_t unit_bytes = get_parity_unit_bytes(round_.spec);
  Buffer buffer = round_.context.storage.arena->try_borrow(storage::get_read_capacity(unit_bytes));
  if (!buffer) return false;
  ++*buffer_count_;
  buffer = storage::observe_release(std::move(buffer), [count = buffer_count_] { --*count; });
  const pb::ParityPlan& plan = round_.spec.parity();
  const pb::DataFile& file = *unit.file;
  const storage::DataFileInfo info = storage::make_file_info(plan.dataset_id(), file.id(), plan.record_size(), file);
  const storage::ReplicaReader& reader =
      readers_.try_emplace(file.id(), *round_.context.storage.store, info, file.replicas(0)).first->second;
  const std::uint64_t offset = unit.index * unit_bytes;
  reads_.push_back(
      {unit, reader.read_bytes({offset, std::min(unit_bytes, info.get_stored_size() - offset)}, std::move(buffer))});
  return true;
}

// The coordinator finds the units of a failed file without parity, and then checks that file before the commit.
void PendingParitySender::send_first_read(const std::stop_token& stop) {
  auto [unit, read] = std::move(reads_.front());
  reads_.pop_front();
  storage::RecordBlock block;
  try {
    block = read.wait(stop);
  } catch (const Error& error) {
    throw_if_cancelled(stop);
    if (failed_file_ids_.insert(unit.file->id()).second)
      spdlog::warn("pending_parity_skipped file_id={} error={}", format_id(unit.file->id()),
                   quote_log_value(error.what()));
    return;
  }
  // Rows are filled only by senders that use the same layout at the same time.
  const storage::SegmentSchedule segments(round_.spec.parity(), round_.stripes.stripe_record_count);
  storage::ParitySender& sender = sender_.value();
  sender.send_units({.file_id = unit.file->id(),
                     .worker = round_.context.name,
                     .layout_index = segments.find_layout_index(sender.get_position_window())},
                    unit.index, std::make_shared<const Buffer>(std::move(block.buffer)), block.records);
  read_bytes_ += block.records.size();
}

}  // namespace pipesort::worker
