#include "worker/round/round_machine.h"

#include <algorithm>
#include <cassert>

#include "exchange/round_peers.h"
#include "plan/reread_plan.h"
#include "sort/partition/cut_ranges.h"
#include "util/error.h"

namespace pipesort::worker {
namespace {

void validate_update(const pb::RoundUpdate& update, const pb::RoundSpec& spec) {
  // The ranges of a distribution round name groups, of which some may have no member left.
  const std::size_t target_count = spec.kind() == pb::distribution_round
                                       ? spec.group().group_count()
                                       : static_cast<std::size_t>(spec.members_size());
  for (const pb::KeyRange& range : update.ranges()) {
    if (range.member_index() >= target_count)
      throw CorruptionError("a range has member_index={}, but target_count={}", range.member_index(), target_count);
  }
  const pb::RereadPlan& plan = update.reread();
  if (plan.step_count() == 0) return;
  const auto has_all_cuts = [&](std::uint32_t member_index) {
    return std::cmp_equal(plan.ranges(static_cast<int>(member_index)).keys().size(), plan.step_count());
  };
  if (!spec.may_reread() || plan.step_count() >= exchange::kAllSteps - 1 ||
      plan.ranges().size() != spec.members().size() ||
      !std::ranges::all_of(exchange::list_peer_indexes(spec), has_all_cuts)) {
    throw CorruptionError("the cuts for step_count={} do not match the round", plan.step_count());
  }
}

}  // namespace

RoundMachine::RoundMachine(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes)
    : input_(input), spec_(input.get_spec()), sender_(input, disk_count, sizes) {}

void RoundMachine::apply_update(const pb::RoundUpdate& update) {
  validate_update(update, spec_);
  if (!has_ranges() && spec_.kind() != pb::distribution_round) {
    std::ranges::copy_if(update.ranges(), std::back_inserter(own_ranges_), [this](const pb::KeyRange& range) {
      return range.member_index() == spec_.member_index() && !sort::is_empty_range(range);
    });
  }
  if (!has_ranges() && !update.ranges().empty()) {
    if (spec_.kind() == pb::distribution_round) holder_table_.emplace(spec_, update.holder_bytes());
    // A merge round has no input files, and a BucketSendMachine sends its markers.
    if (spec_.kind() != pb::merge_round) sender_.set_ranges(update);
  }
  pb::RoundUpdate previous = std::exchange(update_, update);
  if (update.ranges().empty()) {
    update_.mutable_ranges()->Swap(previous.mutable_ranges());
    update_.mutable_reread()->Swap(previous.mutable_reread());
    update_.mutable_holder_bytes()->Swap(previous.mutable_holder_bytes());
    update_.mutable_bucket_ranges()->Swap(previous.mutable_bucket_ranges());
  }
  sender_.get_policy().set_advice(update.read_advice());
  if (update.has_parity_groups()) sender_.set_has_parity_groups();
  update_.clear_parity_groups();
  if (has_ranges()) phase_ = std::max(phase_, pb::RoundProgress::exchange);
}

void RoundMachine::apply_exchange_status(const exchange::ExchangeStatus& status) {
  if (update_.is_truncated()) return;
  assert(status.completed_step_count >= status_.completed_step_count);
  if (status.completed_step_count > status_.completed_step_count) {
    unsorted_steps_.emplace_back(status.completed_step_count, status.completed_page_count);
  }
  if (status.min_capacity_factor > 0 && status.min_capacity_factor != status_.min_capacity_factor && has_ranges()) {
    sender_.set_schedule(plan::choose_reread_schedule(update_.reread(), status.min_capacity_factor));
  }
  status_ = status;
  sender_.set_completed_step_count(status.completed_step_count);
  count_sorted_steps();
}

sort::KeyRangeMessages RoundMachine::get_target_ranges(const ChunkRead& read) const {
  if (read.step > 0) return sort::cut_ranges(update_.ranges(), update_.reread(), read.step, sort::CutSide::kAbove);
  if (read.cut_step == 0) return update_.ranges();
  return sort::cut_ranges(update_.ranges(), update_.reread(), read.cut_step, sort::CutSide::kBelow);
}

std::vector<std::optional<std::uint32_t>> RoundMachine::find_holders(const ChunkRead& read) const {
  if (!holder_table_) return {};
  return holder_table_->find_holders(input_.find_slice(read.chunk));
}

std::uint64_t RoundMachine::start_batch(std::size_t page_count) {
  assert(page_count > 0);
  running_batches_.insert(taken_page_count_);
  return std::exchange(taken_page_count_, taken_page_count_ + page_count);
}

void RoundMachine::finish_batch(std::uint64_t first_page_index) {
  running_batches_.erase(first_page_index);
  count_sorted_steps();
}

void RoundMachine::count_sorted_steps() {
  const std::uint64_t sorted_page_count = running_batches_.empty() ? taken_page_count_ : *running_batches_.begin();
  for (; !unsorted_steps_.empty() && unsorted_steps_.front().second <= sorted_page_count; unsorted_steps_.pop_front()) {
    sorted_step_count_ = unsorted_steps_.front().first;
  }
}

OutputEnd RoundMachine::get_merge_limit() const {
  if (sorted_step_count_ == exchange::kAllSteps) return {.kind = OutputEnd::Kind::kComplete};
  const bool is_final = update_.is_truncated() && unsorted_steps_.empty();
  OutputEnd limit{.kind = is_final ? OutputEnd::Kind::kTruncated : OutputEnd::Kind::kOpen};
  if (sorted_step_count_ == 0) return limit;
  const auto member_index = static_cast<int>(spec_.member_index());
  const std::string& cut = update_.reread().ranges(member_index).keys().at(static_cast<int>(sorted_step_count_) - 1);
  if (!own_ranges_.empty() && cut > own_ranges_.front().lower()) limit.sort_key = cut;
  return limit;
}

bool RoundMachine::has_output() const {
  return !own_ranges_.empty() && get_merge_limit() != OutputEnd{.kind = OutputEnd::Kind::kTruncated};
}

bool RoundMachine::can_start_merge() const {
  return phase_ == pb::RoundProgress::exchange && (sorted_step_count_ > 0 || !has_output());
}

bool RoundMachine::start_merge() {
  assert(can_start_merge());
  phase_ = pb::RoundProgress::merge;
  return has_output();
}

void RoundMachine::abandon_ranges(std::string reason) {
  abandonment_reason_ = std::move(reason);
  start_sync();
}

void RoundMachine::finish_merge(pb::RoundResult output, const std::optional<std::string>& cut) {
  auto& ranges = *output.mutable_finished_ranges();
  assert(cut || ranges.empty() || get_merge_limit().kind == OutputEnd::Kind::kComplete);
  while (cut && !ranges.empty() && own_ranges_.at(ranges.size() - 1).lower() >= *cut) ranges.RemoveLast();
  for (int index = 0; index < ranges.size(); ++index) {
    pb::KeyRange& range = *ranges[index].mutable_range() = own_ranges_.at(index);
    if (!cut || !sort::is_below_upper_bound(*cut, range)) continue;
    ranges[index].set_is_truncated(true);
    ranges[index].set_planned_upper(range.upper());
    range.set_upper(*cut);
  }
  output_ = std::move(output);
}

bool RoundMachine::has_result() const { return output_ && (update_.is_truncated() || status_.is_delivered()); }

pb::RoundResult RoundMachine::get_result() const {
  pb::RoundResult result = output_.value();
  sender_.fill_result(result);
  return result;
}

void RoundMachine::fill_progress(pb::RoundProgress& progress) const {
  progress.set_phase(phase_);
  progress.set_is_sealed(status_.is_sealed());
  progress.set_completed_step_count(std::min(status_.completed_step_count, update_.reread().step_count() + 1));
  progress.set_abandonment_reason(abandonment_reason_);
  sender_.fill_progress(progress);
  if (update_.is_truncated()) return;
  const auto add_indexes = [](const auto& indexes, auto* field) { field->Add(indexes.begin(), indexes.end()); };
  add_indexes(status_.unreachable_member_indexes, progress.mutable_unreachable_member_indexes());
  add_indexes(status_.page_loss_member_indexes, progress.mutable_page_loss_member_indexes());
  add_indexes(status_.stalled_member_indexes, progress.mutable_stalled_member_indexes());
}

}  // namespace pipesort::worker
