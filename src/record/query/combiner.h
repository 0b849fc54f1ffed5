#pragma once

#include <functional>
#include <vector>

#include "record/query/aggregation.h"
#include "record/tally.h"

namespace pipesort::record {

// Gets tagged records, which are valid only during the call.
using TaggedRecordSink = std::function<void(Bytes tagged_records)>;

// Adds up the values of input records with the same key bytes in a hash table, so that a frequent key is sorted only a
// few times. A partial total has the least ordinal of its records. Not thread-safe.
class Combiner {
 public:
  // `aggregation` must outlive the combiner. The table has space for at least one key.
  Combiner(const Aggregation& aggregation, std::size_t memory_bytes);

  // Returns the number of keys that fit in `memory_bytes`.
  static std::size_t get_capacity(const Aggregation& aggregation, std::size_t memory_bytes);

  // Adds a batch of input records, of which record i has ordinals[i]. Returns the sum of their weights as the checksum,
  // and that of their keys' hashes as the ordinal_hash. Flushes the table whenever it is full. Throws as
  // Aggregation::read_input_values() does.
  Tally add_records(Bytes records, std::span<const std::uint64_t> ordinals, const TaggedRecordSink& sink);

  // Passes all partial totals to `sink`, and empties the table.
  void flush(const TaggedRecordSink& sink);

 private:
  // An empty slot has entry_number 0. Other entry numbers are indexes plus 1.
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t entry_number = 0;
  };

  static std::size_t count_entry_limbs(const Aggregation& aggregation);
  // Returns the slot of the key, or the empty one in which it belongs.
  Slot& find_slot(const std::byte* key, std::uint32_t hash);
  void add_values(const std::byte* key, std::uint32_t hash, std::uint64_t ordinal, const Limb* values);
  void double_slots();
  void prefetch_table(std::size_t record_index);
  Limb* get_entry(std::uint32_t number) { return entries_.data() + (number - 1) * entry_limb_count_; }

  const Aggregation& aggregation_;
  const std::size_t limb_count_;
  const std::size_t key_length_;
  // An entry has the sums, and then in whole limbs the ordinal and the key.
  const std::size_t entry_limb_count_;
  const std::size_t capacity_;
  std::size_t entry_count_ = 0;
  std::vector<Limb> entries_;
  // A power of two, at most half full.
  std::vector<Slot> slots_{2};
  // Of the current batch.
  std::vector<std::byte> keys_;
  std::vector<std::uint64_t> hashes_;
  std::vector<std::byte> totals_;
};

}  // namespace pipesort::record
