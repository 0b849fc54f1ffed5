#include "worker/round/send_machine.h"

#include <algorithm>
#include <cassert>

#include "plan/reread_plan.h"

namespace pipesort::worker {
namespace {

// The part of the input that withholds nothing and is read first, so that receivers learn how well the records
// compress. It loads the links about twice as much as the rest of the pass.
constexpr double kProbeFraction = 0.03;

}  // namespace

SendMachine::SendMachine(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes)
    : input_(input),
      queue_(input, disk_count, sizes),
      disks_(disk_count),
      policy_(input, disk_count, sizes.chunks_per_extent * sizes.record_count * input.get_spec().record_size()),
      free_fetch_buffer_count_(sizes.fetch_buffer_count),
      free_share_buffer_count_(sizes.fetch_buffer_count) {}

void SendMachine::set_ranges(const pb::RoundUpdate& update) {
  has_ranges_ = true;
  last_step_ = update.reread().step_count();
  lead_step_count_ = update.reread().lead_step_count();
  schedule_ = plan::choose_reread_schedule(update.reread(), /*capacity_factor=*/1);
  // What is spilled has to come from chunks without a step, and receivers spill the oldest.
  if (last_step_ > 0) queue_.interleave_steps(std::max(schedule_.spilled_fraction, kProbeFraction));
  if (presorted_index_) queue_.add_presorted_files(*presorted_index_, update);
  presorted_index_.reset();
  queue_.postpone_rebuild_sources();
  advance_steps();
}

void SendMachine::set_completed_step_count(std::uint32_t count) {
  completed_step_count_ = count;
  advance_steps();
}

void SendMachine::advance_time(double seconds, std::span<const double> disk_rates) {
  policy_.advance_time(seconds, disk_rates);
  if (const ChunkRead* read = find_fetch(/*may_use_parity=*/true)) prepare_fetch(read->chunk.file_index);
}

bool SendMachine::prepare_fetch(std::size_t file_index) {
  if (!input_.is_fetched_from_parity(file_index)) return true;
  needs_parity_groups_ = true;
  return has_parity_groups_;
}

// A disk starts a read if it can do half of it in time.
bool SendMachine::has_read(std::size_t disk_index) const {
  if (!has_due_read(disk_index)) return false;
  const ChunkRead& read = queue_.peek(disk_index);
  // While this member has shares left, so have the others, and their reads of this file will scan it.
  // They skip a slow disk. Once most disks are idle, it is only this member that is late with its shares.
  if (has_ranges_ && queue_.peek_share() != nullptr && read.step == 0 && !policy_.get_advice().has_idle_disks() &&
      input_.get_file(read.chunk.file_index).is_rebuild_source() && !policy_.has_faster_source(read.chunk.file_index))
    return false;
  const bool can_fetch = has_parity_groups_ || !input_.is_fetched_from_parity(read.chunk.file_index);
  return !can_fetch || !policy_.should_fetch(read, input_.get_size(read.chunk) / 2);
}

ChunkRead SendMachine::take_read(std::size_t disk_index) {
  assert(has_read(disk_index));
  ChunkRead read = queue_.take(disk_index);
  start_read(read, /*may_withhold=*/true);
  open_reads_[read.id] = {read};
  policy_.add_pending_read(read);
  advance_steps();
  return read;
}

bool SendMachine::end_local_read(const ChunkRead& read, bool has_succeeded) {
  policy_.remove_pending_read(read);
  if (has_succeeded) return open_reads_.erase(read.id) > 0;
  if (open_reads_.contains(read.id)) open_reads_.at(read.id).has_failed = true;
  return false;
}

ChunkRead SendMachine::take_fetch() {
  ChunkRead read = *find_fetch(has_parity_groups_);
  // A share, or a chunk whose disk is slow or has failed, would have to be fetched twice if it withheld anything.
  if (input_.is_share(read.chunk.file_index)) {
    queue_.remove_share();
    start_read(read, /*may_withhold=*/false);
  } else if (read.id == 0) {
    queue_.take(input_.get_disk_index(read.chunk.file_index));
    start_read(read, /*may_withhold=*/!policy_.has_faster_source(read.chunk.file_index));
    advance_steps();
  } else {
    read.cut_step = 0;
  }
  read.is_fetched = true;
  open_reads_[read.id] = {.read = read, .is_being_fetched = true};
  --get_free_buffer_count(read);
  return read;
}

bool SendMachine::end_fetch(const ChunkRead& read) {
  if (!input_.is_share(read.chunk.file_index)) fetched_bytes_ += input_.get_size(read.chunk);
  const bool is_first = open_reads_.erase(read.id) > 0;
  if (!is_first) ++get_free_buffer_count(read);
  return is_first;
}

// The last buffer is for a read that can be sent at once, because the others may wait for that one.
const ChunkRead* SendMachine::find_fetch(bool may_use_parity) const {
  if (!has_ranges_) return nullptr;
  if (free_share_buffer_count_ > 0 && queue_.peek_share() != nullptr) return queue_.peek_share();
  if (free_fetch_buffer_count_ == 0) return nullptr;
  const ChunkRead* best = nullptr;
  std::uint64_t best_queued_bytes = 0;
  const auto consider = [&](const ChunkRead& read, std::uint64_t queued_bytes) {
    if (!may_use_parity && input_.is_fetched_from_parity(read.chunk.file_index)) return;
    if (free_fetch_buffer_count_ == 1 && !may_send(read)) return;
    if (best != nullptr && std::pair(best->step, queued_bytes) <= std::pair(read.step, best_queued_bytes)) return;
    best = &read;
    best_queued_bytes = queued_bytes;
  };
  for (const auto& [id, entry] : open_reads_) {
    if (!entry.is_being_fetched && (entry.has_failed || policy_.should_duplicate(entry.read)))
      consider(entry.read, UINT64_MAX);
  }
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    if (!has_due_read(index)) continue;
    const ChunkRead& read = queue_.peek(index);
    const std::uint64_t bytes = queue_.get_queued_bytes(index, read.step);
    if (policy_.should_fetch(read, bytes - input_.get_size(read.chunk) / 2)) consider(read, bytes);
  }
  return best;
}

