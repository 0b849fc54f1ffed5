#include "worker/round/range_builder.h"

#include "io/disk/disk_set.h"
#include "io/io_error.h"
#include "plan/ranges/presorted_input.h"
#include "util/logging.h"
#include "worker/round/slow_run_detector.h"

namespace pipesort::worker {
namespace {

// A smaller change of the memory's capacity is not announced.
constexpr double kCapacityTolerance = 0.002;
// An early spill leaves this part of the memory free for sampling errors, because a later spill stalls all merges.
constexpr double kEarlySpillMargin = 0.02;
constexpr Seconds kProgressInterval{0.2};

std::vector<double> list_busy_seconds(io::DiskSet& disks) {
  std::vector<double> seconds(disks.get_disk_count());
  for (std::size_t index = 0; index < seconds.size(); ++index)
    seconds[index] = disks.get_disk(index).get_usage().busy_seconds();
  return seconds;
}

pb::FinishedRange make_finished_range(const sort::OutputSummary& output, pb::Partition partition) {
  *partition.mutable_tally() = output.tally.to_message();
  partition.set_first_key(output.first_key);
  partition.set_last_key(output.last_key);
  pb::FinishedRange finished;
  *finished.mutable_partition() = std::move(partition);
  finished.set_first_sort_key(output.first_sort_key);
  finished.set_last_sort_key(output.last_sort_key);
  *finished.mutable_dropped() = output.dropped;
  return finished;
}

// Throws `error` if the merged output cannot be kept: its only copy would have to be synced on the bad disk.
void abandon_unmerged_records(Round& round, const io::DiskFailedError& error) {
  const auto has_replicas = [](const pb::OutputCandidate& candidate) { return candidate.targets_size() > 1; };
  if (!round.stripes.sends_parity_units && !std::ranges::all_of(round.spec.output_candidates(), has_replicas))
    throw error;
  round.state.modify([&](RoundState& state) { state.machine.abandon_ranges(error.what()); });
}

// Returns whether it has interrupted the merge.
bool check_run_disks(Round& round, sort::RunStore& store, double merge_seconds, std::uint64_t remaining_record_count,
                     SlowRunDetector& detector) {
  // With one source, the next round would have to scan that disk.
  if (!round.input.has_other_sources()) return false;
  std::vector<std::uint64_t> run_bytes(round.context.disks->get_disk_count());
  for (std::size_t index = 0; index < run_bytes.size(); ++index) run_bytes[index] = store.get_run_bytes(index);
  const std::optional<std::size_t> disk_index = round.state.modify([&](RoundState& state) {
    SourcePolicy& policy = state.machine.get_sender().get_policy();
    for (std::size_t index = 0; index < run_bytes.size(); ++index) policy.set_run_bytes(index, run_bytes[index]);
    return detector.find_slow_disk(merge_seconds, policy, run_bytes,
                                   remaining_record_count * round.format.get_record_size());
  });
  if (!disk_index) return false;
  abandon_unmerged_records(
      round,
      io::DiskFailedError("disk {} would need longer for run_bytes={} than another round",
                          round.context.disks->get_disk(*disk_index).get_directory().string(), run_bytes[*disk_index]));
  store.interrupt_merge();
  return true;
}

}  // namespace

// A failure of the task would truncate the round, and the other members would lose their spilled runs too.
void RangeBuilder::build(const std::stop_token& stop) {
  Output output;
  try {
    output = sort_ranges(stop);
  } catch (const io::DiskFailedError& error) {
    if (const MutexLock lock(mutex_); !merge_stopwatch_) throw;
    round_.state.modify([&](RoundState& state) { state.machine.abandon_ranges(error.what()); });
  }
  if (round_.state.read([](const RoundState& state) { return state.machine.has_abandoned_ranges(); }))
    discard_records(stop);
  round_.state.modify([&](RoundState& state) { state.machine.finish_merge(std::move(output.result), output.cut); });
}

void RangeBuilder::discard_records(const std::stop_token& stop) {
  ThreadGroup threads(stop);
  threads.spawn("discard", [this](const std::stop_token& thread_stop) {
    while (!exchange_.receive(round_.settings.batch_page_count, thread_stop).empty()) continue;
  });
  round_.state.wait(threads.get_stop_token(), [](const RoundState& state) { return !state.machine.expects_records(); });
}

RangeBuilder::Output RangeBuilder::sort_ranges(const std::stop_token& stop) {
  plan_ = round_.state.read([](const RoundState& state) { return state.machine.get_update().reread(); });
  sort::RunStoreSettings settings = plan::make_run_store_settings(round_.settings, round_.shape);
  settings.may_use_buckets = plan_.step_count() == 0 && round_.state.read([](const RoundState& state) {
    return state.machine.get_own_ranges().size() == 1;
  });
  sort::RunStore store(round_.format, round_.context.storage.arena, *round_.context.disks, settings, stop);
  round_.has_run_store = true;
  planned_record_capacity_ = sort::estimate_record_capacity(round_.format, settings);
  update_expected_record_count(store);

  const OwnPageRoute::Registration own_pages(round_.own_page_route, [&](Bytes records) {
    if (!settings.may_use_buckets || !store.try_add_to_buckets(records)) return false;
    count_received_records(records.size() / round_.format.get_tagged_size());
    return true;
  });
  std::optional<Output> output;
  // After a truncation the other threads wait for records that never come.
  std::stop_source merged;
  const std::stop_callback forward_stop(stop, [&] { merged.request_stop(); });
  ThreadGroup threads(merged.get_token());
  for (std::size_t index = 0; index < round_.settings.sort_thread_count; ++index) {
    threads.spawn("sort", std::bind_front(&RangeBuilder::receive_batches, this, std::ref(store)));
  }
  threads.spawn("progress", std::bind_front(&RangeBuilder::follow_progress, this, std::ref(store)));
  threads.spawn("merge", [&](const std::stop_token& thread_stop) {
    output = merge_runs(store, thread_stop);
    merged.request_stop();
  });
  try {
    threads.run_and_join(std::bind_front(&RangeBuilder::follow_merge_limit, this, std::ref(store)));
  } catch (const CancelledError&) {
    if (!output) throw;
  }
  return std::move(output).value();
}

void RangeBuilder::fill_progress(pb::RoundProgress& progress) const {
  progress.set_received_record_count(received_record_count_);
  progress.set_output_record_count(output_record_count_);
  const MutexLock lock(mutex_);
  progress.MergeFrom(store_progress_);
}

// The store exists only during build(), so the control thread gets a copy of its counters.
void RangeBuilder::follow_progress(sort::RunStore& store, const std::stop_token& stop) {
  SlowRunDetector detector(round_.get_bytes_per_member(), round_.spec.members().size());
  while (sleep_unless_stopped(kProgressInterval, stop)) {
    const MutexLock lock(mutex_);
    store_progress_.set_work_bytes(store.get_progress_bytes());
    if (!merge_stopwatch_) {
      store_progress_.set_capacity_factor(static_cast<float>(get_capacity_factor(store)));
      continue;
    }
    if (round_.state.read([](const RoundState& state) { return state.machine.get_update().interrupts_merge(); }))
      return store.interrupt_merge();
    store_progress_.set_merge_seconds(merge_stopwatch_->get_seconds());
    std::vector<double> busy_seconds = list_busy_seconds(*round_.context.disks);
    std::ranges::transform(busy_seconds, merge_start_busy_seconds_, busy_seconds.begin(), std::minus());
    // Unlike the mean, this is not lowered by a disk that is failed, or so slow that it gets little work.
    std::ranges::sort(busy_seconds);
    store_progress_.set_merge_disk_seconds(busy_seconds[busy_seconds.size() / 2]);
    const std::uint64_t record_count = std::max(received_record_count_.load(), get_planned_record_count());
    const std::uint64_t remaining_record_count = subtract_saturating(record_count, output_record_count_.load());
    if (check_run_disks(round_, store, store_progress_.merge_seconds(), remaining_record_count, detector)) return;
  }
}

void RangeBuilder::receive_batches(sort::RunStore& store, const std::stop_token& stop) {
  while (true) {
    MutexLock lock(receive_mutex_);
    std::vector<Buffer> pages =
        exchange_.receive(divide_rounding_up(store.get_preferred_batch_bytes(), round_.settings.page_bytes), stop);
    if (pages.empty()) return;
    const std::uint64_t batch =
        round_.state.modify([&](RoundState& state) { return state.machine.start_batch(pages.size()); });
    lock.unlock();
    std::vector<Bytes> contents;
    for (Buffer& page : pages) {
      record::decompress_page(round_.get_page_format(), page);
      contents.emplace_back(page.get_bytes());
      count_received_records(page.size() / round_.format.get_tagged_size());
    }
    store.add_batch(contents, stop);
    round_.state.modify([&](RoundState& state) { state.machine.finish_batch(batch); });
    announce_capacity(store);
    update_expected_record_count(store);
  }
}

void RangeBuilder::count_received_records(std::uint64_t record_count) {
  if ((received_record_count_ += record_count) <= round_.spec.max_output_record_count()) return;
  throw TaskError(pb::TaskFailure::range_overflow,
                  fmt::format("key range holds more than max_output_record_count={} records",
                              round_.spec.max_output_record_count()));
}

double RangeBuilder::get_capacity_factor(const sort::RunStore& store) const {
  return static_cast<double>(store.estimate_record_capacity()) / static_cast<double>(planned_record_capacity_);
}

// Senders withhold as much as the receiver needs whose records compress least.
void RangeBuilder::announce_capacity(const sort::RunStore& store) {
  const MutexLock lock(mutex_);
  if (plan_.step_count() == 0 || merge_stopwatch_ || round_.spec.kind() == pb::merge_round) return;
  const double factor = get_capacity_factor(store);
  if (std::abs(factor - capacity_factor_) < kCapacityTolerance * factor) return;
  capacity_factor_ = factor;
  exchange_.announce_capacity(factor);
}

void RangeBuilder::update_expected_record_count(sort::RunStore& store) const {
  if (plan_.step_count() == 0) return;
  const pb::RangeCuts& cuts = plan_.ranges(static_cast<int>(round_.spec.member_index()));
  const plan::MergeWindow window{plan_.step_fraction(), plan_.lead_step_count()};
  const auto record_count = static_cast<double>(cuts.record_count());
  const double presorted_fraction = static_cast<double>(cuts.presorted_record_count()) / (record_count + 1);
  const auto expected_count =
      static_cast<std::uint64_t>(record_count * ((1 - presorted_fraction) * (1 - get_withheld_fraction()) +
                                                 window.get_range_fraction(presorted_fraction)));
  const auto retained_count =
      static_cast<std::uint64_t>((1 - kEarlySpillMargin) * static_cast<double>(store.estimate_record_capacity()));
  store.set_expected_record_count(
      expected_count, plan_.early_spill_fraction() > 0 ? subtract_saturating(expected_count, retained_count) : 0);
}

double RangeBuilder::get_withheld_fraction() const {
  return round_.state.read([](const RoundState& state) { return state.machine.get_sender().get_withheld_fraction(); });
}

std::uint64_t RangeBuilder::get_planned_record_count() const {
  return plan_.step_count() == 0 ? 0 : plan_.ranges(static_cast<int>(round_.spec.member_index())).record_count();
}

void RangeBuilder::follow_merge_limit(sort::RunStore& store, const std::stop_token& stop) {
  OutputEnd limit;
  while (limit.kind == OutputEnd::Kind::kOpen) {
    limit = round_.state.wait_and_modify(
        stop, [&](const RoundState& state) { return state.machine.get_merge_limit() != limit; },
        [](const RoundState& state) { return state.machine.get_merge_limit(); });
    if (!limit.sort_key.empty()) store.raise_merge_limit(limit.sort_key);
  }
  if (limit.kind == OutputEnd::Kind::kComplete) {
    store.finish_input();
  } else {
    store.abandon_input();
  }
}

RangeBuilder::Output RangeBuilder::merge_runs(sort::RunStore& store, const std::stop_token& stop) {
  const bool has_output = round_.state.wait_and_modify(
      stop, [](const RoundState& state) { return state.machine.can_start_merge(); },
      [](RoundState& state) { return state.machine.start_merge(); });
  round_.context.notify();
  if (!has_output) return {};
  spdlog::info(
      "merge_started received_record_count={} range_record_count={} record_capacity={} planned_record_capacity={} "
      "withheld_fraction={:.4f} spilled_bytes={}",
      received_record_count_.load(), get_planned_record_count(), store.estimate_record_capacity(),
      planned_record_capacity_, get_withheld_fraction(), store.get_progress_bytes());
  {
    const MutexLock lock(mutex_);
    merge_stopwatch_.emplace();
    merge_start_busy_seconds_ = list_busy_seconds(*round_.context.disks);
  }
  // Like the reads, the writes of a round with lead steps are balanced only for the near future.
  const std::uint64_t declared_record_count =
      plan_.lead_step_count() > 0 ? 0 : std::max(received_record_count_.load(), get_planned_record_count());
  PartitionSink sink(round_, declared_record_count, output_record_count_, stop);
  const sort::MergeOptions options{
      round_.spec.unique(), round_.state.read([](const RoundState& state) { return state.machine.get_own_ranges(); }),
      std::bind_front(abandon_unmerged_records, std::ref(round_)),
      round_.filter ? round_.filter->get_aggregation() : nullptr};
  const sort::MergeResult merged = store.merge(sink, round_.settings.merge_extra_bytes, stop, options);
  round_.state.modify([](RoundState& state) { state.machine.start_sync(); });
  round_.context.notify();

  pb::RoundResult result;
  std::vector<pb::Partition> partitions = sink.finish(stop);
  for (std::size_t index = 0; index < partitions.size(); ++index)
    *result.add_finished_ranges() = make_finished_range(merged.outputs.at(index), std::move(partitions[index]));
  result.set_compressed_fraction(sink.get_compressed_fraction());
  result.set_run_count(merged.run_count);
  result.set_spilled_bytes(merged.spilled_bytes);
  result.mutable_stage_times()->Add(merged.stage_times.begin(), merged.stage_times.end());
  return {std::move(result), merged.cut};
}

}  // namespace pipesort::worker
