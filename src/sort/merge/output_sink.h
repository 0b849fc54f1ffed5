#pragma once

#include <cstdint>
#include <stop_token>
#include <string>

#include "proto/sort_round.pb.h"
#include "record/tally.h"
#include "util/buffer.h"
#include "util/crc32.h"

namespace pipesort::record {
class Aggregation;
}

namespace pipesort::sort {

// Receives the sorted output as stripes of raw records. The merge needs only one buffer to make progress. It makes one
// acquire() and one submit() call at a time, possibly both at once, from any thread. Their `stop` is requested when the
// merge ends or reaches its limit, so work that outlasts a call must not depend on it.
class OutputSink {
 public:
  virtual ~OutputSink() = default;

  // Returns the number of records in every stripe but the last of a range. Positive and constant.
  virtual std::size_t get_stripe_record_count() const = 0;

  // Returns the size of the blocks whose CRCs the sink needs, or zero if it needs none. Constant.
  virtual std::size_t get_checksum_block_size() const { return 0; }

  // Returns a buffer with capacity for one stripe, waiting until one is free.
  virtual Buffer acquire(const std::stop_token& stop) = 0;

  // Takes the next stripe in key order. Its size() is a positive multiple of the record size. `block_crcs` has
  // both CRCs of each of its blocks as they were checked. Must not wait for a disk.
  virtual void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) = 0;

  // The stripes of a key range have all been submitted.
  virtual void end_range() {}

  // Reports merged records that no stripe will hold. Calls may run at once.
  virtual void count_dropped_records(std::uint64_t /*record_count*/) {}
};

// Which records with equal keys the output gets.
struct UniqueOptions {
  pb::UniqueMode mode = pb::keep_all;
  // Contains all records. If its lower bound (for `first`) or its upper bound (for `last`) divides a key, the range
  // beyond that bound is expected to hold the record to keep; see pb::DroppedRecords.
  pb::KeyRange range;
  // Unless it is null, the records are partial totals, and the first of each key gets the values of the others. The
  // mode must then be `first`, and no bound may divide a key.
  const record::Aggregation* aggregation = nullptr;
};

// What the online proof established about the stripes that a sink received.
struct OutputSummary {
  // Includes the ordinal hash.
  record::Tally tally;
  // Empty if there are no records. The keys are as in pb::Partition.
  std::string first_key;
  std::string last_key;
  std::string first_sort_key;
  std::string last_sort_key;
  pb::DroppedRecords dropped;
};

}  // namespace pipesort::sort
