#pragma once

#include <condition_variable>
#include <deque>
#include <map>

#include "record/order_checker.h"
#include "sort/merge/output_sink.h"
#include "sort/merge/sorted_records.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Seconds that one thread has spent inside OutputWriter::write().
struct OutputTimes {
  double copy_seconds = 0;
  double check_seconds = 0;
  double sink_wait_seconds = 0;
};

// Copies sorted records into the stripes of a sink. Their order, tally and block checksums are computed from the bytes
// of the stripe, by the thread that has just copied them and still has them in its cache. A stripe is submitted once
// its checked parts tile it, and ascend from the end of the previous stripe. Thread-safe.
class OutputWriter {
 public:
  // `format` and `sink` must outlive the writer. With `aggregation`, the summary has the weight of the totals.
  OutputWriter(const record::SortKeyFormat& format, OutputSink& sink,
               record::EqualKeys equal_keys = record::EqualKeys::kAllowed,
               const record::Aggregation* aggregation = nullptr);

  // Writes `records`, without their ordinals, at `first_index` of the output. Calls may run in any order, but
  // one may wait until those for lower indexes have returned. Throws ProofError unless the sort keys ascend strictly,
  // CorruptionError if checked bytes have changed, CancelledError, and the errors of the sink. No stripe from the
  // failed one on is submitted.
  void write(std::uint64_t first_index, const SortedRecords& records, OutputTimes& times, const std::stop_token& stop);

  // Submits the last stripe. Call it once, after all write() calls. Throws as they do, and ProofError for a gap.
  OutputSummary finish(const std::stop_token& stop);

 private:
  // The bytes that a part has in one block of its stripe.
  struct BlockFragment {
    std::size_t offset = 0;
    std::size_t size = 0;
    DualCrc crc;
  };

  // Consecutive records of one stripe, which have been checked.
  struct Part {
    record::OrderChecker order_checker;
    record::Tally tally;
    std::vector<BlockFragment> fragments;
    Uint128 weight = 0;
  };

  struct Stripe {
    Buffer buffer;
    // By the output index of their first record.
    std::map<std::uint64_t, Part> parts;
    std::size_t record_count = 0;
    // Set once it has all of its parts and checksums.
    bool is_complete = false;
    std::vector<std::optional<std::uint32_t>> block_crcs;
    std::vector<std::uint32_t> block_crc32c_values;
  };

  Stripe& wait_for_stripe(std::uint64_t stripe_index, const std::stop_token& stop);
  Buffer acquire_buffer(const std::stop_token& stop);
  Part fill_part(Stripe& stripe, std::uint64_t first_index, const SortedRecords& records, std::size_t record_index,
                 std::size_t record_count, OutputTimes& times) const;
  void extend_fragments(Part& part, std::size_t offset, Bytes bytes) const;
  void collect_block_crcs(Stripe& stripe) const;
  // These two release `lock` while they work.
  void complete_stripe(MutexLock& lock, Stripe& stripe, const std::stop_token& stop) REQUIRES(mutex_);
  void submit_first_stripe(MutexLock& lock, const std::stop_token& stop) REQUIRES(mutex_);

  const record::SortKeyFormat& format_;
  OutputSink& sink_;
  const record::EqualKeys equal_keys_;
  const record::Aggregation* const aggregation_;
  const std::size_t stripe_record_count_;
  const std::size_t block_size_;

  Mutex mutex_;
  std::condition_variable_any stripe_acquired_;
  // The stripes from index submitted_stripe_count_ on.
  std::deque<Stripe> stripes_ GUARDED_BY(mutex_);
  std::uint64_t submitted_stripe_count_ GUARDED_BY(mutex_) = 0;
  bool is_acquiring_ GUARDED_BY(mutex_) = false;
  bool is_submitting_ GUARDED_BY(mutex_) = false;
  // Of the submitted stripes.
  record::OrderChecker order_checker_ GUARDED_BY(mutex_);
  record::Tally tally_ GUARDED_BY(mutex_);
  Uint128 weight_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::sort
