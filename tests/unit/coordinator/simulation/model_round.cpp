#include "coordinator/simulation/model_round.h"

#include <algorithm>
#include <utility>

#include "coordinator/simulation/model_worker.h"
#include "sort/partition/key_range.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::uint64_t kStripeRecordCount = 3;
constexpr std::uint64_t kOrdinalMask = (std::uint64_t{1} << 48) - 1;

bool contains_key(const pb::KeyRange& range, std::uint64_t sort_key) {
  const std::string key = encode_sort_key(sort_key);
  return key >= range.lower() && sort::is_below_upper_bound(key, range);
}

}  // namespace

pb::TaskFailure make_failure(pb::TaskFailure::Cause cause, const std::string& message, std::uint64_t file_id) {
  pb::TaskFailure failure;
  failure.set_cause(cause);
  failure.set_file_id(file_id);
  failure.mutable_error()->set_code(1);
  failure.mutable_error()->set_message(message);
  return failure;
}

ModelRound::ModelRound(World& world, ModelWorker& worker, const pb::RoundSpec& spec)
    : world_(world),
      worker_(worker),
      spec_(spec),
      marker_epochs_(spec.members_size(), -1),
      received_records_(spec.members_size()),
      contact_seconds_(spec.members_size(), world.seconds) {}

void ModelRound::update(const pb::RoundUpdate& update) {
  const auto& previous = update_.lost_member_indexes();
  const bool extends_history = previous.size() <= update.lost_member_indexes_size() &&
                               std::equal(previous.begin(), previous.end(), update.lost_member_indexes().begin());
  const bool keeps_ranges = update_.ranges().empty() || std::ranges::equal(update_.ranges(), update.ranges(), {},
                                                                           &pb::KeyRange::upper, &pb::KeyRange::upper);
  if (!extends_history || !keeps_ranges) throw InvariantViolation("an update contradicts an earlier one");
  update_ = update;
  if (phase_ >= pb::RoundProgress::merge) return;
  const auto& group_indexes = spec_.relay_group_indexes();
  for (const std::uint32_t index : update_.lost_member_indexes()) {
    received_records_[index].clear();
    if (!group_indexes.empty() &&
        group_indexes[static_cast<int>(index)] == group_indexes[static_cast<int>(spec_.member_index())]) {
      result_.set_is_range_incomplete(true);
    }
  }
}

bool ModelRound::is_lost(std::uint32_t member_index) const {
  return std::ranges::count(update_.lost_member_indexes(), member_index) > 0;
}

const ModelRound* ModelRound::find_peer(std::uint32_t member_index) const {
  const ModelWorker& peer = world_.get_worker(spec_.members(static_cast<int>(member_index)).worker());
  return world_.can_communicate(worker_, peer) ? peer.find_round(spec_.round_id()) : nullptr;
}

ModelRound::TaggedRecords ModelRound::read_file(const pb::InputFile& file) const {
  if (!worker_.can_read(file.replica().disk_index(), spec_.input_dataset_id(), file.file_id())) {
    throw make_failure(pb::TaskFailure::bad_replica, "the replica is unreadable", file.file_id());
  }
  TaggedRecords records;
  const Records& content = world_.file_contents.at(file.file_id());
  for (std::size_t index = 0; index < content.size(); ++index) {
    const std::uint64_t ordinal = file.stripe_first_ordinals(static_cast<int>(index / file.stripe_record_count())) +
                                  index % file.stripe_record_count();
    records[get_sort_key(content[index], ordinal)] = content[index];
  }
  return records;
}

void ModelRound::take_sample() {
  std::set<std::uint64_t> sort_keys;
  for (const pb::InputFile& file : spec_.input_files()) {
    if (file.owner_index() != spec_.member_index()) continue;
    for (const auto& entry : read_file(file)) {
      const auto is_inside = [&](const pb::KeyRange& range) { return contains_key(range, entry.first); };
      if (world_.choose_percent(50) && std::ranges::any_of(spec_.unfinished_ranges(), is_inside)) {
        sort_keys.insert(entry.first);
      }
    }
  }
  pb::SampleSummary& sample = sample_.emplace();
  sample.set_stage(update_.sample_stage());
  sample.set_quantile_size(sizeof(std::uint64_t));
  sample.set_quantile_weight(2);
  for (const std::uint64_t sort_key : sort_keys) sample.mutable_quantiles()->append(encode_sort_key(sort_key));
  sample.set_block_count(1);
  sample.set_seconds_per_block(0.01);
  sample.set_variance(world_.choose_percent(3) ? 1e4 : 0);
  sample.mutable_capacity()->set_disk_bytes_per_second(4e7);
  is_sample_reported_ = false;
}

bool ModelRound::scan_next_file() {
  for (const pb::InputFile& file : spec_.input_files()) {
    const bool is_owned = file.owner_index() == spec_.member_index() ||
                          std::ranges::count(update_.adopted_file_ids(), file.file_id()) > 0;
    if (!is_owned || !scanned_file_ids_.insert(file.file_id()).second) continue;
    for (const auto& [sort_key, record] : read_file(file)) {
      scanned_records_[sort_key] = record;
      scan_tally_ += get_record_tally(record, sort_key & kOrdinalMask);
      scan_coverage_ += record::get_ordinal_coverage(sort_key & kOrdinalMask, 1);
    }
    if (world_.choose_percent(40)) return true;
  }
  finished_epoch_ = update_.lost_member_indexes_size();
  return false;
}

