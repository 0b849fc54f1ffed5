#pragma once

#include <cstdint>

#include "util/numeric.h"

// tmpfs allocates 4 KiB pages while it holds a file's lock, which limits the writes to one file to 1 to 2 GB/s. Writes
// into existing huge pages are four times as fast; see journal/buckets-in-memory.md.
namespace pipesort::io {

// The size of one allocation. It counts toward the resident set of the process during the call.
inline constexpr std::size_t kHugePageExtentBytes = 16 * kMiB;

// Asks the kernel for huge pages for the kHugePageExtentBytes at `offset`, which is a multiple of that size. The tmpfs
// file `descriptor` must cover them. Its contents do not change. Like any advice, it may have no effect.
void advise_huge_pages(int descriptor, std::uint64_t offset);

}  // namespace pipesort::io
