#pragma once

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "record/sort_key.h"
#include "sort/merge/output_sink.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::sort {

using ByteVector = std::vector<std::byte>;
using Random = std::mt19937_64;

inline std::size_t draw_between(Random& random, std::size_t low, std::size_t high) {
  return std::uniform_int_distribution<std::size_t>(low, high)(random);
}

// Returns a format with one to three key fields, which may overlap and descend.
inline record::SortKeyFormat draw_format(Random& random, std::size_t max_record_size) {
  const std::size_t record_size = draw_between(random, 1, max_record_size);
  std::vector<record::KeyField> fields(draw_between(random, 1, 3));
  for (record::KeyField& field : fields) {
    field.offset = draw_between(random, 0, record_size - 1);
    field.length =
        draw_between(random, 1, std::min<std::size_t>(record_size - field.offset, random() % 2 ? 12 : 300000));
    field.descending = random() % 3 == 0;
  }
  return {record_size, fields};
}

// Returns copies of one record, each with up to `mutation_count` bytes replaced by one of `value_count` values. Few
// mutations give equal keys, long shared prefixes and compressible records.
inline ByteVector draw_records(Random& random, std::size_t record_size, std::size_t record_count,
                               std::size_t mutation_count, std::size_t value_count) {
  const std::byte fill{random() % 2 == 0 ? std::uint8_t{0} : std::uint8_t{0xff}};
  ByteVector records(record_size * record_count, fill);
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    for (std::size_t count = 0; count < mutation_count; ++count) {
      const std::uint64_t bits = random();
      records[offset + (bits >> 16) % record_size] = static_cast<std::byte>((bits & 0xffff) % value_count);
    }
  }
  return records;
}

// Appends the ordinals 0, 1, and so on.
inline ByteVector tag_records(Bytes records, std::size_t record_size) {
  const std::size_t record_count = records.size() / record_size;
  ByteVector tagged(record_count * (record_size + record::kOrdinalSize));
  record::tag_records(records, record_size, 0, tagged.data());
  return tagged;
}

// The reference: std::stable_sort with a comparator that shares nothing with the engine.
inline ByteVector sort_stably(Bytes records, const record::SortKeyFormat& format) {
  const std::size_t record_size = format.get_record_size();
  std::vector<Bytes> sorted;
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    sorted.push_back(records.subspan(offset, record_size));
  }
  std::stable_sort(sorted.begin(), sorted.end(), [&](Bytes left, Bytes right) {
    for (const record::KeyField& field : format.get_fields()) {
      const int order = std::memcmp(&left[field.offset], &right[field.offset], field.length);
      if (order != 0) return field.descending ? order > 0 : order < 0;
    }
    return false;
  });
  ByteVector output;
  output.reserve(records.size());
  for (const Bytes record : sorted) output.insert(output.end(), record.begin(), record.end());
  return output;
}

// Collects the stripes in memory, through a single buffer.
class CollectingSink : public OutputSink {
 public:
  CollectingSink(std::size_t record_size, std::size_t stripe_record_count)
      : stripe_record_count_(stripe_record_count),
        pool_(std::make_shared<BufferPool>(std::make_shared<MemoryArena>(record_size * stripe_record_count),
                                           record_size * stripe_record_count, 1)) {}

  std::size_t get_stripe_record_count() const override { return stripe_record_count_; }
  Buffer acquire(const std::stop_token& stop) override { return pool_->acquire(stop); }
  void submit(Buffer stripe, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) override {
    records_.insert(records_.end(), stripe.data(), stripe.data() + stripe.size());
    ++submitted_stripe_count_;
  }

  const ByteVector& get_records() const { return records_; }
  // Thread-safe.
  std::size_t get_submitted_stripe_count() const { return submitted_stripe_count_; }

 private:
  const std::size_t stripe_record_count_;
  const std::shared_ptr<BufferPool> pool_;
  ByteVector records_;
  std::atomic<std::size_t> submitted_stripe_count_ = 0;
};

}  // namespace pipesort::sort