bool ModelRound::check_peers() {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < contact_seconds_.size(); ++index) {
    const pb::RoundMember& member = spec_.members(static_cast<int>(index));
    const ModelWorker& peer = world_.get_worker(member.worker());
    if (world_.can_communicate(worker_, peer)) contact_seconds_[index] = world_.seconds;
    const bool is_reset = peer.incarnation != member.incarnation();
    if (!is_lost(index) && (is_reset || world_.seconds - contact_seconds_[index] > kFailureTimeoutSeconds)) {
      indexes.push_back(index);
    }
  }
  return std::exchange(unreachable_indexes_, indexes) != indexes;
}

void ModelRound::receive_records() {
  const pb::KeyRange& range = update_.ranges(static_cast<int>(spec_.member_index()));
  bool has_all_markers = true;
  for (std::uint32_t index = 0; index < marker_epochs_.size(); ++index) {
    if (is_lost(index)) continue;
    const ModelRound* peer = find_peer(index);
    if (peer != nullptr && !peer->is_lost(spec_.member_index()) && peer->finished_epoch_ > marker_epochs_[index]) {
      for (const auto& entry : peer->scanned_records_) {
        if (contains_key(range, entry.first)) received_records_[index].insert(entry);
      }
      marker_epochs_[index] = peer->finished_epoch_;
    }
    has_all_markers &= marker_epochs_[index] == update_.lost_member_indexes_size();
  }
  if (has_all_markers) phase_ = pb::RoundProgress::merge;
}

void ModelRound::write_output() {
  if (result_.is_range_incomplete()) return;
  TaggedRecords records;
  for (TaggedRecords& received : received_records_) records.merge(received);
  if (!records.empty() && std::exchange(worker_.drops_record, false)) records.erase(records.begin());
  if (records.empty()) return;
  result_.set_first_sort_key(encode_sort_key(records.begin()->first));
  result_.set_last_sort_key(encode_sort_key(records.rbegin()->first));

  pb::Partition& partition = *result_.mutable_partition();
  partition.set_stripe_record_count(kStripeRecordCount);
  record::Tally tally;
  for (const auto& [sort_key, record] : records) {
    const auto file_index = static_cast<int>(tally.record_count / kStripeRecordCount % spec_.output_candidates_size());
    if (file_index == partition.files_size()) partition.add_files()->set_id(world_.generate_id());
    if (tally.record_count % kStripeRecordCount == 0) partition.add_stripe_file_indexes(file_index);
    pb::DataFile& file = *partition.mutable_files(file_index);
    file.set_record_count(file.record_count() + 1);
    world_.file_contents[file.id()].push_back(record);
    tally += get_record_tally(record, sort_key & kOrdinalMask);
  }
  *partition.mutable_tally() = tally.to_message();

  for (int file_index = 0; file_index < partition.files_size(); ++file_index) {
    pb::DataFile& file = *partition.mutable_files(file_index);
    for (const pb::OutputTarget& target : spec_.output_candidates(file_index).targets()) {
      ModelWorker& holder = world_.get_worker(spec_.members(static_cast<int>(target.member_index())).worker());
      if (is_lost(target.member_index()) || !world_.can_communicate(worker_, holder) ||
          !holder.write_file(target.disk_index(), spec_.output_dataset_id(), file.id())) {
        continue;
      }
      pb::Replica& replica = *file.add_replicas();
      replica.set_worker(holder.name);
      replica.set_disk_index(target.disk_index());
    }
    if (file.replicas().empty()) throw make_failure(pb::TaskFailure::transient, "no replica could be written");
  }
}

bool ModelRound::is_scan_delivered() const {
  const int epoch = update_.lost_member_indexes_size();
  for (std::uint32_t index = 0; index < marker_epochs_.size(); ++index) {
    if (is_lost(index)) continue;
    const ModelRound* peer = find_peer(index);
    if (peer == nullptr) return false;
    if (peer->phase_ < pb::RoundProgress::merge && peer->marker_epochs_[spec_.member_index()] != epoch) return false;
  }
  return finished_epoch_ == epoch;
}

bool ModelRound::advance() {
  if (update_.ranges().empty()) {
    if (sample_ && sample_->stage() == update_.sample_stage()) return false;
    take_sample();
    return true;
  }
  const pb::RoundProgress::Phase previous_phase = phase_;
  bool has_news = check_peers();
  has_news |= scan_next_file();
  if (phase_ <= pb::RoundProgress::exchange) {
    phase_ = pb::RoundProgress::exchange;
    receive_records();
  } else if (phase_ == pb::RoundProgress::merge && world_.choose_percent(50)) {
    write_output();
    phase_ = pb::RoundProgress::sync;
  } else if (phase_ == pb::RoundProgress::sync && !has_result_ && is_scan_delivered()) {
    *result_.mutable_scan_tally() = scan_tally_.to_message();
    result_.set_scan_coverage(scan_coverage_);
    has_news = has_result_ = true;
  }
  return has_news || phase_ != previous_phase;
}

void ModelRound::fill_report(bool is_first_report, pb::TaskReport& report) {
  pb::RoundProgress& progress = *report.mutable_round_progress();
  progress.set_phase(phase_);
  progress.set_is_sealed(phase_ >= pb::RoundProgress::merge);
  progress.set_scanned_record_count(scan_tally_.record_count);
  progress.set_output_record_count(result_.partition().tally().record_count());
  progress.mutable_unreachable_member_indexes()->Add(unreachable_indexes_.begin(), unreachable_indexes_.end());
  if (sample_ && (!std::exchange(is_sample_reported_, true) || is_first_report)) *report.mutable_sample() = *sample_;
  if (has_result_) *report.mutable_round_result() = result_;
}

}  // namespace pipesort::coordinator::simulation
