#include "worker/round/send_machine.h"

#include <algorithm>
#include <cassert>

#include "plan/reread_plan.h"

namespace pipesort::worker {
namespace {

// The part of the input that withholds nothing and is read first, so that receivers learn how well the records
// compress. A link that is slower than the disks would make them wait meanwhile, so it gets none.
constexpr double kProbeFraction = 0.1;

}  // namespace

SendMachine::SendMachine(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes)
    : input_(input), queue_(input, disk_count, sizes), disks_(disk_count) {
  for (std::size_t index = 0; index < input.get_file_count(); ++index) {
    if (input.is_owned(index)) continue;
    const pb::InputFile& file = input.get_file(index);
    disks_.at(input.get_disk_index(index)).file_ids_by_owner[file.owner_index()].push_back(file.file_id());
  }
  for (DiskState& disk : disks_) enter_step(disk, 0);
}

void SendMachine::set_ranges(const pb::RoundUpdate& update) {
  has_ranges_ = true;
  last_step_ = update.reread().step_count();
  lead_step_count_ = update.reread().lead_step_count();
  schedule_ = plan::choose_reread_schedule(update.reread(), /*capacity_factor=*/1);
  // What is spilled has to come from chunks without a step, and receivers spill the oldest.
  const double probe_fraction = update.reread().link_cost() > 1 ? 0 : kProbeFraction;
  if (last_step_ > 0) queue_.interleave_steps(std::max(schedule_.spilled_fraction, probe_fraction));
  if (presorted_index_) queue_.add_presorted_files(*presorted_index_, update);
  presorted_index_.reset();
  queue_.move_shares_to_front();
  advance_steps();
}

void SendMachine::set_completed_step_count(std::uint32_t count) {
  completed_step_count_ = count;
  advance_steps();
}

bool SendMachine::has_disk_work(std::size_t disk_index) const {
  return has_read(disk_index) || has_steal_candidates(disk_index);
}

std::optional<ChunkRead> SendMachine::take_read(std::size_t disk_index) {
  if (!has_read(disk_index)) return std::nullopt;
  // A second read on a disk that is behind would pace every merge, and the other disks have time to spill.
  const bool may_withhold = !queue_.is_disk_behind(disk_index);
  ChunkRead read = queue_.take(disk_index);
  start_read(read, may_withhold);
  advance_steps();
  return read;
}

// The records wait in memory that also receives peers' output. No merge can need that before this member's first
// marker.
std::vector<ChunkRead> SendMachine::take_served_reads(const Chunk& chunk) {
  if (!has_ranges_ || marker_ > 0) return {};
  const bool may_withhold = !queue_.is_disk_behind(input_.get_disk_index(chunk.file_index));
  std::vector<ChunkRead> reads = queue_.take_first_reads(chunk);
  for (ChunkRead& read : reads) {
    start_read(read, may_withhold);
    shared_read_bytes_ += input_.get_size(read.chunk);
  }
  advance_steps();
  return reads;
}

void SendMachine::start_read(ChunkRead& read, bool may_withhold) {
  if (read.step == 0 && !read.is_presorted && may_withhold) read.cut_step = schedule_.choose_step(read.tail_fraction);
  assert(read.cut_step <= last_step_ && (read.cut_step == 0 || completed_step_count_ == 0));
  disks_[input_.get_disk_index(read.chunk.file_index)].running_steps.insert(read.step);
}

void SendMachine::finish_read(const ChunkRead& read, const ChunkOutcome& outcome) {
  std::multiset<std::uint32_t>& running_steps = disks_[input_.get_disk_index(read.chunk.file_index)].running_steps;
  assert(may_send(read) && running_steps.contains(read.step));
  running_steps.erase(running_steps.find(read.step));
  if (read.step > 0) late_record_count_ += read.chunk.record_count;
  if (read.is_first_read()) {
    tally_ += outcome.tally;
    tallies_by_input_[input_.get_file(read.chunk.file_index).input_index()] += outcome.tally;
    coverage_ += record::get_ordinal_coverage(input_.get_first_ordinal(read.chunk), read.chunk.record_count);
  } else {
    reread_record_count_ += read.chunk.record_count;
  }
  if (read.cut_step != 0 && outcome.sent_record_count < read.chunk.record_count) {
    queue_.add({.chunk = read.chunk, .step = read.cut_step, .crc = outcome.crc});
  }
  advance_steps();
}

std::vector<OwnerRequest> SendMachine::take_steal_requests(std::size_t disk_index) {
  if (has_read(disk_index) || !has_disk_work(disk_index)) return {};
  DiskState& disk = disks_[disk_index];
  const pb::RoundSpec& spec = input_.get_spec();
  std::vector<OwnerRequest> requests;
  // Later steps are too short to ask one owner after another.
  do {
    // Members start at different owners.
    auto owner = disk.candidate_indexes.upper_bound(spec.member_index());
    if (owner == disk.candidate_indexes.end()) owner = disk.candidate_indexes.begin();
    pb::StealRequest& request = requests.emplace_back(OwnerRequest{.owner_index = *owner}).request;
    request.set_round_id(spec.round_id());
    request.set_member_index(spec.member_index());
    request.set_step(disk.step);
    const std::vector<std::uint64_t>& file_ids = disk.file_ids_by_owner.at(*owner);
    request.mutable_file_ids()->Add(file_ids.begin(), file_ids.end());
    disk.candidate_indexes.erase(owner);
  } while (disk.step > 0 && !disk.candidate_indexes.empty());
  disk.request_count = requests.size();
  return requests;
}

void SendMachine::finish_steal(std::size_t disk_index, const OwnerRequest& request, const pb::StealResponse& response) {
  DiskState& disk = disks_[disk_index];
  assert(disk.request_count > 0);
  --disk.request_count;
  if (response.record_count() > 0) {
    queue_.add_stolen(response, request.request.step());
    ++stolen_chunk_count_;
    disk.candidate_indexes.insert(request.owner_index);
  }
  advance_steps();
}

pb::StealResponse SendMachine::serve_steal(const pb::StealRequest& request, std::span<const double> disk_rates) {
  pb::StealResponse response = queue_.take_for_steal(request, disk_rates);
  advance_steps();
  return response;
}

exchange::Marker SendMachine::take_marker() {
  assert(has_marker());
  marker_ = find_marker();
  advance_steps();
  return marker_;
}

std::uint64_t SendMachine::get_upcoming_read_bytes(std::size_t disk_index) const {
  return queue_.get_queued_bytes(disk_index, lead_step_count_ > 0 ? open_step_ + lead_step_count_ + 1 : UINT32_MAX);
}

void SendMachine::fill_progress(pb::RoundProgress& progress) const {
  progress.set_scanned_record_count(tally_.record_count);
  progress.set_reread_record_count(late_record_count_);
  progress.set_pending_reread_record_count(queue_.get_second_read_bytes() / input_.get_spec().record_size());
  progress.set_scheduled_reread_fraction(static_cast<float>(schedule_.get_reread_fraction()));
  progress.set_scheduled_merged_fraction(static_cast<float>(schedule_.merged_fraction));
  progress.clear_backlogs();
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    pb::DiskBacklog& backlog = *progress.add_backlogs();
    backlog.set_first_read_bytes(queue_.get_first_read_bytes(index));
    backlog.set_second_read_bytes(queue_.get_queued_bytes(index) - backlog.first_read_bytes());
  }
}

