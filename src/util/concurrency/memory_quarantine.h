#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "util/buffer.h"

namespace pipesort {

// Marks memory that a hung system call may still read or write. Its buffers can then be released, which returns their
// share of the budget: each BufferOwner that reuses or frees memory consults the quarantines of the process, and takes
// new memory in its place. Thread-safe.
class MemoryQuarantine {
 public:
  explicit MemoryQuarantine(std::vector<MutableBytes> spans);
  MemoryQuarantine(const MemoryQuarantine&) = delete;
  MemoryQuarantine& operator=(const MemoryQuarantine&) = delete;
  ~MemoryQuarantine();

  // Returns whether any byte of `memory` is in a quarantine.
  static bool is_quarantined(Bytes memory);
  // Calls `free_memory` as soon as no byte of `memory` is in a quarantine: now, or in the destructor of the last one.
  static void free_when_unused(Bytes memory, const std::function<void()>& free_memory);

 private:
  bool has_overlap(Bytes memory) const;

  const std::vector<MutableBytes> spans_;
  // Their deleters free memory. Guarded by the mutex of the list of quarantines.
  std::vector<std::shared_ptr<void>> deferred_frees_;
};

}  // namespace pipesort
