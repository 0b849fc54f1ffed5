#pragma once

#include <cstddef>
#include <cstdint>

// The sizes of the stripes of a partition, and of their buffers. `unit_record_count` is the size of a parity unit, or 0
// if the writer of the stripes sends no units.
namespace pipesort::storage {

// Returns the size of the smallest stripe buffer for parity units of `unit_bytes`.
std::size_t get_min_stripe_buffer_bytes(std::size_t unit_bytes);

// Returns the buffer size that a stripe needs. Throws CorruptionError unless it consists of whole units.
std::size_t get_stripe_buffer_bytes(std::size_t record_size, std::uint64_t stripe_record_count,
                                    std::uint64_t unit_record_count);

// Returns the records of a stripe for buffers of `buffer_bytes`.
std::uint64_t choose_stripe_record_count(std::size_t record_size, std::size_t buffer_bytes,
                                         std::uint64_t unit_record_count);

// The memory that a round has planned for its stripes. A buffer holds at least one record, and one unit.
struct StripeMemory {
  std::size_t buffer_bytes = 0;
  std::size_t buffer_count = 0;
};

struct StripeLayout {
  std::uint64_t stripe_record_count = 0;
  // If false, the files get their parity before the commit.
  bool sends_parity_units = false;
  // Not more than was planned.
  StripeMemory memory;
};

// `inherited_record_count` is the stripe size of a partition that the round may continue, or 0. It can stem from any
// memory and any parity. The result then has a divisor of it, as append_partition() needs.
StripeLayout choose_stripe_layout(std::size_t record_size, StripeMemory memory, std::uint64_t unit_record_count,
                                  std::uint64_t inherited_record_count);

}  // namespace pipesort::storage
