#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "plan/pipeline_settings.h"
#include "record/frames/page_compression.h"
#include "record/query/record_filter.h"
#include "record/sort_key.h"
#include "worker/round/holder.h"
#include "worker/round/input_fetcher.h"
#include "worker/round/own_page_route.h"
#include "worker/round/round_input.h"
#include "worker/round/round_state.h"
#include "worker/task.h"

namespace pipesort::worker {

// What the stages of one round share on one member.
struct Round {
  // Does not block. Throws RefusedError if the worker's memory is too small for the round.
  // `round_holder` is the one that the spec names, if any.
  Round(WorkerContext worker_context, pb::RoundSpec round_spec, std::shared_ptr<Holder> round_holder = nullptr);

  std::uint64_t get_bytes_per_member() const {
    return spec.input_record_count() * spec.record_size() / spec.members().size();
  }
  // Of the pages of its exchange.
  record::PageFormat get_page_format() const;
  // What the member can send to its peers: the rate of its link, or its share of the uplink. Zero if unknown.
  double get_network_bytes_per_second() const;

  // The longest seek time of the worker's disks.
  double get_seek_seconds() const;

  // Reads a replica, or rebuilds from parity.
  storage::PendingRead read_chunk(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const;
  // Returns the verified records of a chunk from its other sources, or else from its own replica after all. Waits for
  // memory. Throws like PendingRead::wait().
  Buffer fetch_chunk(const Chunk& chunk, const std::stop_token& stop);
  // Reports `error` to the coordinator if the file has another source, and otherwise throws it.
  void bypass_bad_replica(std::size_t file_index, const storage::BadReplicaError& error);
  storage::SlowDisks list_slow_disks() const;
  std::chrono::milliseconds get_failure_timeout() const {
    return std::chrono::duration_cast<std::chrono::milliseconds>(context.storage.failure_timeout);
  }
  const pb::RoundMember& get_member(std::uint32_t index) const { return spec.members().at(static_cast<int>(index)); }

  // `member_index` must be one of peer_indexes.
  std::uint32_t get_exchange_index(std::uint32_t member_index) const {
    return std::ranges::lower_bound(peer_indexes, member_index) - peer_indexes.begin();
  }

  const WorkerContext context;
  const pb::RoundSpec spec;
  // Of the input's records, and of those that are sorted. A filter changes the records, but not their sort keys.
  const record::SortKeyFormat input_format;
  const record::SortKeyFormat format;
  // Present if the spec has one, once the task runs.
  std::optional<record::RecordFilter> filter;
  // Null in a direct round, and for a member that only scans.
  const std::shared_ptr<Holder> holder;
  // What earlier rounds have stored in the holder.
  const std::vector<std::shared_ptr<const sort::BucketContents>> held_contents;
  // Ascending. The members of this member's exchange.
  const std::vector<std::uint32_t> peer_indexes;
  const plan::RoundShape shape;
  const plan::PipelineSettings settings;
  const storage::StripeLayout stripes;
  RoundInput input;
  // Set once the run store, or in a distribution round the bucket store, has its memory. Until then the store waits for
  // every borrowed buffer, and all senders wait for the store, so no stage may keep such a buffer for work that depends
  // on the exchange.
  std::atomic<bool> has_run_store = false;
  // Present if the input has parity, once the task runs.
  std::optional<InputRebuilder> rebuilder;
  // Present once the task runs.
  std::optional<InputFetcher> fetcher;
  OwnPageRoute own_page_route;
  SharedRoundState state;
};

}  // namespace pipesort::worker
