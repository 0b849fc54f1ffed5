#include "coordinator/sort/sort_progress.h"

#include <algorithm>

#include "sort/partition/key_range.h"

namespace pipesort::coordinator {
namespace {

void add_statistics(const pb::RoundResult& result, pb::JobNodeStatus& node) {
  node.set_run_count(node.run_count() + result.run_count());
  node.set_spilled_bytes(node.spilled_bytes() + result.spilled_bytes());
  for (const pb::StageTime& time : result.stage_times()) {
    const auto entry = std::ranges::find(*node.mutable_stage_times(), time.stage(), &pb::StageTime::stage);
    pb::StageTime& sum = entry == node.mutable_stage_times()->end() ? *node.add_stage_times() : *entry;
    sum.set_stage(time.stage());
    sum.set_busy_seconds(sum.busy_seconds() + time.busy_seconds());
    sum.set_input_wait_seconds(sum.input_wait_seconds() + time.input_wait_seconds());
    sum.set_output_wait_seconds(sum.output_wait_seconds() + time.output_wait_seconds());
    sum.set_memory_wait_seconds(sum.memory_wait_seconds() + time.memory_wait_seconds());
  }
}

void update_input_tally(const RoundMembers& members, const SortParameters& parameters, pb::SortProgress& progress) {
  std::vector<const pb::RoundResult*> results;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const std::optional<pb::RoundResult>& result = members.get_result(index);
    if (result) results.push_back(&*result);
  }
  const std::optional<record::Tally> tally = find_input_tally(results, parameters.shape.record_count);
  if (!tally) return;
  check_scanned_inputs(parameters.inputs, results);
  if (progress.has_input_tally()) {
    check_same_tally("this scan of the input", *tally, "an earlier scan",
                     record::Tally::from_message(progress.input_tally()));
  }
  *progress.mutable_input_tally() = tally->to_message();
}

}  // namespace

void add_round_results(const RoundMembers& members, const SortParameters& parameters, pb::SortProgress& progress) {
  update_input_tally(members, parameters, progress);
  progress.clear_unfinished_member_count();
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const std::optional<pb::RoundResult>& result = members.get_result(index);
    pb::KeyRange range = progress.round().ranges(static_cast<int>(index));
    const bool is_whole = result && !result->is_range_incomplete() && result->range_upper_bound().empty();
    if (!is_whole && !sort::is_empty_range(range)) {
      progress.set_unfinished_member_count(progress.unfinished_member_count() + 1);
    }
    if (!result) continue;
    add_statistics(*result, (*progress.mutable_node_statistics())[members.get_name(index)]);
    progress.set_fetched_bytes(progress.fetched_bytes() + result->fetched_bytes());
    progress.set_duplicate_record_count(progress.duplicate_record_count() + result->duplicate_record_count());
    progress.set_reread_bytes(progress.reread_bytes() + result->reread_bytes());
    progress.set_shared_read_bytes(progress.shared_read_bytes() + result->shared_read_bytes());
    if (!result->range_upper_bound().empty()) range.set_upper(result->range_upper_bound());
    if (sort::is_empty_range(range) || result->is_range_incomplete()) continue;
    pb::FinishedRange& finished = *progress.add_finished_ranges();
    finished.set_worker(members.get_name(index));
    *finished.mutable_range() = std::move(range);
    finished.set_is_truncated(!is_whole);
    *finished.mutable_partition() = result->partition();
    finished.set_first_sort_key(result->first_sort_key());
    finished.set_last_sort_key(result->last_sort_key());
    *finished.mutable_dropped() = result->dropped();
  }
  FinishedRanges& ranges = *progress.mutable_finished_ranges();
  std::sort(ranges.pointer_begin(), ranges.pointer_end(),
            [](const auto* left, const auto* right) { return left->range().lower() < right->range().lower(); });
  progress.clear_round();
}

bool is_range_unreachable(const pb::FinishedRange& finished, const WorkerMap& workers) {
  return std::ranges::any_of(finished.partition().files(), [&](const pb::DataFile& file) {
    return std::ranges::none_of(
        file.replicas(), [&](const pb::Replica& replica) { return is_replica_usable(workers, file.id(), replica); });
  });
}

int remove_finished_ranges(pb::SortProgress& progress, const std::function<bool(const pb::FinishedRange&)>& is_lost) {
  FinishedRanges& ranges = *progress.mutable_finished_ranges();
  const int previous_count = ranges.size();
  ranges.erase(std::remove_if(ranges.begin(), ranges.end(), is_lost), ranges.end());
  return previous_count - ranges.size();
}

int remove_truncated_ranges(std::size_t receiver_count, pb::SortProgress& progress) {
  if (receiver_count >= progress.unfinished_member_count()) return 0;
  FinishedRanges& ranges = *progress.mutable_finished_ranges();
  const int previous_count = ranges.size();
  for (int index = previous_count - 1; index >= 0; --index) {
    const bool is_rest_finished =
        index + 1 < ranges.size() && ranges[index + 1].range().lower() == ranges[index].range().upper();
    if (ranges[index].is_truncated() && !is_rest_finished) ranges.DeleteSubrange(index, 1);
  }
  return previous_count - ranges.size();
}

std::uint64_t count_finished_records(const pb::SortProgress& progress) {
  std::uint64_t record_count = 0;
  for (const pb::FinishedRange& finished : progress.finished_ranges()) {
    record_count += finished.partition().tally().record_count() + finished.dropped().tally().record_count();
  }
  return record_count;
}

std::vector<pb::KeyRange> list_unfinished_ranges(const pb::SortProgress& progress) {
  std::vector<pb::KeyRange> ranges;
  for (const pb::FinishedRange& finished : progress.finished_ranges()) ranges.push_back(finished.range());
  return find_missing_ranges(ranges);
}

void fill_sort_progress(const pb::SortProgress& progress, const RoundMembers* members, pb::JobStatus& status) {
  std::map<std::string, std::uint64_t> output_counts;
  for (const pb::FinishedRange& finished : progress.finished_ranges()) {
    output_counts[finished.worker()] += finished.partition().tally().record_count();
  }
  std::map<std::string, std::uint64_t> scanned_counts;
  for (std::uint32_t index = 0; members != nullptr && index < members->get_count(); ++index) {
    if (!members->is_active(index)) continue;
    scanned_counts[members->get_name(index)] = members->get_progress(index).scanned_record_count();
    output_counts[members->get_name(index)] += members->get_progress(index).output_record_count();
  }

  for (const auto& [kind, count] :
       {std::pair("bytes_fetched", progress.fetched_bytes()),
        std::pair("duplicates_dropped", progress.duplicate_record_count()),
        std::pair("bytes_reread", progress.reread_bytes()), std::pair("bytes_shared", progress.shared_read_bytes())}) {
    if (count > 0) (*status.mutable_counters())[kind] = count;
  }

  // Workers that finished their part under an earlier leader have no element yet.
  std::map<std::string, pb::JobNodeStatus> nodes(progress.node_statistics().begin(), progress.node_statistics().end());
  for (const pb::JobNodeStatus& node : status.nodes()) nodes[node.name()].MergeFrom(node);
  status.clear_nodes();
  for (auto& [name, node] : nodes) {
    node.set_name(name);
    node.set_scanned_record_count(scanned_counts[name]);
    node.set_output_record_count(output_counts[name]);
    *status.add_nodes() = std::move(node);
  }
}

}  // namespace pipesort::coordinator
