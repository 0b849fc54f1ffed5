#pragma once

#include <variant>

#include "sort/runs/packed_block.h"

namespace pipesort::sort {

// Records in output order, which lie elsewhere, either tagged or packed.
class SortedRecords {
 public:
  explicit SortedRecords(RecordPointers tagged_records) : records_(tagged_records), size_(tagged_records.size()) {}
  explicit SortedRecords(const PackedOrder& order) : records_(order), size_(order.entries.size()) {}

  std::size_t size() const { return size_; }

  // Writes the records at [first_index, first_index + ordinals.size()) to consecutive addresses at `destination`,
  // and their ordinals to `ordinals`.
  void gather(std::size_t first_index, std::size_t record_size, std::byte* destination,
              std::span<std::uint64_t> ordinals) const {
    if (const auto* order = std::get_if<PackedOrder>(&records_))
      return order->gather(first_index, destination, ordinals);
    const RecordPointers records = std::get<RecordPointers>(records_).subspan(first_index);
    gather_records(records, record_size, destination, ordinals.size());
    for (std::size_t index = 0; index < ordinals.size(); ++index)
      ordinals[index] = record::load_ordinal(records[index] + record_size);
  }

 private:
  std::variant<RecordPointers, PackedOrder> records_;
  std::size_t size_;
};

}  // namespace pipesort::sort
