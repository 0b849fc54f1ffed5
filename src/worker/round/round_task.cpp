#include "worker/round/round_task.h"

#include "storage/manifest_layout.h"
#include "util/thread_group.h"
#include "worker/peer_memory.h"
#include "worker/round/range_builder.h"
#include "worker/round/sampler.h"
#include "worker/round/scanner.h"

namespace pipesort::worker {
namespace {

exchange::ExchangeOptions make_exchange_options(Round& round) {
  exchange::ExchangeOptions options{.round_id = round.spec.round_id(),
                                    .member_index = round.spec.member_index(),
                                    .page_size = round.settings.page_bytes,
                                    .receive_page_count = round.settings.receive_page_count,
                                    .held_page_count = round.settings.held_page_count,
                                    .failure_timeout = round.get_failure_timeout(),
                                    .on_change = [&round] {
                                      round.state.modify([](RoundState& state) { ++state.exchange_change_count; });
                                      round.context.notify();
                                    }};
  for (const pb::RoundMember& member : round.spec.members()) {
    options.members.push_back({member.address(), member.incarnation()});
  }
  if (round.relay_topology) {
    options.relay = {.topology = *round.relay_topology,
                     .receive_page_count = round.settings.relay_receive_page_count,
                     .held_page_count = round.settings.relay_held_page_count};
  }
  return options;
}

// The stages, which wait for memory when they are constructed.
struct Pipeline {
  Pipeline(Round& round, const std::stop_token& stop)
      : heap_allowance(round.context.storage.arena->withhold(round.settings.sort_heap_bytes, stop)),
        queue(round.input, *round.context.disks,
              storage::choose_aligned_record_count(round.spec.record_size(), round.settings.request_bytes)),
        exchange(*round.context.storage.transport, round.context.storage.arena, make_exchange_options(round), stop),
        scanner(round, queue, exchange, stop),
        builder(round, exchange) {}

  Buffer heap_allowance;
  ChunkQueue queue;
  exchange::Exchange exchange;
  Scanner scanner;
  RangeBuilder builder;
};

class RoundTask final : public Task {
 public:
  RoundTask(const WorkerContext& context, pb::RoundSpec spec) : round_(context, std::move(spec)) {}

  void run(const std::stop_token& stop) override {
    round_.context.peer_memory->resize(round_.settings.peer_heap_bytes, stop);
    pipeline_.emplace(round_, stop);
    has_pipeline_ = true;
    ThreadGroup threads(stop);
    threads.spawn("scan", [&](const std::stop_token& thread_stop) { pipeline_->scanner.run(thread_stop); });
    threads.spawn("merge", [&](const std::stop_token& thread_stop) { build_result(thread_stop); });
    threads.join();
  }

  // Updates answer a sample, so the pipeline exists unless the round is being given up.
  void update(const pb::TaskUpdate& task_update) override {
    if (!has_pipeline_) return;
    const pb::RoundUpdate& update = task_update.round();
    if (!update.ranges().empty() && update.ranges().size() != round_.spec.members().size()) {
      throw CorruptionError("range_count={} differs from member_count={}", update.ranges().size(),
                            round_.spec.members().size());
    }
    // In this order, the exchange cannot seal while the queue holds chunks of a later epoch.
    pipeline_->exchange.remove_members(
        {update.lost_member_indexes().data(), static_cast<std::size_t>(update.lost_member_indexes().size())});
    pipeline_->queue.apply_update(update);
    round_.state.modify([&](RoundState& state) { state.update = update; });
  }

  void fill_report(pb::TaskReport& report, bool is_first_report) override {
    if (!has_pipeline_) return;
    pb::RoundProgress& progress = *report.mutable_round_progress();
    progress.set_scanned_record_count(pipeline_->scanner.get_scanned_record_count());
    progress.set_received_record_count(pipeline_->builder.get_received_record_count());
    progress.set_output_record_count(pipeline_->builder.get_output_record_count());
    const std::vector<std::uint32_t> unreachable = pipeline_->exchange.get_unreachable_members();
    round_.state.modify([&](RoundState& state) {
      progress.set_phase(state.phase);
      progress.set_is_sealed(state.phase >= pb::RoundProgress::merge);
      std::set<std::uint32_t> member_indexes = state.silent_member_indexes;
      member_indexes.insert(unreachable.begin(), unreachable.end());
      for (const std::uint32_t index : member_indexes) {
        if (!state.is_lost(index)) progress.add_unreachable_member_indexes(index);
      }
      if (state.sample && (is_first_report || !state.is_sample_reported)) *report.mutable_sample() = *state.sample;
      state.is_sample_reported = true;
      if (state.result) *report.mutable_round_result() = *state.result;
    });
  }

 private:
  void build_result(const std::stop_token& stop) {
    sample_until_ranges_arrive(round_, stop);
    pb::RoundResult result = pipeline_->builder.build(stop);
    round_.state.modify([](RoundState& state) { state.is_merged = true; });
    result.MergeFrom(wait_for_delivered_scan(stop));
    round_.state.modify([&](RoundState& state) { state.result = std::move(result); });
    round_.context.report_success();
  }

  // Waits until all remaining members have acknowledged this member's end marker of the current epoch.
  pb::RoundResult wait_for_delivered_scan(const std::stop_token& stop) {
    while (true) {
      round_.state.wait(stop, [](const RoundState& state) { return state.finished_epoch == state.get_epoch(); });
      const RoundState seen = round_.state.read([](const RoundState& state) { return state; });
      if (seen.finished_epoch == seen.get_epoch() && pipeline_->exchange.is_delivered(seen.get_epoch())) {
        return seen.scan_result;
      }
      round_.state.wait(stop, [&](const RoundState& state) {
        return state.exchange_change_count != seen.exchange_change_count || state.finished_epoch != seen.finished_epoch;
      });
    }
  }

  Round round_;
  std::optional<Pipeline> pipeline_;
  std::atomic<bool> has_pipeline_ = false;
};

}  // namespace

std::unique_ptr<Task> create_round_task(const WorkerContext& context, pb::RoundSpec spec) {
  return std::make_unique<RoundTask>(context, std::move(spec));
}

}  // namespace pipesort::worker
