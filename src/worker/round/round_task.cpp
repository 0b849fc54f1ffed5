#include "worker/round/round_task.h"

#include "storage/files/file_store.h"
#include "storage/parity/accumulator.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/work_class.h"
#include "worker/peer_memory.h"
#include "worker/round/bucket_sender.h"
#include "worker/round/disk_monitor.h"
#include "worker/round/pending_parity_sender.h"
#include "worker/round/piece_receiver.h"
#include "worker/round/range_builder.h"
#include "worker/round/rebuild_server.h"
#include "worker/round/sampler.h"
#include "worker/round/scanner.h"

namespace pipesort::worker {
namespace {

// A link that idles behind a full uplink must not earn unlimited grants, because their order makes the senders finish
// together. But holders have unequal shares, and must catch up after a pause, or else some uplinks idle.
double get_grant_rate_factor(const Round& round) { return round.spec.kind() == pb::distribution_round ? 1.5 : 1; }

exchange::ExchangeOptions make_exchange_options(Round& round) {
  exchange::ExchangeOptions options{
      .round_id = round.spec.round_id(),
      .member_index = round.get_exchange_index(round.spec.member_index()),
      .page_size = round.settings.page_bytes,
      .receive_page_count = round.settings.receive_page_count,
      .held_page_count = round.settings.held_page_count,
      .failure_timeout = round.get_failure_timeout(),
      .link_bytes_per_second = std::min(round.context.hardware.link_bytes_per_second(),
                                        get_grant_rate_factor(round) * round.get_network_bytes_per_second()),
      .on_change = [&round](exchange::ExchangeStatus status) {
        for (std::vector<std::uint32_t>* indexes :
             {&status.unreachable_member_indexes, &status.page_loss_member_indexes, &status.stalled_member_indexes}) {
          for (std::uint32_t& index : *indexes) index = round.peer_indexes[index];
        }
        round.state.modify([&](RoundState& state) { state.machine.apply_exchange_status(status); });
        round.context.notify();
      }};
  options.link_weight = get_job_weight(ScopedWorkClass::get_current().priority);
  // Incarnations identify a connection. A round in the reserve must not share those of the round that runs beside it.
  options.closes_connections = round.context.reserve_bytes > 0;
  const std::uint64_t incarnation_mask = options.closes_connections ? round.spec.round_id() : 0;
  for (const std::uint32_t index : round.peer_indexes) {
    const pb::RoundMember& member = round.get_member(index);
    options.members.push_back({member.address(), member.incarnation() ^ incarnation_mask});
  }
  // The distribution round after a fault needs the connections to the other groups again.
  if (round.spec.kind() == pb::merge_round) {
    for (const pb::RoundMember& member : round.spec.members()) options.kept_incarnations.insert(member.incarnation());
  }
  return options;
}

// Frees the space of what earlier rounds have left unfinished. No member writes before all have sent their sample.
void discard_unfinished_output(const Round& round, const std::stop_token& stop) {
  const std::uint64_t dataset_id = round.spec.output_dataset_id();
  storage::FileStore& store = *round.context.storage.store;
  if (store.is_published(dataset_id)) return;
  round.context.abort_incoming_writes(dataset_id);
  const std::set<std::uint64_t> finished_ids(round.spec.finished_file_ids().begin(),
                                             round.spec.finished_file_ids().end());
  const std::vector<pb::StoredDataset> datasets = store.list_datasets();
  // A task that was released before this point may have listed the files of a later round.
  throw_if_cancelled(stop);
  for (const pb::StoredDataset& dataset : datasets) {
    if (dataset.dataset_id() != dataset_id) continue;
    pb::DatasetCommand command;
    command.set_dataset_id(dataset_id);
    command.set_action(pb::DatasetCommand::discard);
    command.set_disk_index(dataset.disk_index());
    for (const std::uint64_t file_id : dataset.file_ids()) {
      if (!finished_ids.contains(file_id)) command.add_file_ids(file_id);
    }
    if (!command.file_ids().empty()) store.apply_command(command, Clock::now(), stop);
  }
}

// The stages, which wait for memory when they are constructed.
struct Pipeline {
  Pipeline(Round& round, const std::stop_token& stop)
      : heap_allowance(round.context.storage.arena->withhold(round.settings.sort_heap_bytes, stop)),
        exchange(*round.context.storage.transport, round.context.storage.arena, make_exchange_options(round), stop),
        parity_accumulator(round.context.storage, *round.context.parity_service, round.spec.parity(),
                           round.settings.parity_row_count, stop),
        disk_read_bytes(round.state.read(
            [](const RoundState& state) { return state.machine.get_sender().list_first_read_bytes(); })) {
    if (round.spec.kind() == pb::merge_round) {
      auto bucket_sender = std::make_unique<BucketSender>(round, exchange, stop);
      disk_read_bytes = bucket_sender->list_stored_bytes();
      add_pending_parity_bytes(round.spec, disk_read_bytes);
      sender = std::move(bucket_sender);
    } else {
      sender = std::make_unique<Scanner>(round, exchange, stop);
    }
    if (round.spec.kind() == pb::distribution_round) {
      piece_receiver.emplace(round, exchange);
    } else {
      builder.emplace(round, exchange);
    }
  }

