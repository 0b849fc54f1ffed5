#include "sort/merge/spill_policy.h"

namespace pipesort::sort {
namespace {

// A spill of less than this part of the pool may be an error of the estimate, and is not written ahead of demand.
constexpr std::size_t kBulkSpillDivisor = 32;
// An unplanned spill takes at least these parts of the pool and of all earlier ones, because the merge waits for each.
constexpr std::size_t kMinSpillDivisor = 128;
constexpr std::size_t kSpillGrowthDivisor = 3;
constexpr std::size_t kMinSpillPageCount = 16;
// An early spill writes runs of this part of the pool. It ends with this part of the input, so that its last writes do
// not delay the merge.
constexpr std::size_t kEarlySpillDivisor = 16;
constexpr double kEarlySpillInputFraction = 0.9;
// Spills run in parallel only while the final merge will have this much of the pool for each run on disk.
constexpr double kMinPagesPerParallelRun = 16;
constexpr double kMinSeeksPerParallelRun = 2;

// Limits the pages held back for decompression to a fraction of the pool, and with it the fan-in of a spill.
std::size_t get_max_decode_page_count(std::size_t pool_page_count) {
  return std::max(pool_page_count / 32, 2 * kMaxBlockExpansion);
}

}  // namespace

SpillPolicy::SpillPolicy(const SortContext& context, const SpillState& state)
    : context_(context),
      state_(state),
      pool_page_count_(context.pool->get_buffer_count()),
      free_page_count_(context.pool->get_free_count()),
      available_page_count_(free_page_count_ + state.writing_page_count) {}

std::size_t SpillPolicy::count_reserved_pages() const {
  if (state_.merge_state == MergeState::kPreparing) return pool_page_count_;
  const std::size_t spill_reserve =
      context_.get_spill_reserve(std::min(state_.decode_page_count, get_max_decode_page_count(pool_page_count_)));
  return std::max(spill_reserve, state_.merge_state == MergeState::kRunning ? state_.merge_reserve : 0);
}

bool SpillPolicy::can_admit_batch() const {
  return !state_.waiting_page_counts.empty() &&
         free_page_count_ >= count_reserved_pages() + *state_.waiting_page_counts.rbegin();
}

SpillAction SpillPolicy::choose_action() const {
  const SpillAction action = choose_serial_action();
  if (state_.busy_thread_count == 0) return action;
  if (action != SpillAction::kWriteSlice) return SpillAction::kNone;
  if (!state_.idle_spill_slots.empty()) return action;
  const bool may_begin_spill =
      is_spilling_in_bulk() && !state_.runs.memory_runs.empty() && state_.open_spill_count < choose_spill_count();
  return may_begin_spill ? SpillAction::kBeginSpill : SpillAction::kNone;
}

// Returns how many spills of the oldest runs may be open at once. They divide the pool, and so multiply the runs.
std::size_t SpillPolicy::choose_spill_count() const {
  const double pages_per_run = std::max(kMinPagesPerParallelRun, kMinSeeksPerParallelRun * context_.seek_page_count);
  const auto max_run_count = static_cast<std::size_t>(static_cast<double>(pool_page_count_) / pages_per_run);
  const std::size_t pool_fill_count = 1 + (estimate_remaining_pages() + count_overrun_pages()) / pool_page_count_;
  return std::clamp<std::size_t>(subtract_saturating(max_run_count, count_disk_runs()) / pool_fill_count, 1,
                                 context_.spill_thread_count);
}

// Returns the action that follows once all threads are idle.
SpillAction SpillPolicy::choose_serial_action() const {
  if (state_.merge_state == MergeState::kRunning) return SpillAction::kNone;
  if (state_.merge_state == MergeState::kPreparing) return choose_preparing_action();
  const std::size_t demand = count_batch_demand();
  const bool lacks_pages = demand > 0 && available_page_count_ < count_reserved_pages() + demand;
  return lacks_pages || count_early_spill_pages() > 0 ? choose_freeing_action() : SpillAction::kNone;
}

SpillAction SpillPolicy::choose_freeing_action() const {
  if (state_.open_spill_count > 0) return SpillAction::kWriteSlice;
  if (!state_.runs.memory_runs.empty()) return SpillAction::kBeginSpill;
  return state_.runs.has_loaded_disk_runs() ? SpillAction::kUnloadDiskRuns : SpillAction::kNone;
}

SpillAction SpillPolicy::choose_preparing_action() const {
  if (state_.building_batch_count > 0) return SpillAction::kNone;
  const bool has_open_spill = state_.open_spill_count > 0;
  const bool exceeds_fan_in = count_disk_runs() > get_max_fan_in(context_, pool_page_count_);
  const std::size_t min_page_count = count_min_merge_pages();
  // The cost is flat near the best prefetch size, and every new run raises that size.
  const std::size_t prefetch_page_count = count_missing_prefetch_pages(has_open_spill ? 1 : 0.5);
  const bool has_memory_runs = has_open_spill || !state_.runs.memory_runs.empty();
  if (exceeds_fan_in || available_page_count_ < min_page_count + (has_memory_runs ? prefetch_page_count : 0)) {
    if (const SpillAction action = choose_freeing_action(); action != SpillAction::kNone) return action;
  }
  if (has_open_spill) return SpillAction::kEndSpill;
  // Only runs that have not been loaded can have pending writes.
  const bool needs_writes = state_.runs.count_unloaded_runs() > 0 || free_page_count_ < min_page_count;
  if (needs_writes && state_.writing_page_count > 0) return SpillAction::kNone;
  return exceeds_fan_in ? SpillAction::kMergeDiskRuns : SpillAction::kLendRuns;
}

SpillSelection SpillPolicy::select_spill() const {
  const std::size_t spare_page_count = subtract_saturating(available_page_count_, context_.get_spill_reserve(1));
  const std::size_t decode_page_count = std::min(spare_page_count, get_max_decode_page_count(pool_page_count_));
  const std::size_t spill_count = is_spilling_in_bulk() ? choose_spill_count() : 1;
  // The spill reserve covers the first run.
  SpillSelection selection{
      .takes_oldest_runs = is_spilling_in_bulk(),
      .max_decode_page_count = std::min(decode_page_count / spill_count,
                                        subtract_saturating(decode_page_count, state_.open_spill_decode_page_count)) +
                               kMaxBlockExpansion};
  std::size_t page_count = 0;
  if (state_.merge_state != MergeState::kPreparing) {
    page_count = std::max(subtract_saturating(count_reserved_pages() + count_batch_demand(), available_page_count_),
                          is_spilling_early() ? count_early_spill_pages() : count_excess_pages());
  } else if (count_disk_runs() > get_max_fan_in(context_, pool_page_count_)) {
    page_count = pool_page_count_;
  } else {
    // The new run needs pages too.
    page_count =
        2 * subtract_saturating(count_min_merge_pages() + count_missing_prefetch_pages(1), available_page_count_);
  }
  if (selection.takes_oldest_runs) {
    page_count += count_overrun_pages() + state_.decode_page_count +
                  choose_prefetch_page_count(context_, count_disk_runs() + 1, state_.spilled_page_count + page_count);
    selection.page_count = divide_rounding_up(std::min(page_count, pool_page_count_), spill_count);
  } else {
    const std::size_t unplanned_page_count = is_spilling_early() ? 0 : state_.spilled_page_count;
    selection.page_count = std::max({page_count, unplanned_page_count / kSpillGrowthDivisor,
                                     pool_page_count_ / kMinSpillDivisor, kMinSpillPageCount});
  }
  return selection;
}

std::size_t SpillPolicy::choose_intermediate_fan_in() const {
  const std::size_t max_fan_in = get_max_fan_in(context_, pool_page_count_);
  return std::min(max_fan_in, count_disk_runs() - max_fan_in + 1);
}

PrefetchBudget SpillPolicy::choose_prefetch_budget() const {
  const RunSet& runs = state_.runs;
  return {
      .reserved_page_count = context_.get_merge_reserve(state_.decode_page_count + sum_decode_pages(runs.disk_runs)),
      .max_page_count = choose_prefetch_page_count(
          context_, count_disk_runs(),
          runs.count_unread_pages() + runs.count_prefetched_pages() + state_.open_spill_page_count)};
}

RunDensity SpillPolicy::measure_density() const {
  const auto run_count = static_cast<double>(state_.stored_run_count);
  // Runs of a page or two say little about full blocks.
  if (state_.stored_page_count <= 2 * state_.stored_run_count) return {context_.expected_block_record_count};
  return {
      static_cast<double>(state_.stored_record_count) / (static_cast<double>(state_.stored_page_count) - run_count / 2),
      static_cast<double>(state_.stored_decode_page_count) / run_count};
}

std::size_t SpillPolicy::estimate_pages(std::uint64_t record_count) const {
  return static_cast<std::size_t>(static_cast<double>(record_count) *
                                  static_cast<double>(state_.stored_page_count + 1) /
                                  static_cast<double>(state_.stored_record_count + context_.layout.records_per_page));
}

std::size_t SpillPolicy::estimate_future_write_pages() const {
  return is_spilling_early()
             ? subtract_saturating(estimate_pages(state_.early_spill_record_count), state_.spilled_page_count)
             : estimate_remaining_pages();
}

// Far more input than expected is spilled in bulk instead.
bool SpillPolicy::is_spilling_early() const {
  return state_.early_spill_record_count > 0 && !state_.has_merge_started &&
         count_overrun_pages() <= pool_page_count_ / kEarlySpillDivisor;
}

// Returns the pages by which the early spill lags behind the input, or zero if they are too few for a run.
std::size_t SpillPolicy::count_early_spill_pages() const {
  if (!is_spilling_early()) return 0;
  const double progress = std::min(1.0, static_cast<double>(state_.admitted_record_count) / kEarlySpillInputFraction /
                                            static_cast<double>(state_.expected_record_count + 1));
  const auto due_count = static_cast<std::uint64_t>(progress * static_cast<double>(state_.early_spill_record_count));
  const std::size_t page_count =
      subtract_saturating(subtract_saturating(pool_page_count_, available_page_count_),
                          estimate_pages(subtract_saturating(state_.admitted_record_count, due_count)));
  return page_count > pool_page_count_ / (progress < 1 ? kEarlySpillDivisor : kMinSpillDivisor) ? page_count : 0;
}

// Returns the pages that the rest of the expected input will fill.
std::size_t SpillPolicy::estimate_remaining_pages() const {
  if (state_.has_merge_started) return 0;
  return estimate_pages(subtract_saturating(state_.expected_record_count, state_.admitted_record_count));
}

std::size_t SpillPolicy::count_overrun_pages() const {
  return estimate_pages(subtract_saturating(state_.admitted_record_count, state_.expected_record_count));
}

// Returns the pages to spill, so that the rest of the expected input fits.
std::size_t SpillPolicy::count_excess_pages() const {
  const std::size_t remaining_page_count = estimate_remaining_pages();
  return remaining_page_count > 0
             ? subtract_saturating(count_reserved_pages() + remaining_page_count, available_page_count_)
             : 0;
}

bool SpillPolicy::is_spilling_in_bulk() const {
  return !state_.has_merge_started && !is_spilling_early() &&
         state_.spilled_page_count + count_excess_pages() > pool_page_count_ / kBulkSpillDivisor;
}

// Returns the pages that should be available beyond the reserve.
std::size_t SpillPolicy::count_batch_demand() const {
  const std::size_t waiting_page_count = state_.waiting_page_counts.empty() ? 0 : *state_.waiting_page_counts.rbegin();
  if (!is_spilling_in_bulk()) return waiting_page_count;
  // Writes are queued ahead of demand, but not for more input than is still expected.
  const std::size_t demand = context_.spill_thread_count * context_.batch_page_count + context_.spill_queue_page_count;
  return std::max(waiting_page_count,
                  count_overrun_pages() < demand ? std::min(demand, estimate_remaining_pages()) : demand);
}

std::size_t SpillPolicy::count_disk_runs() const { return state_.runs.disk_runs.size() + state_.open_spill_count; }

// Returns the free pages without which a merge of all runs could not proceed.
std::size_t SpillPolicy::count_min_merge_pages() const {
  return choose_prefetch_budget().reserved_page_count + state_.runs.count_unloaded_runs() +
         state_.open_spill_count * kMaxBlockExpansion;
}

// Returns the pages that prefetching lacks for `fraction` of its best size.
std::size_t SpillPolicy::count_missing_prefetch_pages(double fraction) const {
  return subtract_saturating(
      static_cast<std::size_t>(fraction * static_cast<double>(choose_prefetch_budget().max_page_count)),
      state_.runs.count_prefetched_pages());
}

}  // namespace pipesort::sort