void SendMachine::fill_result(pb::RoundResult& result) const {
  *result.mutable_scan_tally() = tally_.to_message();
  for (const auto& [index, tally] : tallies_by_input_)
    (*result.mutable_input_scan_tallies())[index] = tally.to_message();
  result.set_scan_coverage(coverage_);
  result.set_shared_read_bytes(shared_read_bytes_);
  result.set_stolen_chunk_count(stolen_chunk_count_);
  result.set_reread_bytes(reread_record_count_ * input_.get_spec().record_size());
}

void SendMachine::enter_step(DiskState& disk, std::uint32_t step) {
  disk.step = step;
  disk.candidate_indexes.clear();
  for (const auto& [owner_index, file_ids] : disk.file_ids_by_owner) disk.candidate_indexes.insert(owner_index);
}

bool SendMachine::has_read(std::size_t disk_index) const {
  return has_read_up_to(disk_index,
                        disks_[disk_index].step + (has_steal_candidates(disk_index) ? 0 : lead_step_count_));
}

bool SendMachine::has_read_up_to(std::size_t disk_index, std::uint32_t step) const {
  const std::optional<std::uint32_t> first_step = queue_.find_first_step(disk_index);
  return first_step && *first_step <= step;
}

bool SendMachine::has_steal_candidates(std::size_t disk_index) const {
  const DiskState& disk = disks_[disk_index];
  return has_ranges_ && disk.request_count == 0 && !disk.candidate_indexes.empty();
}

// A step opens once the previous one has its marker, so that its pages cannot delay that marker, and once the receivers
// are near enough to have room for it. A disk may read one step further.
void SendMachine::advance_steps() {
  if (!has_ranges_) return;
  // Until step 0 is complete no merge frees memory, so only spare memory takes further steps.
  const std::uint32_t last_step_with_room = completed_step_count_ > 0
                                                ? completed_step_count_ + schedule_.lookahead_step_count - 1
                                                : schedule_.lookahead_step_count - sort::kLookaheadStepCount;
  open_step_ = std::max(open_step_, std::min(marker_, last_step_with_room));
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    DiskState& disk = disks_[index];
    // A running first read may still add a read to any step.
    while (disk.step <= std::min(open_step_, last_step_) && !has_read_up_to(index, disk.step) &&
           !has_steal_candidates(index) && disk.request_count == 0 && !disk.running_steps.contains(0)) {
      enter_step(disk, disk.step + 1);
      if (disk.step > last_step_) disk.candidate_indexes.clear();
    }
  }
}

exchange::Marker SendMachine::find_marker() const {
  std::uint32_t step_count = exchange::kAllSteps;
  for (const DiskState& disk : disks_) {
    step_count =
        std::min(step_count, disk.running_steps.empty() ? disk.step : std::min(disk.step, *disk.running_steps.begin()));
  }
  return step_count > last_step_ ? exchange::kAllSteps : step_count;
}

}  // namespace pipesort::worker
