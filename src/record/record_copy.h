#pragma once

#include <cstddef>
#include <cstring>

#include "util/cpu_dispatch.h"
#include "util/numeric.h"

namespace pipesort::record {

// Copies a record of kPartSize to 2 * kPartSize bytes as two overlapping parts, without a call or a branch.
template <std::size_t kPartSize>
struct ShortRecordCopier {
  // Prefetching this many lines for each of consecutive records leaves no line out.
  static constexpr std::size_t kLineCount = divide_rounding_up(2 * kPartSize, kCacheLineSize);

  void operator()(std::byte* destination, const std::byte* source) const {
    copy_part(destination, source);
    copy_part(destination + size - kPartSize, source + size - kPartSize);
  }

  // GCC 12 expands memcpy() with 16-byte moves even for AVX2.
  static void copy_part(std::byte* destination, const std::byte* source) {
    using Vector [[gnu::vector_size(32)]] = char;
    if constexpr (kPartSize < sizeof(Vector)) {
      std::memcpy(destination, source, kPartSize);
    } else {
#pragma GCC unroll 2
      for (std::size_t offset = 0; offset < kPartSize; offset += sizeof(Vector)) {
        Vector vector;
        std::memcpy(&vector, source + offset, sizeof vector);
        std::memcpy(destination + offset, &vector, sizeof vector);
      }
    }
  }

  std::size_t size;
};

struct GeneralRecordCopier {
  // The CPU's own prefetcher loads the rest of a longer record.
  static constexpr std::size_t kLineCount = 4;

  void operator()(std::byte* destination, const std::byte* source) const { std::memcpy(destination, source, size); }

  std::size_t size;
};

// Calls `kernel` with the fastest copier for records of `size` bytes, as run_with_widest_vectors() does.
template <typename Kernel>
void run_with_record_copier(std::size_t size, Kernel kernel) {
  run_with_widest_vectors([=] {
    if (size < 8 || size > 128) return kernel(GeneralRecordCopier{size});
    if (size <= 16) return kernel(ShortRecordCopier<8>{size});
    if (size <= 32) return kernel(ShortRecordCopier<16>{size});
    if (size <= 64) return kernel(ShortRecordCopier<32>{size});
    return kernel(ShortRecordCopier<64>{size});
  });
}

// Starts loading the `kLineCount` cache lines at `address`, which need not be valid.
template <std::size_t kLineCount, bool kIsForWriting = false>
[[gnu::always_inline]] inline void prefetch_lines(const std::byte* address) {
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kLineCount; ++index) {
    __builtin_prefetch(address + index * kCacheLineSize, kIsForWriting);
  }
}

}  // namespace pipesort::record
