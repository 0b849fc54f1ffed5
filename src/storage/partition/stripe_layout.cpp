#include "storage/partition/stripe_layout.h"

#include <algorithm>
#include <bit>

#include "storage/files/manifest_layout.h"
#include "util/buffer.h"
#include "util/error.h"

namespace pipesort::storage {

// FileWriter moves the bytes of an unaligned stripe within its buffer, so the buffer also holds a copy for the
// accumulators.
std::size_t get_min_stripe_buffer_bytes(std::size_t unit_bytes) {
  return unit_bytes % kIoAlignment == 0 ? unit_bytes : 2 * round_up(unit_bytes, kIoAlignment);
}

std::size_t get_stripe_buffer_bytes(std::size_t record_size, std::uint64_t stripe_record_count,
                                    std::uint64_t unit_record_count) {
  if (unit_record_count == 0) return stripe_record_count * record_size;
  if (stripe_record_count % unit_record_count != 0) {
    throw CorruptionError("stripe_record_count={} is not a multiple of unit_record_count={}", stripe_record_count,
                          unit_record_count);
  }
  return stripe_record_count / unit_record_count * get_min_stripe_buffer_bytes(unit_record_count * record_size);
}

std::uint64_t choose_stripe_record_count(std::size_t record_size, std::size_t buffer_bytes,
                                         std::uint64_t unit_record_count) {
  if (unit_record_count > 0)
    return buffer_bytes / get_min_stripe_buffer_bytes(unit_record_count * record_size) * unit_record_count;
  const std::uint64_t record_count = choose_aligned_record_count(record_size, buffer_bytes);
  if (record_count * record_size % kIoAlignment == 0) return record_count;
  // A later round with less memory needs a large divisor, which a prime count would not have.
  constexpr std::uint64_t kMinRoundingStepCount = 16;
  return round_down(record_count, std::max<std::uint64_t>(1, std::bit_floor(record_count) / kMinRoundingStepCount));
}

StripeLayout choose_stripe_layout(std::size_t record_size, StripeMemory memory, std::uint64_t unit_record_count,
                                  std::uint64_t inherited_record_count) {
  if (inherited_record_count == 0)
    return {choose_stripe_record_count(record_size, memory.buffer_bytes, unit_record_count), unit_record_count > 0,
            memory};
  if (unit_record_count > 0 && inherited_record_count % unit_record_count != 0) unit_record_count = 0;
  const std::uint64_t step_record_count = std::max<std::uint64_t>(1, unit_record_count);
  const std::size_t pool_bytes = memory.buffer_bytes * memory.buffer_count;
  // With fewer than two buffers, the merge and the disks would take turns.
  const std::size_t max_buffer_bytes = std::max(memory.buffer_bytes, round_down(pool_bytes / 2, kIoAlignment));
  std::uint64_t record_count =
      std::min(inherited_record_count, max_buffer_bytes /
                                           get_stripe_buffer_bytes(record_size, step_record_count, unit_record_count) *
                                           step_record_count);
  while (inherited_record_count % record_count != 0) record_count -= step_record_count;
  const std::size_t buffer_bytes =
      std::max(memory.buffer_bytes,
               round_up(get_stripe_buffer_bytes(record_size, record_count, unit_record_count), kIoAlignment));
  return {record_count, unit_record_count > 0, {buffer_bytes, pool_bytes / buffer_bytes}};
}

}  // namespace pipesort::storage
