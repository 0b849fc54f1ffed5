#pragma once

#include "plan/pipeline_settings.h"

namespace pipesort::plan {

// A receiver holds the piece that it merges and the next one.
inline constexpr std::size_t kPiecesPerFetchedRun = 2;

// How one member divides the memory for deferred runs: records that a sender sorts onto its own disks because the
// network is backed up, and that their receiver fetches during its merge. All zero if the member cannot defer.
struct DeferralSettings {
  // Taken from PipelineSettings::run_memory_bytes. The sending half uses it before the barrier, and the receiving half
  // after it, except for the store's buffers.
  std::size_t memory_bytes = 0;
  // The unit in which deferred runs are written and fetched.
  std::size_t piece_bytes = 0;
  std::size_t store_buffer_count = 0;

  // Pages of PipelineSettings::page_bytes: all of them, and those that wait to become runs.
  std::size_t page_count = 0;
  std::size_t held_page_count = 0;
  std::size_t sort_heap_bytes = 0;

  // The runs that the member can merge from all senders together.
  std::size_t max_fetched_run_count = 0;
};

DeferralSettings choose_deferral_settings(const pb::NodeHardware& hardware, const RoundShape& shape,
                                          const PipelineSettings& pipeline);

// What the barrier costs a cluster whose exchange is limited by the network. All times are seconds.
struct ExchangeForecast {
  // To send the remaining input, and to read it.
  double network_seconds = 0;
  double scan_seconds = 0;
  // To write the output at the disks' rate, and to send its further replicas.
  double merge_seconds = 0;
  double replica_seconds = 0;
};

// Returns the network time that deferred runs would move into the merge without delaying it. Returns zero if that is
// too small a part of the job to justify its risk: a sender that is lost in the merge invalidates all ranges.
double estimate_deferral_gain(const ExchangeForecast& forecast);

}  // namespace pipesort::plan
