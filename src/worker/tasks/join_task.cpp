#include <algorithm>

#include "record/key_values.h"
#include "record/query/reference_join.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/wait.h"
#include "util/utf8.h"
#include "worker/tasks/batch_writer.h"
#include "worker/tasks/join_input.h"

namespace pipesort::worker {
namespace {

using record::kLeft;
using record::kRight;

constexpr std::size_t kMinJoinReaderBytes = 512 * kKiB;
constexpr std::size_t kMinRecordsPerJoinReader = 4;
constexpr std::size_t kMaxJoinInputBytes = 256 * kMiB;
constexpr std::size_t kMaxJoinCompressionThreadCount = 4;
// Of a stream's memory for its input, one such part holds the right records of a key, and one reads them again.
constexpr std::size_t kInputBytesPerGroupByte = 8;
// The inputs are checked in steps that stay in the CPU's cache for the join.
constexpr std::size_t kCheckedStepBytes = 128 * kKiB;

// How a task divides its memory and its threads among the streams, each of which joins one batch at a time.
struct JoinBudget {
  std::size_t stream_count = 0;
  // Of each stream.
  std::size_t compression_thread_count = 1;
  std::size_t heap_bytes = 0;
  std::size_t group_bytes = 0;
  // Of the readers of both sides together, and of the smaller one.
  std::size_t reader_bytes = 0;
  std::size_t min_reader_bytes = 0;
  StripePool stripes;
};

JoinBudget plan_join_budget(const TaskRun& run, const record::JoinDefinition& definition) {
  const pb::JoinTask& task = run.get_spec().join();
  const record::JoinLayout& layout = definition.get_layout();
  const OutputShape output(run.get_spec().record_size(), task);
  const std::size_t record_size = std::max(layout.get_record_size(kLeft), layout.get_record_size(kRight));
  JoinBudget budget{
      .heap_bytes = output.get_heap_bytes() + record::FilteredJoin::get_memory_bytes(definition),
      .min_reader_bytes =
          std::max(kMinJoinReaderBytes, kMinRecordsPerJoinReader * round_up(record_size, storage::kChecksumBlockSize))};
  const std::size_t min_input_bytes = 4 * budget.min_reader_bytes;
  const std::size_t min_stream_bytes = budget.heap_bytes + min_input_bytes + output.get_min_pool_bytes();
  const std::size_t task_bytes = run.get_stream_memory_bytes(1, SIZE_MAX);
  // A single stream may use the part of the arena that otherwise serves others.
  if (min_stream_bytes > task_bytes + task_bytes / 2) {
    throw InsufficientMemoryError("the join needs memory_bytes={} of a worker, but has {}; raise its memory",
                                  min_stream_bytes, task_bytes);
  }
  budget.stream_count = std::clamp<std::size_t>(task_bytes / min_stream_bytes, 1,
                                                std::min<std::size_t>(task.stream_count(), task.batches_size()));
  budget.compression_thread_count = std::clamp<std::size_t>(
      run.get_context().hardware.thread_count() / budget.stream_count, 1, kMaxJoinCompressionThreadCount);
  const std::size_t buffer_bytes = std::max(min_stream_bytes, task_bytes / budget.stream_count) - budget.heap_bytes;
  const std::size_t input_bytes = std::clamp(std::min(buffer_bytes / 2, kMaxJoinInputBytes), min_input_bytes,
                                             buffer_bytes - output.get_min_pool_bytes());
  budget.group_bytes = std::max(budget.min_reader_bytes, input_bytes / kInputBytesPerGroupByte);
  budget.reader_bytes = input_bytes - 2 * budget.group_bytes;
  budget.stripes = plan_stripe_pool(output, buffer_bytes - input_bytes, budget.stream_count);
  return budget;
}

// What the streams of a task share.
struct JoinState {
  explicit JoinState(TaskRun& task_run) : run(task_run) {
    if (task.has_parity()) parity = std::make_unique<storage::ParitySender>(run.get_context().storage, task.parity());
    for (const pb::JoinTask::Batch& batch : task.batches()) {
      std::vector<io::DeclaredBytes>& declarations = declared_reads.emplace_back();
      for (const int side : record::kJoinSides)
        inputs[side].declare_reads(batch.ranges(side).first_ordinal(), batch.ranges(side).record_count(), declarations);
    }
  }

