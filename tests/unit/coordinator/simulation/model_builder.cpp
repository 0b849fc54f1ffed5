#include "coordinator/simulation/model_builder.h"

#include <algorithm>
#include <utility>

#include "coordinator/simulation/model_worker.h"

namespace pipesort::coordinator::simulation {
namespace {

using LimitKind = worker::OutputEnd::Kind;

constexpr std::uint64_t kStripeRecordCount = 3;
constexpr std::size_t kSortThreadCount = 2;

bool is_member_lost(const worker::RoundMachine& machine, std::uint32_t member_index) {
  return std::ranges::count(machine.get_update().lost_member_indexes(), member_index) > 0;
}

}  // namespace

ModelBuilder::ModelBuilder(ModelMember& member) : member_(member), is_slowest_(member.world.choose_percent(30)) {}

bool ModelBuilder::advance() {
  const Stage previous_stage = stage_;
  World& world = member_.world;
  const bool is_discarding = stage_ == Stage::kSync && member_.machine.expects_records();
  if (is_discarding) member_.exchange.receive(1 + world.choose(8));
  if (stage_ <= Stage::kMerge) sort_batches();
  if (limit_.kind == LimitKind::kOpen && world.choose_percent(70)) {
    const std::string previous_key = std::exchange(limit_, member_.machine.get_merge_limit()).sort_key;
    if (limit_.kind != LimitKind::kComplete && limit_.sort_key < previous_key) {
      throw InvariantViolation("the merge limit has fallen");
    }
  }
  if (stage_ == Stage::kBeforeMerge && member_.machine.can_start_merge() && world.choose_percent(70)) {
    start_merge();
  } else if (stage_ == Stage::kMerge) {
    merge_records();
  } else if (stage_ == Stage::kSync && !is_discarding && ++sync_substep_count_ > kSubstepCount &&
             world.choose_percent(30)) {
    member_.machine.finish_merge(std::move(result_), cut_);
    member_.has_running_merge = false;
    stage_ = Stage::kFinished;
  }
  return stage_ != previous_stage;
}

void ModelBuilder::sort_batches() {
  World& world = member_.world;
  std::erase_if(batches_, [&](const Batch& batch) {
    const bool is_sorted = world.choose_percent(60);
    if (is_sorted) add_batch(batch);
    return is_sorted;
  });
  if (batches_.size() == kSortThreadCount) return;
  std::vector<ModelPage> pages = member_.exchange.receive(1 + world.choose(8));
  if (!pages.empty()) batches_.push_back({member_.machine.start_batch(pages.size()), std::move(pages)});
}

void ModelBuilder::add_batch(const Batch& batch) {
  for (const ModelPage& page : batch.pages) {
    received_record_count_ += page.records.size();
    for (const auto& [sort_key, record] : page.records) {
      if (is_below_limit(sort_key)) throw InvariantViolation("a record has arrived below the merge limit");
      if (!store_.emplace(sort_key, record).second) throw InvariantViolation("a record has arrived twice");
    }
  }
  member_.machine.finish_batch(batch.first_page_index);
}

bool ModelBuilder::is_below_limit(std::uint64_t sort_key) const {
  return limit_.kind == LimitKind::kComplete || encode_sort_key(sort_key) < limit_.sort_key;
}

void ModelBuilder::start_merge() {
  if (!member_.machine.start_merge()) {
    member_.machine.finish_merge({});
    stage_ = Stage::kFinished;
    return;
  }
  stage_ = Stage::kMerge;
  member_.has_running_merge = true;
  Records input;
  for (const pb::InputDataset& dataset : member_.spec.inputs()) {
    std::ranges::copy(member_.world.dataset_contents.at(dataset.dataset_id()), std::back_inserter(input));
  }
  for (std::uint64_t ordinal = 0; ordinal < input.size(); ++ordinal) {
    const std::uint64_t sort_key = get_sort_key(input[ordinal], ordinal);
    const auto has_key = [&](const pb::KeyRange& range) { return contains_key(range, sort_key); };
    if (std::ranges::any_of(member_.machine.get_own_ranges(), has_key))
      expected_output_.emplace_back(sort_key, input[ordinal]);
  }
  std::ranges::sort(expected_output_);
}

bool ModelBuilder::is_merge_held() const {
  if (member_.worker.is_merge_paused) return true;
  if (member_.worker.is_merge_slow && !member_.world.choose_percent(3)) return true;
  if (!is_slowest_ || limit_.kind != LimitKind::kComplete || member_.machine.get_update().is_truncated()) return false;
  for (std::uint32_t index = 0; std::cmp_less(index, member_.spec.members_size()); ++index) {
    const ModelMember* peer = member_.find_peer(index);
    if (peer != nullptr && !is_member_lost(member_.machine, index) && !peer->exchange.get_status().is_sealed())
      return true;
  }
  return false;
}

void ModelBuilder::merge_records() {
  const auto can_output = [this] { return !store_.empty() && is_below_limit(store_.begin()->first); };
  merge_seconds_ += kSubstepSeconds;
  if (!can_output() && limit_.kind == LimitKind::kOpen) step_wait_seconds_ += kSubstepSeconds;
  if (std::ranges::any_of(member_.worker.disks, &ModelDisk::has_failed) && member_.world.choose_percent(1)) {
    member_.machine.abandon_ranges("a disk with runs has failed");
    stage_ = Stage::kSync;
    // Half of these merges are interrupted, and keep their output.
    if (output_.size() % 2 == 0) return;
    cut_ = encode_sort_key(output_.back().first + 1);
    return write_output();
  }
  if (member_.machine.get_update().interrupts_merge() && member_.world.choose_percent(50)) {
    ++member_.world.path_counts["merge_interrupted"];
    cut_ = output_.empty() ? "" : encode_sort_key(output_.back().first + 1);
    return write_output();
  }
  if (is_merge_held()) return;
  for (std::size_t count = member_.world.choose(4); count > 0 && can_output(); --count) {
    const auto& [sort_key, record] = output_.emplace_back(*store_.begin());
    store_.erase(store_.begin());
    if (output_.size() > expected_output_.size() || expected_output_[output_.size() - 1].first != sort_key) {
      throw InvariantViolation("a merge has passed a record that had not arrived, or got one of another range");
    }
  }
  if (can_output() || limit_.kind == LimitKind::kOpen) return;
  if (output_.size() < expected_output_.size() && is_below_limit(expected_output_[output_.size()].first)) {
    throw InvariantViolation("a merge has ended before all its records had arrived");
  }
  if (limit_.kind == LimitKind::kTruncated) cut_ = limit_.sort_key;
  write_output();
}

void ModelBuilder::write_output() {
  for (const pb::KeyRange& range : member_.machine.get_own_ranges()) {
    TaggedRecords records = output_;
    std::erase_if(records, [&](const auto& entry) { return !contains_key(range, entry.first); });
    *result_.add_finished_ranges() = write_range(std::move(records));
  }
  member_.machine.start_sync();
  stage_ = Stage::kSync;
}

pb::FinishedRange ModelBuilder::write_range(TaggedRecords records) {
  pb::FinishedRange result;
  if (!records.empty() && std::exchange(member_.worker.drops_record, false)) records.erase(records.begin());
  if (std::exchange(member_.worker.loses_divided_key, false)) result.mutable_dropped()->set_divided_key("0123456789");
  if (records.empty()) return result;
  result.set_first_sort_key(encode_sort_key(records.front().first));
  result.set_last_sort_key(encode_sort_key(records.back().first));

  auto candidates = member_.machine.get_update().offload().candidates();
  candidates.MergeFrom(member_.spec.output_candidates());
  pb::Partition& partition = *result.mutable_partition();
  // The model has only the first byte of the key.
  const std::size_t key_size = member_.spec.key(0).length();
  partition.set_first_key(std::string(key_size, result.first_sort_key().front()));
  partition.set_last_key(std::string(key_size, result.last_sort_key().front()));
  partition.set_stripe_record_count(kStripeRecordCount);
  record::Tally tally;
  for (const auto& [sort_key, record] : records) {
    const auto file_index = static_cast<int>(tally.record_count / kStripeRecordCount % candidates.size());
    if (file_index == partition.files_size()) partition.add_files()->set_id(member_.world.generate_id());
    if (tally.record_count % kStripeRecordCount == 0) partition.add_stripe_file_indexes(file_index);
    pb::DataFile& file = *partition.mutable_files(file_index);
    file.set_record_count(file.record_count() + 1);
    member_.world.file_contents[file.id()].push_back(record);
    tally += get_record_tally(record, get_ordinal(sort_key));
  }
  *partition.mutable_tally() = tally.to_message();
  for (int index = 0; index < partition.files_size(); ++index) {
    write_replicas(candidates[index], *partition.mutable_files(index));
    if (!member_.spec.has_parity()) continue;
    // The units count in the domain of their target, whether or not it has stored them.
    pb::DataFile sent_file = partition.files(index);
    sent_file.add_replicas()->set_worker(member_.get_worker(candidates[index].targets(0).member_index()).name);
    send_parity_units(member_.world, member_.worker, resolve_parity_plan(member_.spec), sent_file,
                      list_unit_indexes(partition.files(index), member_.spec.parity().unit_record_count()));
  }
  // With parity, a file without a replica is an erasure, as long as some candidate works.
  const auto erasure_count = std::ranges::count(partition.files(), 0, &pb::DataFile::replicas_size);
  if (erasure_count >= (member_.spec.has_parity() ? partition.files_size() : 1)) {
    throw make_failure(pb::TaskFailure::transient, "no replica could be written");
  }
  return result;
}

void ModelBuilder::write_replicas(const pb::OutputCandidate& candidate, pb::DataFile& file) const {
  for (const pb::OutputTarget& target : candidate.targets()) {
    ModelWorker& holder = member_.get_worker(target.member_index());
    if (is_member_lost(member_.machine, target.member_index()) || !member_.can_reach(target.member_index()) ||
        !holder.write_file(target.disk_index(), member_.spec.output_dataset_id(), file.id())) {
      continue;
    }
    pb::Replica& replica = *file.add_replicas();
    replica.set_worker(holder.name);
    replica.set_disk_index(target.disk_index());
  }
}

void ModelBuilder::fill_progress(pb::RoundProgress& progress) const {
  progress.set_received_record_count(received_record_count_);
  progress.set_output_record_count(output_.size());
  progress.set_merge_seconds(merge_seconds_);
  progress.set_merge_disk_seconds(merge_seconds_ - step_wait_seconds_);
}

}  // namespace pipesort::coordinator::simulation
