#pragma once

#include "coordinator/jobs/join_inputs.h"

namespace pipesort::coordinator {

// Samples the keys of both inputs of a join, finds the records of each sampled key in both, and cuts the batches from
// that. Destruction releases its tasks.
class JoinPlanner {
 public:
  using Callback = std::function<void(std::vector<JoinBatch>)>;

  // `inputs` must outlive the object.
  JoinPlanner(JobContext& context, const JoinInputs& inputs)
      : context_(context), inputs_(inputs), tasks_(context), retries_(context) {}

  // Throws, from here or from a task callback, Error if an input is unreadable, and as cut_join_batches() does. If the
  // job goes back to the queue to wait for an input, `on_done` is not called.
  void start(Callback on_done);

 private:
  struct SampledKey {
    std::string key;
    LocatedKey location;
  };

  // Returns the query, which has the next index.
  pb::JoinSearchTask::Query& add_query(int side, std::uint64_t ordinal);
  // Passes the results of `queries_` to `on_results`, by index.
  void run_queries(const std::function<void()>& on_results);
  void locate_keys();
  // Adds what the partitions' first and last keys show to `sampled`, and queries for the rest.
  void locate_key(int side, SampledKey& sampled);
  void cut_batches();
  int compare_keys(std::string_view left, std::string_view right) const;

  JobContext& context_;
  const JoinInputs& inputs_;
  TaskGroup tasks_;
  RetryBudget retries_;
  Callback on_done_;
  std::vector<SampledKey> keys_;
  std::vector<pb::JoinSearchTask::Query> queries_;
  // Of each query with a key: the range to which its result is added.
  std::vector<OrdinalRange*> queried_ranges_;
  std::map<std::uint32_t, pb::JoinSearchResult> results_;
};

}  // namespace pipesort::coordinator