  TaskRun& run;
  const pb::JoinTask& task = run.get_spec().join();
  const std::array<JoinInput, 2> inputs = {JoinInput(run, task.inputs(kLeft)), JoinInput(run, task.inputs(kRight))};
  const record::JoinDefinition definition{inputs[kLeft].get_header(), inputs[kRight].get_header(), task.options(),
                                          task.filter()};
  const JoinBudget budget = plan_join_budget(run, definition);
  std::unique_ptr<storage::ParitySender> parity;
  // Of each batch, until its stream starts it.
  std::vector<std::vector<io::DeclaredBytes>> declared_reads;
  std::atomic<int> next_batch_index = 0;
};

// Reads one range of a batch, tallies it, and checks its order.
class CheckedRange {
 public:
  CheckedRange(JoinState& state, int side, const pb::JoinTask::Range& range, std::size_t memory_bytes,
               const std::stop_token& stop)
      : run_(state.run),
        name_(state.inputs[side].get_header().name()),
        record_size_(state.definition.get_layout().get_record_size(side)),
        stream_(state.inputs[side].open_stream(range.first_ordinal(), range.record_count(), memory_bytes, stop)),
        checker_(record_size_, state.definition.get_layout().get_key_fields(side), range.first_ordinal()) {}

  Bytes read_next() {
    if (unchecked_records_.empty()) unchecked_records_ = stream_();
    const std::size_t size = std::min(unchecked_records_.size(), round_up(kCheckedStepBytes, record_size_));
    const Bytes records = std::exchange(unchecked_records_, unchecked_records_.subspan(size)).first(size);
    tally_.add_without_ordinals(records, record_size_);
    try {
      checker_.check_without_ordinals(records);
    } catch (const ProofError& error) {
      throw ProofError("dataset {}: {}", name_, error.what());
    }
    run_.add_processed_bytes(size);
    return records;
  }

  pb::JoinSummary::Side summarize() const {
    pb::JoinSummary::Side summary;
    *summary.mutable_tally() = tally_.to_message();
    summary.set_first_key(checker_.get_first_key());
    summary.set_last_key(checker_.get_last_key());
    return summary;
  }

 private:
  TaskRun& run_;
  const std::string& name_;
  const std::size_t record_size_;
  const record::RecordStream stream_;
  Bytes unchecked_records_;
  record::Tally tally_;
  record::OrderChecker checker_;
};

class JoinStream {
 public:
  JoinStream(JoinState& state, const std::stop_token& stop)
      : state_(state),
        task_(state.task),
        budget_(state.budget),
        stop_(stop),
        heap_(state.run.get_context().storage.arena->withhold(budget_.heap_bytes + budget_.group_bytes, stop)),
        writer_(state.run,
                {budget_.stripes, budget_.compression_thread_count, task_.compresses(), state.parity.get(),
                 task_.max_record_count(), record::convert_key_fields(state.definition.get_key())},
                stop) {}

  void join_batches() {
    for (int index = 0; (index = state_.next_batch_index++) < task_.batches_size();) {
      state_.declared_reads[index].clear();
      pb::BatchResult result;
      result.set_index(task_.batches(index).index());
      try {
        join_batch(task_.batches(index), result);
      } catch (const UnavailableError& error) {
        result.set_failure(replace_invalid_utf8(error.what()));
      }
      writer_.add_result(std::move(result));
    }
    writer_.finish();
  }