std::size_t& SendMachine::get_free_buffer_count(const ChunkRead& read) {
  return input_.is_share(read.chunk.file_index) ? free_share_buffer_count_ : free_fetch_buffer_count_;
}

// The records wait in memory that also receives peers' output. No merge can need that before this member's first
// marker.
std::vector<ChunkRead> SendMachine::take_served_reads(const Chunk& chunk) {
  if (!has_ranges_ || marker_ > 0) return {};
  std::vector<ChunkRead> reads = queue_.take_first_reads(chunk);
  for (ChunkRead& read : reads) {
    start_read(read, /*may_withhold=*/true);
    shared_read_bytes_ += input_.get_size(read.chunk);
  }
  advance_steps();
  return reads;
}

void SendMachine::start_read(ChunkRead& read, bool may_withhold) {
  const std::size_t disk_index = input_.get_disk_index(read.chunk.file_index);
  read.id = ++last_read_id_;
  if (read.step == 0 && read.tail_fraction < 1 && may_withhold) {
    const double weight = policy_.get_reread_weight(disk_index, queue_.get_first_read_bytes(disk_index));
    if (weight > 0) read.cut_step = schedule_.choose_step(read.tail_fraction / weight);
  }
  assert(read.cut_step <= last_step_ && (read.cut_step == 0 || completed_step_count_ == 0));
  disks_[disk_index].running_steps.insert(read.step);
}

void SendMachine::finish_read(ChunkRead read, const ChunkOutcome& outcome) {
  if (outcome.damaged_record_count > 0) {
    read.chunk.record_count -= outcome.damaged_record_count;
    ChunkRead rest = read;
    rest.chunk = {read.chunk.file_index, read.chunk.first_record + read.chunk.record_count,
                  outcome.damaged_record_count};
    start_read(rest, /*may_withhold=*/false);
    open_reads_[rest.id] = {.read = rest, .has_failed = true};
  }
  std::multiset<std::uint32_t>& running_steps = disks_[input_.get_disk_index(read.chunk.file_index)].running_steps;
  assert(may_send(read) && running_steps.contains(read.step));
  running_steps.erase(running_steps.find(read.step));
  if (read.is_fetched) ++get_free_buffer_count(read);
  if (read.step > 0) late_record_count_ += read.chunk.record_count;
  if (read.is_first_read()) {
    tally_ += outcome.tally;
    kept_tally_ += outcome.kept_tally;
    tallies_by_input_[input_.get_file(read.chunk.file_index).input_index()] += outcome.tally;
    coverage_ += record::get_ordinal_coverage(input_.get_first_ordinal(read.chunk), read.chunk.record_count);
    // The ledger has no tally of what a filter keeps.
    if (input_.get_dataset(read.chunk.file_index).is_presorted() && !input_.get_spec().has_filter()) {
      presorted_ledger_.add_read(read.step, input_.get_file(read.chunk.file_index).input_index(),
                                 input_.get_first_ordinal(read.chunk), outcome.tally);
    }
  } else if (read.is_tallied) {
    pretallied_record_count_ += read.chunk.record_count;
  } else {
    reread_record_count_ += read.chunk.record_count;
  }
  if (read.cut_step != 0 && outcome.sent_record_count < read.chunk.record_count) {
    queue_.add({.chunk = read.chunk, .step = read.cut_step, .crc = outcome.crc});
  }
  advance_steps();
}

exchange::Marker SendMachine::take_marker() {
  assert(has_marker());
  marker_ = find_marker();
  advance_steps();
  return marker_;
}