  Buffer heap_allowance;
  exchange::Exchange exchange;
  storage::ParityAccumulator parity_accumulator;
  // What each disk has to read in a round of merge groups.
  std::vector<double> disk_read_bytes;
  std::unique_ptr<RecordSender> sender;
  // Exactly one of these two is present.
  std::optional<PieceReceiver> piece_receiver;
  std::optional<RangeBuilder> builder;
};

class RoundTask final : public Task {
 public:
  RoundTask(const WorkerContext& context, pb::RoundSpec spec, std::shared_ptr<Holder> holder)
      : round_(context, std::move(spec), std::move(holder)) {}

  void run(const std::stop_token& stop) override {
    discard_unfinished_output(round_, stop);
    round_.context.peer_memory->resize(round_.settings.peer_heap_bytes, stop);
    if (round_.holder) round_.holder->get_store().wait_for_memory(stop);
    if (round_.spec.input_unit_bytes() > 0) {
      round_.rebuilder.emplace(round_.context.storage, round_.input, round_.settings.rebuild, round_.has_run_store,
                               stop);
      rebuild_server_.emplace(round_);
    }
    round_.fetcher.emplace(round_.context.storage, round_.input, round_.rebuilder ? &*round_.rebuilder : nullptr);
    pipeline_.emplace(round_, stop);
    // The pipeline has withheld its memory.
    if (round_.spec.has_filter()) round_.filter.emplace(round_.spec.filter().definition());
    has_pipeline_ = true;
    ThreadGroup threads(stop);
    threads.spawn("scan", [&](const std::stop_token& thread_stop) { pipeline_->sender->run(thread_stop); });
    threads.spawn("build", [&](const std::stop_token& thread_stop) { build_result(thread_stop); });
    threads.run_and_join(std::bind_front(monitor_disks, std::ref(round_), std::ref(*pipeline_->sender)));
    // The parity accumulator serves the other members until the round ends.
    round_.state.wait(stop, [](const RoundState& /*state*/) { return false; });
  }

  // Updates answer a sample, so the pipeline exists unless the round is being given up.
  void update(const pb::TaskUpdate& task_update) override {
    if (!has_pipeline_) return;
    const pb::RoundUpdate& update = task_update.round();
    if (update.has_parity_groups()) round_.fetcher.value().set_parity_groups(update.parity_groups());
    round_.state.modify([&](RoundState& state) { state.machine.apply_update(update); });
    if (update.is_truncated()) {
      pipeline_->exchange.close();
      pipeline_->sender->end_sending();
      pending_parity_sender_.end_sending();
    }
  }

  void fill_report(pb::TaskReport& report, bool is_first_report) override {
    if (!has_pipeline_) return;
    pb::RoundProgress& progress = *report.mutable_round_progress();
    if (pipeline_->builder) pipeline_->builder->fill_progress(progress);
    if (pipeline_->piece_receiver) pipeline_->piece_receiver->fill_progress(progress);
    progress.set_work_bytes(progress.work_bytes() + pending_parity_sender_.get_read_bytes());
    round_.state.modify([&](RoundState& state) {
      state.machine.fill_progress(progress);
      progress.set_work_bytes(progress.work_bytes() + progress.reread_record_count() * round_.spec.record_size());
      progress.mutable_bypassed_replicas()->Add(state.bypassed_replicas.begin(), state.bypassed_replicas.end());
      if (state.sample && (is_first_report || !state.is_sample_reported)) *report.mutable_sample() = *state.sample;
      state.is_sample_reported = true;
      if (state.result) *report.mutable_round_result() = *state.result;
    });
  }

 private:
  void build_result(const std::stop_token& stop) {
    sample_until_ranges_arrive(round_, stop, pipeline_->disk_read_bytes);
    if (pipeline_->builder) {
      ThreadGroup threads(stop);
      if (!round_.spec.pending_parity_files().empty())
        threads.spawn("pending-parity", std::bind_front(&PendingParitySender::run, &pending_parity_sender_));
      threads.run_and_join(std::bind_front(&RangeBuilder::build, &*pipeline_->builder));
      storage::announce_end_of_units(round_.context.storage, round_.spec.parity());
    } else {
      round_.has_run_store = true;
      pipeline_->piece_receiver->receive(stop);
    }
    round_.state.wait_and_modify(
        stop, [](const RoundState& state) { return state.machine.has_result(); },
        [&](RoundState& state) {
          pipeline_->sender->add_stage_times(state.result.emplace(state.machine.get_result()));
          if (round_.filter && round_.filter->get_omitted_keys() != nullptr)
            state.result->set_omitted_key_matches(round_.filter->get_omitted_keys()->export_matches());
        });
    round_.context.report_success();
  }

  Round round_;
  PendingParitySender pending_parity_sender_{round_};
  std::optional<RebuildServer> rebuild_server_;
  std::optional<Pipeline> pipeline_;
  std::atomic<bool> has_pipeline_ = false;
};

}  // namespace

std::unique_ptr<Task> create_round_task(const WorkerContext& context, pb::RoundSpec spec, const HolderTable& holders) {
  std::shared_ptr<Holder> holder = holders.find_holder(spec.group().store_id());
  if (spec.kind() == pb::merge_round && !holder) throw CorruptionError("a merge round names no bucket store");
  return std::make_unique<RoundTask>(context, std::move(spec), std::move(holder));
}

}  // namespace pipesort::worker
