#include "coordinator/simulation/fault_history.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <thread>

#include "util/numeric.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 10000;
// A history on several rings takes much longer, so there is one for this many others.
constexpr std::uint64_t kSeedsPerRingSeed = 250;
constexpr std::size_t kMaxThreadCount = 8;
constexpr std::size_t kMaxViolationsPerThread = 3;

struct Outcome {
  Counters counters;
  std::vector<std::string> violations;
};

std::uint64_t get_setting(const char* variable, std::uint64_t default_value) {
  const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): no test sets variables.
  return value == nullptr ? default_value : std::stoull(value);
}

Outcome run_histories(std::uint64_t first_seed, std::uint64_t end_seed, std::uint64_t seed_step,
                      pb::ExchangeRoute route, ClusterSize size) {
  Outcome outcome;
  for (std::uint64_t seed = first_seed; seed < end_seed && outcome.violations.size() < kMaxViolationsPerThread;
       seed += seed_step) {
    try {
      for (const auto& [kind, count] : run_fault_history(seed, route, size)) outcome.counters[kind] += count;
    } catch (const std::exception& error) {
      outcome.violations.push_back(fmt::format("seed={}: {}", seed, error.what()));
    }
  }
  return outcome;
}

// To see one history, set PIPESORT_SIMULATION_FIRST_SEED, PIPESORT_SIMULATION_SEED_COUNT=1 and PIPESORT_SIMULATION_LOG.
Counters check_histories(std::uint64_t seed_count, pb::ExchangeRoute route, ClusterSize size) {
  const std::uint64_t first_seed = get_setting("PIPESORT_SIMULATION_FIRST_SEED", 0);
  const std::size_t thread_count = std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, kMaxThreadCount);
  std::vector<std::future<Outcome>> outcomes;
  for (std::size_t index = 0; index < thread_count; ++index) {
    outcomes.push_back(std::async(std::launch::async, run_histories, first_seed + index, first_seed + seed_count,
                                  thread_count, route, size));
  }
  Counters counters;
  for (std::future<Outcome>& future : outcomes) {
    const Outcome outcome = future.get();
    for (const std::string& violation : outcome.violations) ADD_FAILURE() << violation;
    for (const auto& [kind, count] : outcome.counters) counters[kind] += count;
  }
  for (const auto& [kind, count] : counters) fmt::print("{}={} ", kind, count);
  fmt::print("\n");
  return counters;
}

class FaultHistoryTest : public testing::TestWithParam<pb::ExchangeRoute> {};

INSTANTIATE_TEST_SUITE_P(FaultHistory, FaultHistoryTest,
                         testing::Values(pb::ExchangeRoute::direct, pb::ExchangeRoute::deferred,
                                         pb::ExchangeRoute::grouped),
                         [](const auto& info) { return pb::ExchangeRoute_Name(info.param); });

TEST_P(FaultHistoryTest, PromisesHoldAndEveryRecoveryPathRuns) {
  const std::uint64_t seed_count = get_setting("PIPESORT_SIMULATION_SEED_COUNT", kDefaultSeedCount);
  Counters counters = check_histories(seed_count, GetParam(), ClusterSize::kSmall);

  // Fewer histories need not reach the rare paths.
  if (seed_count < kDefaultSeedCount) return;
  for (const char* kind : {"range_truncated", "second_read_fetched", "presorted_read", "presorted_read_fetched",
                           "tallied_chunk_read", "sample_skipped"}) {
    EXPECT_TRUE(counters[kind] > 0 || GetParam() != pb::ExchangeRoute::deferred) << kind;
  }
  for (const char* kind : {"range_truncated", "buckets_lost", "buckets_discarded", "piece_incomplete",
                           "incomplete_record_dropped", "several_groups", "member_late", "merge_interrupted"}) {
    EXPECT_TRUE(counters[kind] > 0 || GetParam() != pb::ExchangeRoute::grouped) << kind;
  }
  for (const char* kind : {"bad_replica",
                           "commit_interrupted",
                           "coordinator_failover",
                           "dataset_degraded",
                           "concurrent_rounds",
                           "job_preempted",
                           "dataset_deleted",
                           "disk_failed",
                           "file_rebuilt",
                           "round_truncated",
                           "finished_ranges_lost",
                           "first_read_fetched",
                           "input_rebuilt",
                           "input_repair_wait",
                           "input_wait",
                           "job_cancelled",
                           "lease_expired",
                           "main_failed",
                           "main_succeeded",
                           "member_evicted",
                           "member_lost",
                           "member_slow",
                           "slow_worker_avoided",
                           "worker_recovered",
                           "no_progress_timeout",
                           "one_faulty_worker_main_succeeded",
                           "output_offloaded",
                           "parity_encoded",
                           "parity_file_failed",
                           "parity_published",
                           "parity_repair_checked",
                           "parity_unit_resent",
                           "partitions_moved",
                           "pending_parity_sent",
                           "several_ranges_merged",
                           "proof_failed",
                           "range_overflow",
                           "recovery_round",
                           "repair_triggered",
                           "replicas_copied",
                           "replicas_missing",
                           "replicas_restored",
                           "round_restarted",
                           "round_resumed",
                           "large_partition",
                           "sample_extended",
                           "fetch_failed",
                           "fetch_lost_race",
                           "local_read_lost_race",
                           "damaged_read",
                           "parity_fetched",
                           "ranges_abandoned",
                           "tally_rescan",
                           "task_failed",
                           "worker_lost",
                           "worker_reconnected",
                           "worker_restarted",
                           "parity_reduced",
                           "served_read_scanned"}) {
    EXPECT_GT(counters[kind], 0) << kind;
  }
}

TEST_P(FaultHistoryTest, PromisesHoldOnSeveralRings) {
  const std::uint64_t seed_count = get_setting("PIPESORT_SIMULATION_SEED_COUNT", kDefaultSeedCount);
  Counters counters =
      check_histories(divide_rounding_up(seed_count, kSeedsPerRingSeed), GetParam(), ClusterSize::kSeveralRings);
  if (seed_count < kDefaultSeedCount) return;
  for (const char* kind : {"round_truncated", "input_rebuilt"}) {
    EXPECT_GT(counters[kind], 0) << kind;
  }
}

TEST_P(FaultHistoryTest, HistoryDependsOnlyOnItsSeed) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_EQ(run_fault_history(seed, GetParam(), ClusterSize::kSmall),
              run_fault_history(seed, GetParam(), ClusterSize::kSmall))
        << seed;
  }
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
