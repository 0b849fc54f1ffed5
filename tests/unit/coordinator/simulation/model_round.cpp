#include "coordinator/simulation/model_round.h"

#include <algorithm>
#include <utility>

#include "coordinator/simulation/model_worker.h"

namespace pipesort::coordinator::simulation {

ModelRound::ModelRound(World& world, ModelWorker& worker, const pb::RoundSpec& spec)
    : member_(world, worker, spec),
      scanner_(member_),
      builder_(member_),
      contact_seconds_(spec.members_size(), world.seconds) {
  if (spec.kind() == pb::distribution_round) piece_receiver_.emplace(member_);
  if (spec.kind() == pb::merge_round) bucket_sender_.emplace(member_);
}

void ModelRound::update(const pb::RoundUpdate& update) {
  const pb::RoundUpdate& previous = member_.machine.get_update();
  const auto is_prefix = [](const auto& prefix, const auto& list) {
    return prefix.size() <= list.size() && std::equal(prefix.begin(), prefix.end(), list.begin());
  };
  const bool keeps_ranges =
      previous.ranges().empty() || update.ranges().empty() ||
      (std::ranges::equal(previous.ranges(), update.ranges(), {}, &pb::KeyRange::upper, &pb::KeyRange::upper) &&
       previous.reread().step_count() == update.reread().step_count());
  if (!keeps_ranges || !is_prefix(previous.lost_member_indexes(), update.lost_member_indexes()) ||
      (previous.is_truncated() && !update.is_truncated())) {
    throw InvariantViolation("an update contradicts an earlier one");
  }
  if (update.has_parity_groups()) member_.parity_groups = update.parity_groups();
  member_.machine.apply_update(update);
}

// Uneven rates make the members' shares differ.
void ModelRound::report_capacity() {
  pb::MemberCapacity& capacity = *(sample_ ? *sample_ : sample_.emplace()).mutable_capacity();
  for (const std::size_t percentage : member_.disk_percentages) {
    pb::DiskScan& disk = *capacity.add_disk_scans();
    disk.set_bytes_per_second(static_cast<double>(percentage) * 1e3);
    disk.set_bytes(static_cast<double>(member_.world.choose(4) * kRecordSize));
    disk.set_noise_factor(1);
  }
}

void ModelRound::take_sample() {
  if (member_.spec.has_group() && !member_.spec.group().needs_sample()) return report_capacity();
  World& world = member_.world;
  const pb::RoundSpec& spec = member_.spec;
  for (std::size_t file_index = 0; file_index < member_.input.get_file_count(); ++file_index) {
    if (member_.is_readable(file_index) || !member_.input.has_other_source(file_index)) continue;
    member_.bypass_bad_replica(file_index);
    if (!member_.machine.get_sender().prepare_fetch(file_index)) return;
  }
  const auto read_or_fetch = [&](const worker::Chunk& chunk) {
    return member_.is_readable(chunk.file_index) ? member_.read_chunk(chunk) : member_.fetch_chunk(chunk);
  };
  std::set<std::uint64_t> sort_keys;
  for (std::size_t file_index = 0; file_index < member_.input.get_file_count(); ++file_index) {
    if (member_.input.is_presorted(file_index) || spec.skips_sample()) continue;
    const pb::InputFile& file = member_.input.get_file(file_index);
    for (const auto& entry : read_or_fetch({file_index, 0, file.record_count()})) {
      const auto is_inside = [&](const pb::KeyRange& range) { return contains_key(range, entry.first); };
      if (world.choose_percent(50) && std::ranges::any_of(spec.unfinished_ranges(), is_inside)) {
        sort_keys.insert(entry.first);
      }
    }
  }
  pb::SampleSummary& sample = sample_.emplace();
  sample.set_stage(member_.machine.get_update().sample_stage());
  sample.set_quantile_size(sizeof(std::uint64_t));
  sample.set_quantile_weight(2);
  for (const std::uint64_t sort_key : sort_keys) sample.mutable_quantiles()->append(encode_sort_key(sort_key));
  worker::PresortedIndex index(member_.input);
  for (const worker::Chunk& probe : index.get_probes()) {
    const TaggedRecords records = read_or_fetch(probe);
    index.set_sort_key(probe, encode_sort_key(records.front().first));
  }
  if (spec.skips_sample()) ++world.path_counts["sample_skipped"];
  if (!spec.skips_sample()) index.summarize(sample);
  member_.machine.get_sender().set_presorted_index(std::move(index));
  sample.set_block_count(1);
  sample.set_seconds_per_block(0.01);
  sample.set_variance(world.choose_percent(3) ? 1e4 : 0);
  // On slow disks, a large partition is worth a new plan.
  sample.mutable_capacity()->set_disk_bytes_per_second(spec.round_id() % 3 == 0 ? 10 * kRecordSize : 4e7);
  const std::uint64_t share_bytes = spec.input_record_count() * spec.record_size() / spec.members_size();
  sample.mutable_capacity()->set_retained_bytes(share_bytes * (40 + world.choose(60)) / 100);
  if (spec.has_group()) report_capacity();
  is_sample_reported_ = false;
}

void ModelRound::check_peers() {
  const double seconds = member_.world.seconds;
  if (std::exchange(check_seconds_, seconds) == seconds) return;
  unreachable_indexes_.clear();
  for (std::uint32_t index = 0; index < contact_seconds_.size(); ++index) {
    if (member_.can_reach(index)) contact_seconds_[index] = seconds;
    const bool is_reset =
        member_.get_worker(index).incarnation != member_.spec.members(static_cast<int>(index)).incarnation();
    if ((is_reset || seconds - contact_seconds_[index] > kFailureTimeoutSeconds) && member_.exchange.is_peer(index)) {
      unreachable_indexes_.push_back(index);
    }
  }
}

bool ModelRound::send_pending_parity() {
  const pb::RoundSpec& spec = member_.spec;
  if (pending_file_index_ == spec.pending_parity_files_size() || member_.machine.get_update().is_truncated())
    return true;
  if (!member_.world.choose_percent(30)) return false;
  const pb::SendParityTask::File& entry = spec.pending_parity_files(pending_file_index_++);
  const pb::DataFile& file = entry.file();
  if (file.replicas(0).worker() != member_.worker.name || std::ranges::count(spec.finished_file_ids(), file.id()) == 0)
    throw InvariantViolation("a pending parity file is not among the member's finished files");
  if (!member_.worker.can_read(file.replicas(0).disk_index(), spec.output_dataset_id(), file.id())) return false;
  send_parity_units(member_.world, member_.worker, resolve_parity_plan(spec), file,
                    {entry.unit_indexes().begin(), entry.unit_indexes().end()});
  ++member_.world.path_counts["pending_parity_sent"];
  return false;
}

bool ModelRound::advance() {
  worker::RoundMachine& machine = member_.machine;
  scanner_.advance();
  if (!machine.has_ranges()) {
    // Members do not contact each other before they have ranges, so no silence counts yet.
    std::ranges::fill(contact_seconds_, member_.world.seconds);
    if (!sample_ || sample_->stage() != machine.get_update().sample_stage()) take_sample();
    return !is_sample_reported_;
  }
  if (!machine.get_update().is_truncated()) member_.exchange.advance();
  check_peers();
  exchange::ExchangeStatus status = member_.exchange.get_status();
  status.unreachable_member_indexes = unreachable_indexes_;
  bool has_changes = status != status_;
  if (has_changes) machine.apply_exchange_status(status_ = std::move(status));
  if (bucket_sender_) bucket_sender_->advance();
  if (piece_receiver_) {
    piece_receiver_->advance();
  } else {
    has_changes |= builder_.advance();
  }
  if (machine.is_scanning() && member_.has_running_merge && !member_.spec.may_reread()) {
    throw InvariantViolation("a scan and a merge need the same memory");
  }
  if (member_.has_running_merge && member_.arena->get_free_bytes() < member_.get_merge_bytes()) {
    throw InvariantViolation("a merge waits for memory that its scan holds, and the scan waits for the merges");
  }
  if (result_ || !send_pending_parity() || !machine.has_result()) return has_changes;
  result_ = machine.get_result();
  if (piece_receiver_ && !member_.holder)
    member_.world.path_counts["scan_only_record"] += result_->scan_tally().record_count();
  member_.world.path_counts["range_truncated"] +=
      std::ranges::count(result_->finished_ranges(), true, &pb::FinishedRange::is_truncated);
  if (result_->finished_ranges_size() > 1) ++member_.world.path_counts["several_ranges_merged"];
  return true;
}

pb::RoundProgress ModelRound::get_progress() const {
  pb::RoundProgress progress;
  builder_.fill_progress(progress);
  member_.machine.fill_progress(progress);
  for (const std::uint64_t file_id : member_.bypassed_file_ids) progress.add_bypassed_replicas()->set_file_id(file_id);
  progress.set_work_bytes(progress.reread_record_count());
  return progress;
}

void ModelRound::fill_report(bool is_first_report, pb::TaskReport& report) {
  *report.mutable_round_progress() = get_progress();
  if (sample_ && (!std::exchange(is_sample_reported_, true) || is_first_report)) *report.mutable_sample() = *sample_;
  if (result_) *report.mutable_round_result() = *result_;
}

}  // namespace pipesort::coordinator::simulation
