#include "coordinator/sort/sort_progress.h"

#include <algorithm>

#include "coordinator/sort/sort_filter.h"
#include "record/query/kept_tally.h"
#include "sort/partition/key_range.h"
#include "sort/partition/ordinal_set.h"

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

// Returns `scan` as the result of a member that has scanned only those records.
pb::RoundResult make_scan_result(const pb::PresortedScan& scan) {
  pb::RoundResult result;
  sort::OrdinalSet ordinals;
  ordinals.add_bounds(scan.ordinal_bounds());
  result.set_scan_coverage(ordinals.get_coverage());
  *result.mutable_input_scan_tallies() = scan.input_tallies();
  record::Tally total;
  for (const auto& [input_index, tally] : scan.input_tallies()) total += record::Tally::from_message(tally);
  *result.mutable_scan_tally() = total.to_message();
  return result;
}

void store_scan_tally(const record::Tally& tally, bool has_earlier_scan, pb::Tally& stored) {
  if (has_earlier_scan)
    check_same_tally("this scan of the input", tally, "an earlier scan", record::Tally::from_message(stored));
  stored = tally.to_message();
}

}  // namespace

bool update_input_tally(std::span<const pb::RoundResult* const> scans, const SortParameters& parameters,
                        pb::SortProgress& progress) {
  std::optional<record::Tally> tally = find_input_tally(scans, parameters.shape.get_input_record_count());
  if (!tally) return false;
  check_scanned_inputs(parameters.inputs, scans);
  if (parameters.filter) {
    pb::FilterProgress& filter = *progress.mutable_filter();
    const bool has_earlier_scan = filter.has_unfiltered_tally();
    store_scan_tally(*tally, has_earlier_scan, *filter.mutable_unfiltered_tally());
    record::KeptTally kept;
    for (const pb::RoundResult* scan : scans) kept += record::KeptTally::from_message(scan->kept_tally());
    filter.set_watched_record_count(kept.watched_record_count);
    tally = kept.projected;
  }
  const bool has_earlier_scan = progress.has_input_tally();
  store_scan_tally(*tally, has_earlier_scan, *progress.mutable_input_tally());
  return true;
}

void add_round_results(const RoundMembers& members, const SortParameters& parameters, pb::SortProgress& progress) {
  std::vector<const pb::RoundResult*> results;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const std::optional<pb::RoundResult>& result = members.get_result(index);
    if (result) results.push_back(&*result);
  }
  std::vector<const pb::PresortedScan*> presorted_scans;
  presorted_scans.reserve(results.size());
  for (const pb::RoundResult* result : results) presorted_scans.push_back(&result->presorted_scan());
  // The members of a direct round have not tallied these records again.
  const pb::RoundResult earlier_scan = make_scan_result(progress.presorted_scan());
  if (progress.round().kind() == pb::direct_round) results.push_back(&earlier_scan);
  check_omitted_keys(parameters, results, update_input_tally(results, parameters, progress), progress);
  sort::add_presorted_scans(presorted_scans, *progress.mutable_presorted_scan());
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const std::optional<pb::RoundResult>& result = members.get_result(index);
    if (!result) continue;
    add_statistics(*result, (*progress.mutable_node_statistics())[members.get_name(index)]);
    progress.set_fetched_bytes(progress.fetched_bytes() + result->fetched_bytes());
    progress.set_reread_bytes(progress.reread_bytes() + result->reread_bytes());
    progress.set_shared_read_bytes(progress.shared_read_bytes() + result->shared_read_bytes());
    for (const pb::FinishedRange& finished : result->finished_ranges())
      (*progress.add_finished_ranges() = finished).set_worker(members.get_name(index));
  }
  FinishedRanges& ranges = *progress.mutable_finished_ranges();
  std::sort(ranges.pointer_begin(), ranges.pointer_end(),
            [](const auto* left, const auto* right) { return left->range().lower() < right->range().lower(); });
  progress.clear_round();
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
       {std::pair("bytes_fetched", progress.fetched_bytes()), std::pair("bytes_reread", progress.reread_bytes()),
        std::pair("bytes_shared", progress.shared_read_bytes())}) {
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