 private:
  void join_batch(const pb::JoinTask::Batch& batch, pb::BatchResult& result) {
    const std::size_t left_bytes = choose_left_reader_bytes(batch);
    CheckedRange left(state_, kLeft, batch.ranges(kLeft), left_bytes, stop_);
    CheckedRange right(state_, kRight, batch.ranges(kRight), budget_.reader_bytes - left_bytes, stop_);
    const record::JoinSources sources{.streams = {[&] { return left.read_next(); }, [&] { return right.read_next(); }},
                                      .reread_right =
                                          [&](std::uint64_t first_index, std::uint64_t record_count) {
                                            return state_.inputs[kRight].open_stream(
                                                batch.ranges(kRight).first_ordinal() + first_index, record_count,
                                                budget_.group_bytes, stop_);
                                          },
                                      .max_group_bytes = budget_.group_bytes};
    pb::DatasetTaskResult task_result;
    pb::JoinSummary& summary = *task_result.add_join_summaries();
    summary.set_index(batch.index());
    const std::array sides = {summary.add_sides(), summary.add_sides()};
    if (task_.is_reference()) {
      *summary.mutable_reference_tally() = tally_reference_batch(sources).to_message();
    } else {
      result.set_record_count(write_batch(batch, sources, summary));
    }
    sides[kLeft]->MergeFrom(left.summarize());
    sides[kRight]->MergeFrom(right.summarize());
    state_.run.add_result(task_result);
  }

  std::size_t choose_left_reader_bytes(const pb::JoinTask::Batch& batch) const {
    const auto get_bytes = [&](int side) {
      return static_cast<double>(batch.ranges(side).record_count() * state_.inputs[side].get_header().record_size() +
                                 1);
    };
    const auto shared_bytes = static_cast<double>(budget_.reader_bytes - 2 * budget_.min_reader_bytes);
    return budget_.min_reader_bytes +
           static_cast<std::size_t>(shared_bytes * get_bytes(kLeft) / (get_bytes(kLeft) + get_bytes(kRight)));
  }

  // A joined record counts as one byte, which shows the progress of a key that needs no further input.
  void report_progress(std::uint64_t joined_count) const {
    throw_if_cancelled(stop_);
    state_.run.add_processed_bytes(joined_count);
  }

  record::Tally tally_reference_batch(const record::JoinSources& sources) const try {
    return record::tally_reference_join(state_.definition, sources,
                                        std::bind_front(&JoinStream::report_progress, this));
  } catch (const record::InvalidKeyError& error) {
    throw ProofError("a joined record {}", error.what());
  }

  // Returns the number of output records.
  std::uint64_t write_batch(const pb::JoinTask::Batch& batch, const record::JoinSources& sources,
                            pb::JoinSummary& summary) {
    record::FilteredJoin join(state_.definition, sources, std::bind_front(&JoinStream::report_progress, this));
    std::uint64_t record_count = 0;
    std::uint64_t rest_count = 0;
    std::function<std::uint64_t()> count_rest;
    if (!task_.filter().has_condition()) count_rest = [&] { return rest_count = join.count_rest(); };
    try {
      record_count =
          writer_.write_segments(batch.segments(), std::bind_front(&record::FilteredJoin::read, &join), count_rest);
    } catch (const record::InvalidKeyError& error) {
      const auto describe_position = [&](int side) {
        return fmt::format("record_index={} of dataset {}",
                           batch.ranges(side).first_ordinal() + join.get_join().get_consumed_count(side),
                           state_.inputs[side].get_header().name());
      };
      throw InvalidInputError("a joined record shortly before {} and {} {}", describe_position(kLeft),
                              describe_position(kRight), error.what());
    }
    // Otherwise the batch runs again, or the job fails.
    if (rest_count == 0 && record_count <= task_.max_record_count()) join.prove_conservation();
    summary.set_dropped_record_count(join.get_dropped_count());
    for (const int side : record::kJoinSides)
      summary.mutable_sides(side)->set_unmatched_count(join.get_join().get_unmatched_count(side));
    return record_count;
  }

  JoinState& state_;
  const pb::JoinTask& task_;
  const JoinBudget& budget_;
  const std::stop_token stop_;
  const Buffer heap_;
  BatchWriter writer_;
};

}  // namespace

void run_join_task(TaskRun& run, const std::stop_token& stop) {
  JoinState state(run);
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < state.budget.stream_count; ++index)
    threads.spawn("join", [&](const std::stop_token& thread_stop) { JoinStream(state, thread_stop).join_batches(); });
  threads.join();
  if (state.parity) state.parity->wait_until_sent(stop);
}

}  // namespace pipesort::worker
