#include "io/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>

namespace pipesort::io {
namespace {

constexpr std::size_t kHugePageBytes = 2 * kMiB;

}  // namespace

void advise_huge_pages(int descriptor, std::uint64_t offset) {
  // The mapping must be aligned like the offset, so it is placed inside a larger one.
  constexpr std::size_t kReservedBytes = kHugePageExtentBytes + kHugePageBytes;
  void* const reserved = mmap(nullptr, kReservedBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return;
  const auto address = reinterpret_cast<std::uintptr_t>(reserved);
  std::byte* const extent = static_cast<std::byte*>(reserved) + (round_up(address, kHugePageBytes) - address);
  if (mmap(extent, kHugePageExtentBytes, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, static_cast<off_t>(offset)) !=
      MAP_FAILED) {
    // The kernel does not collapse a range that has no page.
    for (std::size_t start = 0; start < kHugePageExtentBytes; start += kHugePageBytes)
      madvise(extent + start, /*length=*/1, MADV_POPULATE_READ);
    madvise(extent, kHugePageExtentBytes, MADV_COLLAPSE);
  }
  munmap(reserved, kReservedBytes);
}

}  // namespace pipesort::io
