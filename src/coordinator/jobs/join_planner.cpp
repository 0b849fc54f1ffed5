#include "coordinator/jobs/join_planner.h"

#include <algorithm>
#include <cmath>

#include "coordinator/tasks/worker_selection.h"
#include "record/order_checker.h"

namespace pipesort::coordinator {
namespace {

// Of each input. A small one can still have keys with many pairs.
constexpr double kMinJoinSampleCount = 16;
// The keys of the smaller input only have to divide the ranges in which it is the denser one.
constexpr double kSmallerSideStrideFactor = 3;

}  // namespace

void JoinPlanner::start(Callback on_done) {
  on_done_ = std::move(on_done);
  context_.set_phase("sample");
  const JoinShape shape = inputs_.describe_shape(context_.get_workers());
  const std::array input_bytes = {shape.get_input_bytes(record::kLeft), shape.get_input_bytes(record::kRight)};
  const int larger_side = input_bytes[record::kLeft] >= input_bytes[record::kRight] ? record::kLeft : record::kRight;
  const double batch_bytes = shape.choose_batch_bytes(input_bytes[larger_side]);
  for (const int side : record::kJoinSides) {
    const double sample_count = std::max(
        kMinJoinSampleCount, input_bytes[side] / batch_bytes / (side == larger_side ? 1 : kSmallerSideStrideFactor));
    const double stride = std::max(1.0, static_cast<double>(shape.record_counts[side]) / sample_count);
    for (const auto& [content, ordinals] : inputs_.get_partitions(side)) {
      keys_.push_back({std::string(inputs_.get_layout().truncate_key(content->first_key())),
                       {.starts_partition = side == larger_side}});
      const auto count = static_cast<std::uint64_t>(std::round(static_cast<double>(ordinals.get_count()) / stride));
      std::uint64_t ordinal = ordinals.begin;
      for (std::uint64_t index = 0; index + 1 < count; ++index)
        add_query(side, ordinal += get_share(ordinals.get_count(), count, index));
    }
  }
  run_queries([this] { locate_keys(); });
}

pb::JoinSearchTask::Query& JoinPlanner::add_query(int side, std::uint64_t ordinal) {
  pb::JoinSearchTask::Query& query = queries_.emplace_back();
  query.set_index(queries_.size() - 1);
  query.set_side(side);
  query.set_ordinal(ordinal);
  return query;
}

void JoinPlanner::run_queries(const std::function<void()>& on_results) {
  if (context_.try_wait_for_input()) return;
  const WorkerMap& workers = context_.get_workers();
  const std::vector<std::string> live_workers = list_live_workers(workers);
  TaskSpecs specs;
  JoinInputs::PartitionsByReader partitions;
  std::map<std::pair<int, std::size_t>, std::vector<DiskId>> holders_by_partition;
  for (const pb::JoinSearchTask::Query& query : queries_) {
    if (results_.contains(query.index())) continue;
    const auto side = static_cast<int>(query.side());
    OrdinalRanges ranges;
    ranges[side] = {query.ordinal(), query.ordinal() + 1};
    const std::size_t index = inputs_.find_partitions(side, ranges[side]).begin;
    const auto [holders, is_new] = holders_by_partition.try_emplace({side, index});
    if (is_new) holders->second = inputs_.find_holders(ranges, workers);
    const std::string& reader = holders->second.empty() ? live_workers[query.index() % live_workers.size()]
                                                        : holders->second[index % holders->second.size()].first;
    partitions[reader][side].insert(index);
    pb::JoinSearchTask& task = *specs[reader].mutable_join_search();
    *task.mutable_options() = inputs_.get_options();
    *task.add_queries() = query;
  }
  inputs_.add_partitions(partitions, workers, specs, [](pb::DatasetTaskSpec& spec) -> JoinInputs::InputList& {
    return *spec.mutable_join_search()->mutable_inputs();
  });
  tasks_.run(std::move(specs), [this, on_results](const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      for (const pb::JoinSearchResult& result : outcome.report.dataset_result().join_search_results())
        results_[result.index()] = result;
    }
    record_read_failures(context_, retries_, outcomes) ? run_queries(on_results) : on_results();
  });
}

void JoinPlanner::locate_keys() {
  for (const auto& [index, result] : std::exchange(results_, {})) keys_.push_back({result.key(), {}});
  queries_.clear();
  std::ranges::sort(keys_, [this](const SampledKey& left, const SampledKey& right) {
    const int order = compare_keys(left.key, right.key);
    return order != 0 ? order < 0 : left.location.starts_partition && !right.location.starts_partition;
  });
  const auto are_equal = [this](const SampledKey& left, const SampledKey& right) {
    return compare_keys(left.key, right.key) == 0;
  };
  keys_.erase(std::unique(keys_.begin(), keys_.end(), are_equal), keys_.end());
  for (SampledKey& sampled : keys_) {
    for (const int side : record::kJoinSides) locate_key(side, sampled);
  }
  run_queries([this] { cut_batches(); });
}

void JoinPlanner::locate_key(int side, SampledKey& sampled) {
  const std::vector<JoinInputs::Partition>& partitions = inputs_.get_partitions(side);
  auto partition = std::ranges::partition_point(partitions, [&](const JoinInputs::Partition& entry) {
    return compare_keys(entry.content->last_key(), sampled.key) < 0;
  });
  OrdinalRange& range = sampled.location.ranges[side];
  range.begin = range.end = partition == partitions.begin() ? 0 : std::prev(partition)->ordinals.end;
  for (; partition != partitions.end() && compare_keys(partition->content->first_key(), sampled.key) <= 0;
       ++partition) {
    if (compare_keys(partition->content->first_key(), partition->content->last_key()) == 0) {
      range.end += partition->ordinals.get_count();
      continue;
    }
    add_query(side, partition->ordinals.begin).set_key(sampled.key);
    queried_ranges_.push_back(&range);
  }
}

void JoinPlanner::cut_batches() {
  for (std::uint32_t index = 0; index < queries_.size(); ++index) {
    const pb::JoinSearchResult& result = results_.at(index);
    queried_ranges_[index]->begin += result.preceding_count();
    queried_ranges_[index]->end += result.preceding_count() + result.equal_count();
  }
  std::vector<LocatedKey> keys;
  keys.reserve(keys_.size());
  for (const SampledKey& sampled : keys_) keys.push_back(sampled.location);
  const WorkerMap& workers = context_.get_workers();
  std::vector<JoinBatch> batches = cut_join_batches(inputs_.describe_shape(workers), keys);
  for (JoinBatch& batch : batches) batch.holders = inputs_.find_holders(batch.ranges, workers);
  on_done_(std::move(batches));
}

int JoinPlanner::compare_keys(std::string_view left, std::string_view right) const {
  const record::JoinLayout& layout = inputs_.get_layout();
  return record::compare_concatenated_keys(layout.get_concatenated_fields(), layout.truncate_key(left),
                                           layout.truncate_key(right));
}

}  // namespace pipesort::coordinator