std::uint64_t SendMachine::get_upcoming_read_bytes(std::size_t disk_index) const {
  if (completed_step_count_ == 0) return queue_.get_first_read_bytes(disk_index);
  return queue_.get_queued_bytes(disk_index, lead_step_count_ > 0 ? open_step_ + lead_step_count_ + 1 : UINT32_MAX);
}

std::uint64_t SendMachine::get_remaining_bytes() const {
  // Such a sender is usually slow, so it could not catch up if it had to wait until the others have as little left.
  if (input_.get_spec().kind() == pb::distribution_round && input_.get_spec().group().store_id() == 0)
    return UINT64_MAX;
  std::uint64_t bytes = queue_.count_share_records() * input_.get_spec().record_size();
  for (std::size_t index = 0; index < disks_.size(); ++index) bytes += queue_.get_queued_bytes(index, marker_);
  return bytes;
}

std::vector<double> SendMachine::list_first_read_bytes() const {
  std::vector<double> bytes(disks_.size());
  for (std::size_t index = 0; index < bytes.size(); ++index)
    bytes[index] = static_cast<double>(queue_.get_first_read_bytes(index));
  return bytes;
}

void SendMachine::fill_progress(pb::RoundProgress& progress) const {
  progress.set_scanned_record_count(tally_.record_count + pretallied_record_count_ + queue_.get_skipped_record_count());
  progress.set_reread_record_count(late_record_count_);
  progress.set_pending_reread_record_count(queue_.get_second_read_bytes() / input_.get_spec().record_size());
  progress.set_pending_rebuild_record_count(queue_.count_share_records());
  progress.set_scheduled_reread_fraction(static_cast<float>(schedule_.get_reread_fraction()));
  progress.set_scheduled_merged_fraction(static_cast<float>(schedule_.merged_fraction));
  progress.clear_backlogs();
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    pb::DiskBacklog& backlog = *progress.add_backlogs();
    backlog.set_first_read_bytes(queue_.get_first_read_bytes(index));
    backlog.set_second_read_bytes(queue_.get_queued_bytes(index) - backlog.first_read_bytes());
    backlog.set_bytes_per_second(static_cast<float>(policy_.get_disk_rate(index)));
  }
  progress.set_is_scan_complete(marker_ > 0);
  progress.set_needs_parity_groups(needs_parity_groups());
}

void SendMachine::fill_result(pb::RoundResult& result) const {
  *result.mutable_scan_tally() = tally_.to_message();
  for (const auto& [index, tally] : tallies_by_input_)
    (*result.mutable_input_scan_tallies())[index] = tally.to_message();
  if (input_.get_spec().has_filter()) *result.mutable_kept_tally() = kept_tally_.to_message();
  result.set_scan_coverage(coverage_);
  *result.mutable_presorted_scan() = presorted_ledger_.sum_steps(marker_);
  result.set_shared_read_bytes(shared_read_bytes_);
  result.set_fetched_bytes(fetched_bytes_);
  result.set_reread_bytes(reread_record_count_ * input_.get_spec().record_size());
}

bool SendMachine::has_due_read(std::size_t disk_index) const {
  return has_read_up_to(disk_index, disks_[disk_index].step + lead_step_count_);
}

bool SendMachine::has_read_up_to(std::size_t disk_index, std::uint32_t step) const {
  const std::optional<std::uint32_t> first_step = queue_.find_first_step(disk_index);
  return first_step && *first_step <= step;
}

// A step opens once the previous one has its marker, so that its pages cannot delay that marker, and once the receivers
// are near enough to have space for it. A disk may read one step further.
void SendMachine::advance_steps() {
  if (!has_ranges_) return;
  // Until step 0 is complete no merge frees memory, so only spare memory takes further steps.
  const std::uint32_t last_step_with_space = completed_step_count_ > 0
                                                 ? completed_step_count_ + schedule_.lookahead_step_count - 1
                                                 : schedule_.lookahead_step_count - sort::kLookaheadStepCount;
  open_step_ = std::max(open_step_, std::min(marker_, last_step_with_space));
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    DiskState& disk = disks_[index];
    // A running first read may still add a read to any step.
    while (disk.step <= std::min(open_step_, last_step_) && !has_read_up_to(index, disk.step) &&
           !disk.running_steps.contains(0)) {
      ++disk.step;
    }
  }
}

exchange::Marker SendMachine::find_marker() const {
  if (queue_.peek_share() != nullptr) return 0;
  std::uint32_t step_count = exchange::kAllSteps;
  for (const DiskState& disk : disks_) {
    step_count =
        std::min(step_count, disk.running_steps.empty() ? disk.step : std::min(disk.step, *disk.running_steps.begin()));
  }
  return step_count > last_step_ ? exchange::kAllSteps : step_count;
}

}  // namespace pipesort::worker
